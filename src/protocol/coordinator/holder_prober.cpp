#include "protocol/coordinator/holder_prober.hpp"

namespace bw {

void HolderProber::probe(const ClusterSnapshot& cluster, const CoordinatorStatus& status) {
  if (!status.redo_in || !cluster.record.commit) return probed_.clear();
  if (cluster.now < due_at_) return;
  due_at_ = cluster.now + Timeouts::holder_probe_interval;
  probed_.clear();
  for (const Shard* part : missing_parts(status, *cluster.record.commit)) {
    for (const MachineId holder : part->holders) {
      const Member& member = cluster.view.member(holder);
      if (member.has_left || cluster.replicas.peer(holder) != nullptr) continue;
      if (!probed_.insert(member.node.instance).second) continue;
      context_.host.send_probe(member.node.address,
                               {context_.self.instance, member.node.instance, cluster.now});
    }
  }
}

}  // namespace bw
