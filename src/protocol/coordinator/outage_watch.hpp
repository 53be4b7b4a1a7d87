#pragma once

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// If most members go unheard at once, the fault is probably in the network. They keep their blocks
// for as long as some of them show in the ledger that they are alive (node/holder_sign.hpp), but no
// longer than the rest would take to do their unsaved work again. Machines that are silent in the
// ledger too are not waited for.
class OutageWatch {
 public:
  // Call it before each decision on a new epoch. `unsaved` is the run time since the last commit.
  bool is_worth_waiting(const ClusterSnapshot& cluster, Seconds unsaved);

 private:
  struct Outage {
    Time sign_due_at;
    Time ends_at;
  };

  std::optional<Outage> outage_;
  std::uint64_t signs_seen_ = 0;
};

}  // namespace bw
