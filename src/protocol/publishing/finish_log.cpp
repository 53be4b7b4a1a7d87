#include "protocol/publishing/finish_log.hpp"

#include <fmt/format.h>

namespace bw {
namespace {

using Answer = RoleLease::Answer;

struct Given {
  Epoch epoch;
  Hash log;
  Hash digest;
};

std::string name_of_chain(const Record& record) {
  return fmt::format("finish-{:016x}-{}", record.run.value, record.fresh_starts);
}

std::string name_of_warning(const Record& record, const Given& given) {
  return fmt::format("refused-{}-{}", name_of_chain(record), given.epoch.value);
}

}  // namespace

std::optional<std::string> find_warning_of_finish(Registers& registers, const Record& record) {
  RoleLease chain(registers, {name_of_chain(record)}, "", 0);
  if (chain.refresh(Time()) == Answer::unanswered) return std::nullopt;
  if (chain.entries().empty()) return "";
  const std::string name = name_of_warning(record, from_bytes<Given>(chain.entries().back().note));
  const std::optional<Bytes> warning = registers.read(name);
  if (!warning) return std::nullopt;
  return warning->empty() ? "" : name;
}

Answer try_to_begin_finish(Registers& registers, const Record& record, Hash digest,
                           const std::string& heeded_warning, const std::function<void()>& warn) {
  const Given ours{record.view->epoch, record.outcome->log.manifest, digest};
  RoleLease chain(registers, {name_of_chain(record)}, "", 0);
  while (chain.refresh(Time()) != Answer::unanswered) {
    if (!chain.entries().empty()) {
      const auto last = from_bytes<Given>(chain.entries().back().note);
      if (last.log == ours.log || last.digest == ours.digest) return Answer::yes;
      if (last.epoch > ours.epoch) return Answer::no;
      if (const std::string warning = name_of_warning(record, last); warning != heeded_warning) {
        warn();
        return registers.propose(warning, to_bytes(ours.epoch), Durable::yes) ? Answer::no
                                                                              : Answer::unanswered;
      }
    }
    const Answer answer = chain.try_take(Time(), to_bytes(ours));
    if (answer != Answer::no) return answer;
  }
  return Answer::unanswered;
}

}  // namespace bw
