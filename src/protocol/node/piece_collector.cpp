#include "protocol/node/piece_collector.hpp"

#include "base/require.hpp"

namespace bw {

void PieceCollector::on_assignment(const OutputAssignment& assignment) {
  latest_ = assignment;
  for (const OutputAssignment::Maker& maker : assignment.makers) {
    List& list = lists_[{maker.node, maker.stripe}];
    list.length = std::max(list.length, maker.pieces);
    list.nodes = {maker.node};
    if (maker.stripe != main_log) std::ranges::copy(maker.also_on, std::back_inserter(list.nodes));
  }
  ask();
}

void PieceCollector::ask() {
  const Duration timeout =
      context_.congestion().scaled_for_congestion(Timeouts::piece_list_timeout);
  for (auto& [source, list] : lists_) {
    if (list.known >= list.length) continue;
    if (list.asked_at && context_.now - *list.asked_at < timeout) continue;
    if (std::exchange(list.asked_at, context_.now)) ++list.timeouts;
    context_.host.send(list.nodes[list.timeouts % list.nodes.size()], Lane::bulk,
                       PiecesWanted{context_.self.address, generation_, list.known, source.stripe});
  }
}

bool PieceCollector::on_pieces(const PiecesGiven& given) {
  const auto list = lists_.find({given.from, given.stripe});
  if (given.generation != generation_ || list == lists_.end()) return false;
  if (given.first != list->second.known) return false;
  for (const OutputPiece& piece : given.pieces) {
    BW_REQUIRE(piece.place.round > through_);
    waiting_.emplace(piece.place, piece);
  }
  list->second.known += given.pieces.size();
  list->second.asked_at.reset();
  list->second.timeouts = 0;
  return true;
}

bool PieceCollector::knows_all_of(const OutputAssignment& assignment) const {
  return std::ranges::all_of(assignment.makers, [&](const OutputAssignment::Maker& maker) {
    return lists_.at({maker.node, maker.stripe}).known >= maker.pieces;
  });
}

std::vector<std::vector<OutputPiece>> PieceCollector::take_complete_rounds() {
  while (current_ || latest_) {
    if (!current_) current_.swap(latest_);
    if (!knows_all_of(*current_)) break;
    through_ = std::max(through_, current_->through);
    current_.reset();
  }
  std::vector<std::vector<OutputPiece>> rounds;
  auto next = waiting_.begin();
  for (; next != waiting_.end() && next->first.round <= through_; next = waiting_.erase(next)) {
    const bool is_new_round = rounds.empty() || rounds.back()[0].place.round != next->first.round;
    (is_new_round ? rounds.emplace_back() : rounds.back()).push_back(next->second);
  }
  return rounds;
}

}  // namespace bw
