#pragma once

// Which of the pieces that workers have stored beside an output may be removed while the job runs.

#include <blockwork/output.hpp>
#include <set>

#include "protocol/record.hpp"

namespace bw {

// A log holds the committed pieces, and those that each block has made since it was last restored.
// So any other piece is garbage, and stays so under every later record: the caller's may be stale.
// `committed` has the hashes of the log that the record's commit names, and may have more.
bool is_garbage(const StagedPiece& piece, const Record& record, const std::set<Hash>& committed);

}  // namespace bw
