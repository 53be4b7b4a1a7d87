#pragma once

// Which of the pieces that workers have stored beside an output may be removed while the job runs.

#include <blockwork/output.hpp>
#include <set>

#include "protocol/record.hpp"

namespace bw {

class GarbageRule {
 public:
  explicit GarbageRule(bool job_slides = false) : job_slides_(job_slides) {}

  // Whether no log can come to name the piece. That stays so under every later record, so the
  // caller's may be stale. `committed` has the hashes of the log that the record's commit names,
  // and may have more.
  bool is_garbage(const StagedPiece& piece, const Record& record,
                  const std::set<Hash>& committed) const;

  // Finding garbage takes a listing of all pieces. That is worth repeating only when this changes.
  using Stage = std::pair<Epoch, Round>;
  Stage stage_of(const Record& record) const;

 private:
  bool job_slides_;
};

}  // namespace bw
