#pragma once

// The pieces of output that this machine's workers have emitted since the last commit. They are in
// its store, unsynced, for the output's replicas to fetch. If the machine dies, the blocks that
// made them are restored elsewhere and make them again.

#include "protocol/node/replica_manager.hpp"

namespace bw {

class PieceList {
 public:
  PieceList(NodeContext& context, ReplicaManager& replica_manager)
      : context_(context), replica_manager_(replica_manager) {}

  // Drops the pieces that a commit now covers, and those of blocks that have been restored.
  void on_generation(const Record& record);
  void on_new_workers();

  void add(Saved saved, std::function<void()> done);  // which is called once it is in the store
  // For a job that slides. The piece is listed until the epoch ends or a commit covers it.
  void add_stored(const OutputPiece& piece) {
    entries_.push_back({record_.view->epoch, {}, piece});
  }
  void serve(const PiecesWanted& request) const;

  // The store has been found not to have this blob.
  void on_missing(Hash blob);
  // If it has, only a rollback can make the piece again, since its block has moved on.
  bool has_lost_a_piece() const;

  std::uint64_t size() const { return entries_.size(); }
  void list_blobs(std::vector<Hash>& blobs) const;

 private:
  struct Entry {
    Epoch epoch;
    BlockId block;
    OutputPiece piece;
    bool lost = false;
  };

  bool is_current(const Entry& entry) const;

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  Record record_;
  std::vector<Entry> entries_;  // in the order of their arrival
  std::size_t lost_count_ = 0;
};

}  // namespace bw
