#include "protocol/coordinator/reply_sender.hpp"

namespace bw {

void ReplySender::send(const ClusterSnapshot& cluster, const Contents& contents) {
  for (const auto& [name, peer] : cluster.detector.peers()) {
    const bool is_member = peer.machine && cluster.view.member(*peer.machine).alive;
    const bool is_waiting =
        peer.heartbeat && cluster.now - peer.spoke_at <= context_.heartbeat_timeout();
    if (!is_member && !is_waiting) continue;
    // A new coordinator must not dial every member before their relays have spoken for them.
    const bool is_awaited = !peer.heartbeat && peer.probed_at == Time();
    if (is_awaited && cluster.settings.has_relays()) continue;
    send_to(cluster, contents, peer);
  }
  for (auto& [relay, batch] : std::exchange(batches_, {}))
    context_.host.send(relay, Lane::control, std::move(batch));
}

void ReplySender::send_to(const ClusterSnapshot& cluster, const Contents& contents,
                          const PeerState& peer) {
  Sent& sent = sent_[&peer];
  HeartbeatReply reply{.version = cluster.record.version,
                       .to = peer.node.instance,
                       .checkpoint = contents.checkpoint,
                       .ledger_unreachable = contents.ledger_unreachable,
                       .congestion = context_.congestion_anywhere,
                       .is_paused = contents.is_paused,
                       .slowest = contents.slowest};
  if (peer.machine) {
    const auto requests = contents.requests.find(*peer.machine);
    if (requests != contents.requests.end()) reply.replicate_requests = requests->second;
    reply.output = contents.output.assignment_of(*peer.machine);
  }
  const auto gist = [](const HeartbeatReply& one) {
    return std::tie(one.to, one.version, one.checkpoint, one.replicate_requests, one.output);
  };
  // Replies that only repeat themselves fall due together, so that they share their batches.
  const Duration interval = context_.heartbeat();
  if (gist(reply) == gist(sent.reply) && cluster.now / interval == sent.reply_at / interval) return;
  reply.serial = ++serial_;
  sent.reply = reply;
  sent.reply_at = cluster.now;
  if (!peer.relay) return context_.host.send(peer.node.address, Lane::control, std::move(reply));
  batches_[*peer.relay].replies.emplace_back(peer.node.address, std::move(reply));
}

}  // namespace bw
