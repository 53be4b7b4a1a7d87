#include "protocol/staged_piece.hpp"

#include <bit>

#include "protocol/messages/tasks.hpp"

namespace bw {

bool GarbageRule::is_garbage(const StagedPiece& piece, const Record& record,
                             const std::set<Hash>& committed) const {
  const auto& [epoch, block, window] = piece.origin;
  if (committed.contains(piece.hash)) return false;
  // The log of such a commit may be out of reach, so nobody can tell which pieces it names.
  if (!record.set_aside.empty()) return false;
  if (job_slides_) {
    // Any attempt at a window may come to count, however old, until a commit has chosen one. If
    // that commit is taken back, the window is computed anew in a later epoch.
    return record.commit && round_of_window(window) <= record.commit->round &&
           epoch <= record.view->epoch;
  }
  // Beyond the commit, a log holds only what each block has made since it was last restored.
  const Placement& placement = record.view->placement;
  return block.value < placement.block_count() && epoch < placement.find(block).since;
}

// In a job that slides each commit may make garbage. Only the three highest bits of its round
// count, so all listings of an epoch together cost a few times as much as the last.
GarbageRule::Stage GarbageRule::stage_of(const Record& record) const {
  const std::uint64_t round = job_slides_ && record.commit ? record.commit->round.value : 0;
  const auto dropped = std::bit_width(round / 8);
  return {record.view->epoch, Round(round >> dropped << dropped)};
}

}  // namespace bw
