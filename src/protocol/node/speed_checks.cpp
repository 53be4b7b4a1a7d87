#include "protocol/node/speed_checks.hpp"

namespace bw {

SpeedChecks::SpeedChecks(NodeContext& context, const LedgerView& ledger,
                         ReplicaManager& replica_manager)
    : context_(context),
      ledger_(ledger),
      replica_manager_(replica_manager),
      link_(context, {Timeouts::link_busy, true, std::bind_front(&SpeedChecks::probe_link, this)}),
      disk_(context,
            {Timeouts::disk_busy, false, std::bind_front(&SpeedChecks::probe_disk, this)}) {}

void SpeedChecks::tick(std::uint64_t arrived_bytes) {
  if (!ledger_.record().view) return;
  link_.tick(arrived_bytes, arrived_bytes > 0);
  WatchedStore& store = replica_manager_.store();
  disk_.tick(store.take_moved_bytes(), store.is_busy() && !replica_manager_.failing());
}

void SpeedChecks::on_trials(SpeedTrials trials) {
  link_.on_trial(trials.link);
  disk_.on_trial(trials.disk);
}

// Each machine begins with a different peer, and takes the others in turn.
void SpeedChecks::probe_link(std::uint64_t serial) const {
  std::vector<const Address*> peers;
  std::size_t own_place = 0;
  for (const Member& member : ledger_.record().view->members) {
    if (member.node.name == context_.self.name) {
      own_place = peers.size();
    } else if (member.alive) {
      peers.push_back(&member.node.address);
    }
  }
  if (peers.empty()) return;
  context_.host.send(*peers[(own_place + serial) % peers.size()], Lane::control,
                     Ping{context_.self.address, serial, SpeedCheck::probe_bytes, Lane::bulk});
}

// Probes must not pile up on a disk that is slow, so one that is overdue stands for the next too.
void SpeedChecks::probe_disk(std::uint64_t serial) {
  if (std::exchange(disk_probe_, serial) != 0) return;
  replica_manager_.store().put(Blob::of(replica_manager_.disk().make_probe()), [](bool) {});
  replica_manager_.sync_store([this](bool) {
    context_.advance_clock();
    disk_.on_probed(std::exchange(disk_probe_, 0));
  });
}

}  // namespace bw
