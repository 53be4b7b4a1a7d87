#pragma once

#include "protocol/ledger_view.hpp"
#include "protocol/node/replica_manager.hpp"
#include "protocol/node/speed_check.hpp"

namespace bw {

// A machine's two checks, and their probes: a large pong from another machine, and a small synced
// write, which waits behind all that the disk has yet to do.
class SpeedChecks {
 public:
  SpeedChecks(NodeContext& context, const LedgerView& ledger, ReplicaManager& replica_manager);

  void tick(std::uint64_t arrived_bytes);
  void on_trials(SpeedTrials trials);
  void on_pong(const Pong& pong) { link_.on_probed(pong.serial); }
  SpeedReports reports() const { return {link_.report(), disk_.report()}; }

 private:
  void probe_link(std::uint64_t serial) const;
  void probe_disk(std::uint64_t serial);

  NodeContext& context_;
  const LedgerView& ledger_;
  ReplicaManager& replica_manager_;
  SpeedCheck link_;
  SpeedCheck disk_;
  std::uint64_t disk_probe_ = 0;  // the serial of the one that the disk has yet to answer
};

}  // namespace bw
