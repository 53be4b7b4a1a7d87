#pragma once

// Keeps a run's own `finish` from being given two different results.
//
// A holder that falls silent inside `finish` may only have stalled, and nothing can keep its code
// from writing a file when it wakes. If the job has been computed again meanwhile, that file would
// replace the one of the new result. So each `finish` is entered in the ledger before it begins.
// One with another result may follow only once the user has said that its machine is stopped.

#include <set>

#include "protocol/record.hpp"
#include "protocol/role_lease.hpp"

namespace bw {

// One call of `finish` that is about to begin.
struct FinishCall {
  std::string machine;
  std::uint64_t id = 0;  // a random number
  Hash digest;           // of the outputs and merged values, wherever their pieces are kept
};

struct FinishVerdict {
  bool may_begin = false;
  // The machines that may still be inside a `finish` with another result. There are none if this
  // result is refused for being the older one.
  std::set<std::string> to_stop{};
};

// Says whether `finish` may be given the result of this record, and if so enters the call. Returns
// nothing if the ledger does not answer; then call it again.
std::optional<FinishVerdict> try_to_begin_finish(Registers& registers, const Record& record,
                                                 const FinishCall& call);

// Notes the user's word that these machines are stopped. It covers each `finish` that they have
// begun so far, and no later one. Returns false if the ledger does not answer.
bool try_to_note_stopped(Registers& registers, const Record& record,
                         const std::set<std::string>& machines);

}  // namespace bw
