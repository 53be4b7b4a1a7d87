#include "protocol/staged_piece.hpp"

namespace bw {

bool is_garbage(const StagedPiece& piece, const Record& record, const std::set<Hash>& committed) {
  const Placement& placement = record.view->placement;
  return piece.block.value < placement.block_count() &&
         piece.epoch < placement.find(piece.block).since && !committed.contains(piece.hash);
}

}  // namespace bw
