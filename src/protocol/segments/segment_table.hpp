#pragma once

#include <deque>
#include <ranges>

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// The segments beyond the last commit, and the attempts at each, as the coordinator knows them.
//
// The safety of a job that slides rests on accept_next(): segments are accepted in order, one
// attempt at each, and only if that took exactly the seam and the carry that the one before gave.
// Acceptance holds for one epoch. The next accepts again, from the commit and from the heartbeats.
class SegmentTable {
 public:
  struct Attempt {
    MachineId machine;
    std::vector<WorkerId> team;  // if it has several machines, until they have computed it
    AttemptReport report;
    bool is_reported = false;  // in this epoch
    Time changed_at{};

    bool is_computed() const { return report.stage >= AttemptReport::Stage::computed; }
    bool is_finished() const { return report.stage == AttemptReport::Stage::finished; }
    std::int64_t count_uncomputed() const { return report.end - report.first - report.computed; }
  };
  struct Segment {
    std::int64_t end = 0;
    std::uint64_t number = 0;  // counts the segments, for the scan
    std::vector<Attempt> attempts{};
  };
  using Segments = std::map<std::int64_t, Segment>;  // by first window, without a gap

  explicit SegmentTable(const Record& record) { accept_anew(record); }

  void on_record(const Record& before, const Record& after);
  // Makes the table from what the nodes have, which an earlier coordinator may have dealt.
  void adopt(const ClusterSnapshot& cluster);
  void absorb(const ClusterSnapshot& cluster);  // the reports in its heartbeats
  // Takes back the attempts that machines which are leaving have not begun, or have donated.
  void withdraw_from_leavers(const ClusterSnapshot& cluster);

  void add_segment(std::int64_t end);
  void add_attempt(std::int64_t first, MachineId machine, std::vector<WorkerId> team,
                   const ClusterSnapshot& cluster);

  // Accepts the lowest open segment if it can, and returns whether it did.
  bool accept_next(const ClusterSnapshot& cluster);
  // Whether that segment has been finished with a wrong seam or carry.
  bool has_mismatch() const;

  std::int64_t frontier() const { return frontier_; }  // all windows before it are accepted
  Time advanced_at() const { return advanced_at_; }
  const Edge& edge() const { return edge_; }  // that they give
  const Attempt* last_accepted() const;       // null if it is committed
  std::int64_t end() const {
    return segments_.empty() ? frontier_ : segments_.rbegin()->second.end;
  }
  auto open() const {
    return std::ranges::subrange(segments_.lower_bound(frontier_), segments_.end());
  }
  const Segments& segments() const { return segments_; }
  // The further attempts at accepted segments, by rising window. They are made in case the machine
  // of the accepted one is evicted, so they can count only in a later epoch.
  std::vector<const Attempt*> reserves() const;
  // The accepted attempts of each machine, by rising window.
  const std::map<MachineId, std::deque<AttemptReport>>& accepted() const { return accepted_; }
  bool has_attempt_on(const std::vector<bool>& machines) const;
  // Whether each attempt on these machines is still computing, and has a duplicate elsewhere.
  bool has_only_duplicates_on(const std::vector<bool>& machines) const;

 private:
  void accept_anew(const Record& record);

  Segments segments_;
  std::int64_t frontier_ = 0;
  Time advanced_at_{};
  Edge edge_;
  std::map<MachineId, std::deque<AttemptReport>> accepted_;
  std::set<std::int64_t> with_reserves_;         // segments
  std::map<MachineId, std::uint64_t> absorbed_;  // the serial of each machine's heartbeat
  Epoch epoch_;
  std::uint32_t attempts_dealt_ = 0;
  std::uint64_t segments_made_ = 0;
};

}  // namespace bw
