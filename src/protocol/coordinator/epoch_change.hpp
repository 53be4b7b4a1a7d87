#pragma once

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// A candidate for the next epoch, before its blocks are placed. MembershipPolicy and MovePlanner
// make one, and RecoveryPlanner turns it into a record.
struct EpochChange {
  enum class Kind : std::uint8_t {
    replay,    // Only the blocks of evicted machines, if there are any, are restored.
    move,      // As a replay, but the one machine evicted is merely slow, so it is no recovery.
    rollback,  // Every block is restored.
  };

  // Where a new lineage begins, and why.
  struct Origin {
    enum class Cause : std::uint8_t { loss, holders_returned, copy_returned, operator_asked };

    Cause cause;
    std::shared_ptr<const Commit> commit;  // null for the input
  };

  // It begins as no change at all.
  explicit EpochChange(const Record& record);

  void evict(MachineId machine, std::string_view reason);
  void explain(std::string_view reason);
  void roll_back(std::string_view reason);

  bool is_needed() const { return !why.empty(); }
  // The blocks that `placement` has on the evicted machines.
  BlockRanges lost_blocks(const Placement& placement) const;

  View view;  // with the next members, and no placement
  Health health;
  std::vector<bool> evicted;  // by machine, even if it has been admitted again since
  Kind kind = Kind::replay;
  std::optional<Origin> origin;  // only with a rollback
  bool places_anew = false;      // only with a rollback: no block need stay where it is
  bool loses_windows = false;    // in a job that slides: an evicted machine had some
  std::string why;               // the reasons, for the log
};

}  // namespace bw
