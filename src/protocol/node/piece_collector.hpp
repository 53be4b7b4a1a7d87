#pragma once

// Finds out, for a replica of the output and within one generation, which pieces there are. It asks
// the machines that made them, or the stripes, for their lists, and gives the pieces out round by
// round, once no earlier piece can be missing.

#include "protocol/context.hpp"

namespace bw {

class PieceCollector {
 public:
  PieceCollector(NodeContext& context, Generation generation, Round committed)
      : context_(context), generation_(generation), through_(committed) {}

  void on_assignment(const OutputAssignment& assignment);
  // Returns false if the pieces are already known, or belong to another generation.
  bool on_pieces(const PiecesGiven& given);
  // Asks for the lists of which it does not know all. Call it at each tick too.
  void ask();

  // The pieces of the rounds that have become complete since the last call: a list for each round
  // that has any, in order.
  std::vector<std::vector<OutputPiece>> take_complete_rounds();
  Round through() const { return through_; }  // the last of those rounds

 private:
  struct List {
    std::uint64_t known = 0;
    std::uint64_t length = 0;  // as the coordinator last said
    std::optional<Time> asked_at{};
    std::vector<Address> nodes{};  // that have it
    std::size_t timeouts = 0;      // in a row
  };

  bool knows_all_of(const OutputAssignment& assignment) const;

  NodeContext& context_;
  Generation generation_;
  Round through_;
  std::map<PieceSource, List> lists_;
  std::multimap<PiecePlace, OutputPiece> waiting_;  // those of rounds after `through_`
  // Lists may grow faster than they can be fetched, so it finishes with one assignment before it
  // turns to the latest.
  std::optional<OutputAssignment> current_;
  std::optional<OutputAssignment> latest_;
};

}  // namespace bw
