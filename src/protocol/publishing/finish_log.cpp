#include "protocol/publishing/finish_log.hpp"

#include <fmt/format.h>

namespace bw {

RoleLease::Answer try_to_begin_finish(Registers& registers, const Record& record, Hash digest,
                                      bool are_others_gone) {
  using Answer = RoleLease::Answer;
  struct Given {
    Epoch epoch;
    Hash log;
    Hash digest;
  };
  const Given ours{record.view->epoch, record.outcome->log.manifest, digest};
  RoleLease chain(registers,
                  {fmt::format("finish-{:016x}-{}", record.run.value, record.fresh_starts)}, "", 0);
  while (chain.refresh(Time()) != Answer::unanswered) {
    if (!chain.entries().empty()) {
      const auto last = from_bytes<Given>(chain.entries().back().note);
      if (last.log == ours.log || last.digest == ours.digest) return Answer::yes;
      if (last.epoch > ours.epoch || !are_others_gone) return Answer::no;
    }
    const Answer answer = chain.try_take(Time(), to_bytes(ours));
    if (answer != Answer::no) return answer;
  }
  return Answer::unanswered;
}

}  // namespace bw
