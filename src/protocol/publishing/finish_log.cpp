#include "protocol/publishing/finish_log.hpp"

#include <fmt/format.h>

namespace bw {

RoleLease::Answer try_to_begin_finish(Registers& registers, const Record& record, Hash digest,
                                      bool are_others_gone, std::optional<Epoch> resumed_in) {
  using Answer = RoleLease::Answer;
  struct Given {
    Epoch epoch;
    Hash log;
    Hash digest;
  };
  const Given ours{record.view->epoch, record.outcome->log.manifest, digest};
  const std::string name = fmt::format("finish-{:016x}-{}", record.run.value, record.fresh_starts);
  RoleLease chain(registers, {name}, "", 0);
  while (chain.refresh(Time()) != Answer::unanswered) {
    if (!chain.entries().empty()) {
      const auto last = from_bytes<Given>(chain.entries().back().note);
      if (last.log == ours.log || last.digest == ours.digest) return Answer::yes;
      if (last.epoch > ours.epoch) return Answer::no;
      if (!are_others_gone) {
        const std::optional<Bytes> first_refused =
            registers.propose(fmt::format("refused-{}-{}", name, last.epoch.value),
                              to_bytes(ours.epoch), Durable::yes);
        if (!first_refused) return Answer::unanswered;
        const auto warned_in = from_bytes<Epoch>(*first_refused);
        if (warned_in == ours.epoch || resumed_in < warned_in) return Answer::no;
      }
    }
    const Answer answer = chain.try_take(Time(), to_bytes(ours));
    if (answer != Answer::no) return answer;
  }
  return Answer::unanswered;
}

}  // namespace bw
