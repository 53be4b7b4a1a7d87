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

// The register that is written once the user has said that this call's machine is stopped.
std::string name_of_word(const Record& record, const RoleLease::Entry& call) {
  return fmt::format("stopped-{}-{:016x}", name_of_chain(record), call.process);
}

std::optional<FinishVerdict> judge(Registers& registers, const Record& record, const Given& ours,
                                   const std::vector<RoleLease::Entry>& earlier_calls) {
  std::set<std::string> to_stop;
  for (const RoleLease::Entry& call : earlier_calls) {
    const auto theirs = from_bytes<Given>(call.note);
    if (theirs.log == ours.log || theirs.digest == ours.digest) continue;
    if (theirs.epoch > ours.epoch) return FinishVerdict();
    const std::optional<Bytes> word = registers.read(name_of_word(record, call));
    if (!word) return std::nullopt;
    if (word->empty()) to_stop.insert(call.machine);
  }
  return FinishVerdict{to_stop.empty(), to_stop};
}

}  // namespace

std::optional<FinishVerdict> try_to_begin_finish(Registers& registers, const Record& record,
                                                 const FinishCall& call) {
  const Given ours{record.view->epoch, record.outcome->log.manifest, call.digest};
  RoleLease chain(registers, {name_of_chain(record)}, call.machine, call.id);
  while (chain.refresh(Time()) != Answer::unanswered) {
    std::optional<FinishVerdict> verdict = judge(registers, record, ours, chain.entries());
    if (!verdict || !verdict->may_begin || chain.is_held()) return verdict;
    const Answer answer = chain.try_take(Time(), to_bytes(ours));
    if (answer == Answer::yes) return verdict;
    if (answer == Answer::unanswered) break;
  }
  return std::nullopt;
}

bool try_to_note_stopped(Registers& registers, const Record& record,
                         const std::set<std::string>& machines) {
  RoleLease chain(registers, {name_of_chain(record)}, "", 0);
  return chain.refresh(Time()) != Answer::unanswered &&
         std::ranges::all_of(chain.entries(), [&](const RoleLease::Entry& call) {
           return !machines.contains(call.machine) ||
                  registers.propose(name_of_word(record, call), to_bytes(true), Durable::yes);
         });
}

}  // namespace bw
