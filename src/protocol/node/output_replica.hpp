#pragma once

// This machine's replica of one of the output's logs (output_log.hpp), if it has one. That is the
// log of the last commit, followed by the rounds that all blocks have finished since. It claims to
// have a log only once it has verified and synced every blob of it, however they came to be in the
// store.

#include "protocol/node/blob_fetcher.hpp"
#include "protocol/node/piece_collector.hpp"

namespace bw {

class OutputReplica {
 public:
  // `changed` is called when the node has something new to report.
  OutputReplica(NodeContext& context, ReplicaManager& replica_manager,
                std::function<void()> changed, LogId id = main_log);

  // Call it before the ReplicaManager hears of the record.
  void on_record(const Record& record);
  void on_assignment(const std::optional<OutputAssignment>& assignment);
  void on_pieces(const PiecesGiven& given);
  void on_missing(Hash blob);                     // the store has been found not to have it
  void serve(const PiecesWanted& request) const;  // for a stripe's list
  bool is_absent() const { return stage_ == Stage::absent; }

  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  void tick();

  void add_to(Heartbeat& heartbeat) const;
  // Adds the blobs that it needs. Returns false if it does not know those yet, so none may be
  // deleted.
  bool list_blobs(std::vector<Hash>& blobs) const;

 private:
  enum class Stage : std::uint8_t {
    absent,    // this machine keeps no replica
    indexing,  // it is reading or fetching the segments of the commit's log
    growing,
  };

  // A commit counts this replica only after a sync that began for its generation and round. That
  // fails if the store's files are not as they were, and costs far less than reading the log.
  using Claim = std::pair<Generation, Round>;
  Claim present_claim() const { return {record_.generation, claimed_round()}; }
  Round claimed_round() const {
    return std::min(collector_->through(), assignment_ ? assignment_->to_commit : every_round);
  }

  Hash committed_head() const {
    return record_.commit ? record_.commit->log(id_).manifest : Hash();
  }
  Round committed_round() const { return record_.commit ? record_.commit->round : Round(); }
  bool is_listed() const;
  bool writes_files(const std::optional<OutputAssignment>& assignment) const {
    return id_ == main_log && assignment && assignment->rank == 0 && !context_.plan.outputs.empty();
  }
  bool holds_committed() const;
  std::set<Hash> blobs_of_first(std::size_t segments) const;
  std::size_t pieces_in_first(std::size_t segments) const;
  std::optional<StoredLog> stored_log() const;

  void preconnect(const OutputAssignment& assignment);
  void append(std::vector<OutputPiece> pieces);
  void announce();
  void restart();
  void advance();
  void want_segment(Hash segment);
  void read_segments();
  void on_unread(Hash segment);
  void index_committed();
  void count_stored();
  void sync();
  void notice_failed_syncs();
  void read_back();
  void on_damage(const std::function<bool(Hash)>& is_suspect);

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  std::function<void()> changed_;
  const LogId id_;
  BlobFetcher fetcher_;
  Record record_;
  std::optional<OutputAssignment> assignment_;
  Stage stage_ = Stage::absent;
  std::optional<PieceCollector> collector_;  // unless absent

  OutputLog log_;
  struct Indexing {
    std::set<Hash> wanted;    // segments
    std::deque<Hash> unread;  // those of them that the store has not been asked for
    std::size_t reads = 0;    // that it has yet to answer
  } indexing_;
  std::set<Hash> unreadable_;  // segments whose last read failed
  Time read_again_at_{};
  // How much of the log is committed, stored and synced. All count segments, except
  // `stored_pieces_`.
  std::size_t committed_ = 0;
  std::size_t stored_ = 0;
  std::size_t stored_pieces_ = 0;
  std::size_t synced_ = 0;
  std::optional<Claim> confirmed_;
  std::vector<Hash> to_read_back_;  // after a failed sync
  CallbackGuard read_back_guard_;

  bool is_waiting_for_store_ = false;  // to sync
  std::uint64_t failed_syncs_;         // of the store, as last seen
  bool awaits_disk_ = false;           // a sync has failed, and the disk has not passed a probe yet
  OutputNews announced_;               // to the launcher
  std::pair<Epoch, std::size_t> announced_length_;  // in segments
  std::set<Address> preconnected_;
  CallbackGuard guard_;  // replaced at each restart, to cancel old completions
};

}  // namespace bw
