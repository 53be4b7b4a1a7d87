#pragma once

#include "protocol/coordinator/epoch_change.hpp"
#include "protocol/segments/hands.hpp"
#include "protocol/segments/prefix_committer.hpp"

namespace bw {

// The coordinator's part in a job that slides. It accepts what has been finished, deals what is to
// be done, and tells each machine its part. All that it knows can be had again from the record and
// the heartbeats, so a new coordinator loses no work.
class Dealer {
 public:
  // How far the job is, for its status.
  struct Position {
    Round round;  // the windows that are finished in order
    float fraction = 0;
  };

  Dealer(Host& host, const Record& record, ReplicaPlanner& replicas, const OutputDriver& output);

  void on_record(const Record& before, const Record& after);
  // Call it before each decision, also while the ledger can take no record.
  void update(const ClusterSnapshot& cluster, const Burdens& burdens,
              const CheckpointHistory& history);
  // Null if the machine is to go on as it is.
  std::shared_ptr<const Deal> deal_of(MachineId machine) const;

  // The accepted windows whose pieces the heartbeats count.
  Round listed_through(const ClusterSnapshot& cluster) const;
  Round round_to_commit() const;  // every_round if no checkpoint is open
  std::optional<Record> commit(const ClusterSnapshot& cluster);

  // Every later segment would wait while the seams and pieces of a machine with a slow link or disk
  // left it. Computing them again is quicker, so it is evicted, and rejoins without any.
  std::optional<EpochChange> evict_slow_machines(const ClusterSnapshot& cluster) const;

  bool is_checkpoint_open() const { return committer_.checkpoint().has_value(); }
  // Whether the next segment needs a seam that has been dropped, so that the job must roll back.
  bool has_lost_its_seam() const { return has_lost_its_seam_; }
  bool knows_all_attempts() const { return knows_all_attempts_; }
  // Whether other machines are already computing all the work that these have.
  bool can_spare(const std::vector<bool>& leaving) const {
    return knows_all_attempts_ && table_.has_only_duplicates_on(leaving);
  }
  // Whether these machines had any work, as far as it knows.
  bool loses_work(const std::vector<bool>& evicted) const {
    return knows_all_attempts_ ? table_.has_attempt_on(evicted)
                               : std::ranges::count(evicted, true) > 0;
  }
  std::int64_t count_computed_only_on(const std::vector<bool>& machines) const;  // windows
  std::uint64_t blocks_moved() const { return blocks_moved_; }  // that have been dealt again
  const Position& position() const { return position_; }

 private:
  void accept(const ClusterSnapshot& cluster);
  void add_accepted(const ClusterSnapshot& cluster, std::vector<Deal>& deals) const;
  void add_open(const ClusterSnapshot& cluster, const Hands& hands, std::vector<Deal>& deals);
  void write_deals(const ClusterSnapshot& cluster, Hands& hands);
  std::set<MachineId> readers_before(std::int64_t end) const;
  void measure(const ClusterSnapshot& cluster);

  Host& host_;
  SegmentTable table_;
  PrefixCommitter committer_;
  bool knows_all_attempts_;  // which a new coordinator does once it has heard every member
  // After a wrong prediction, the segments that were open then pass their carries along one by one.
  // Otherwise the error would spread to every later one.
  std::int64_t scan_from_ = 0;
  std::vector<std::shared_ptr<const Deal>> deals_;  // by machine
  bool has_lost_its_seam_ = false;
  Time rests_until_{};
  std::uint64_t blocks_moved_;
  std::int64_t ever_dealt_ = 0;  // the windows, as far as this coordinator has heard of them
  Position position_;
};

}  // namespace bw
