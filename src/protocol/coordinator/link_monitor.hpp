#pragma once

// Finds pairs of machines that cannot reach each other although the coordinator hears both, and
// chooses which of them to evict. What it remembers may be true of only one side of a partition.
// So it is not kept in the record, and a new coordinator begins without it.

#include <set>
#include <span>

#include "protocol/record.hpp"

namespace bw {

class LinkMonitor {
 public:
  // One live member.
  struct Sample {
    MachineId machine;
    IncarnationId incarnation;
    const std::set<IncarnationId>* unreachable =
        nullptr;  // as it reports them; null if it is not heard
    Time heard_at{};
    bool has_blocks = true;
    bool is_coordinator = false;
    std::optional<Time> returned_at{};  // if the coordinator could not hear it either, for a while
    // For each shard that it is restoring, the machines that hold it.
    std::vector<std::vector<MachineId>> sources{};
  };

  // Messages on a broken link may have been lost, so the blocks at one end must be restored.
  struct Findings {
    // These must be evicted so that all the rest can reach each other.
    std::vector<MachineId> partitioned;
    // These have been away, in a partition that has healed, while the job was paused and could not
    // evict them. Nothing is wrong with them now, nor with the other ends of their links.
    std::vector<MachineId> returned;
    // This is set in place of `returned` if those are so many that the rest would be slow to replay
    // them.
    bool must_roll_back = false;
  };

  // A report of a broken link counts only once both ends have been heard `confirm_delay` after it,
  // since otherwise one of them may just have died. A link that is reported within
  // `max_report_delay` of a machine's return is taken to have broken while that was away.
  LinkMonitor(Duration confirm_delay, Duration max_report_delay)
      : confirm_delay_(confirm_delay), max_report_delay_(max_report_delay) {}

  Findings review(std::span<const Sample> members, Time now);

  // The machines that it has ever been unable to reach, or that could not reach it.
  const std::set<MachineId>& partitioned_from(MachineId machine) const;
  // When their link was last found broken, if it ever was.
  std::optional<Time> broken_at(MachineId one, MachineId other) const;

 private:
  struct BrokenLink {
    const Sample* from;
    const Sample* to;
    Time reported_at;
  };

  std::vector<BrokenLink> confirm_reports(std::span<const Sample> members, Time now);
  bool was_away(const Sample& machine, const BrokenLink& link) const;
  bool is_stranded(const Sample& machine) const;
  std::vector<MachineId> choose_ends(std::vector<BrokenLink> links, bool only_those_away) const;

  Duration confirm_delay_;
  Duration max_report_delay_;
  std::map<MachineId, std::set<MachineId>> partitioned_from_;
  std::map<std::pair<MachineId, MachineId>, Time> broken_at_;  // the lower id comes first
  // The key is the reporter, and the incarnation that it cannot reach.
  std::map<std::pair<IncarnationId, IncarnationId>, Time> reported_since_;
};

}  // namespace bw
