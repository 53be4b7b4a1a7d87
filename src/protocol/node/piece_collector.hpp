#pragma once

// For a replica of the output, within one generation: learns from the machines that made them which
// pieces there are, and gives them out round by round once no earlier piece can be missing.

#include "protocol/context.hpp"

namespace bw {

class PieceCollector {
 public:
  PieceCollector(NodeContext& context, Generation generation, Round committed)
      : context_(context), generation_(generation), through_(committed) {}

  void on_assignment(const OutputAssignment& assignment);
  // False if they are known already, or are of another generation.
  bool on_pieces(const PiecesGiven& given);
  void ask();  // for the lists that are behind. Call it at each tick too

  // The pieces of the rounds that have become complete since the last call: a list for each round
  // that has any, in order.
  std::vector<std::vector<OutputPiece>> take_complete_rounds();
  Round through() const { return through_; }  // the last of those rounds

 private:
  struct List {
    std::uint64_t known = 0;
    std::uint64_t length = 0;  // as the coordinator last said
    std::optional<Time> asked_at{};
  };

  bool knows_all_of(const OutputAssignment& assignment) const;

  NodeContext& context_;
  Generation generation_;
  Round through_;
  std::map<Address, List> lists_;
  std::multimap<PiecePlace, OutputPiece> waiting_;  // those of rounds after `through_`
  // Lists may grow faster than they can be asked for, so it finishes with one assignment before it
  // turns to the latest.
  std::optional<OutputAssignment> current_;
  std::optional<OutputAssignment> latest_;
};

}  // namespace bw
