#pragma once

// Keeps a run's own `finish` from being given two different results.
//
// A holder that falls silent inside `finish` may only have stalled, and nothing can keep its code
// from writing a file when it wakes. If the job has been computed again meanwhile, that file would
// replace the one of the new result. So each result is entered in the ledger before its first
// `finish` begins, and may follow another only if it is the same.

#include <functional>

#include "protocol/record.hpp"
#include "protocol/role_lease.hpp"

namespace bw {

// Names the warning that the user has had of the last `finish` to begin. A resume that begins after
// it is the user's word that this `finish` is no longer running. The name is empty if there has
// been no warning, and nothing is returned if the ledger does not answer.
std::optional<std::string> find_warning_of_finish(Registers& registers, const Record& record);

// Says whether `finish` may be given the result of this record. If unanswered, call it again.
// `digest` is a hash of its outputs and merged values, wherever their pieces are kept.
// `heeded_warning` is the one that the user's resume found as it began, if any. `warn` must tell
// the user of the risk. It is called before the ledger notes the warning, since a kill may come
// between.
RoleLease::Answer try_to_begin_finish(Registers& registers, const Record& record, Hash digest,
                                      const std::string& heeded_warning,
                                      const std::function<void()>& warn);

}  // namespace bw
