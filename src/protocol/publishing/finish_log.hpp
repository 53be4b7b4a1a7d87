#pragma once

// Keeps a run's own `finish` from being given two different results.
//
// A holder that falls silent inside `finish` may only have stalled, and nothing can keep its code
// from writing a file when it wakes. If the job has been computed again meanwhile, that file would
// replace the one of the new result. So each result is entered in the ledger before its first
// `finish` begins, and may follow another only if it is the same.

#include "protocol/record.hpp"
#include "protocol/role_lease.hpp"

namespace bw {

// Says whether `finish` may be given the result of this record. If unanswered, call it again.
// `digest` is a hash of its outputs and merged values, wherever their pieces are kept.
// `are_others_gone` is the user's word that no `finish` of an earlier result is still running.
// So is a resume that began at `resumed_in`, if a result of that epoch or before has been refused.
RoleLease::Answer try_to_begin_finish(Registers& registers, const Record& record, Hash digest,
                                      bool are_others_gone, std::optional<Epoch> resumed_in);

}  // namespace bw
