#include "protocol/coordinator/reply_sender.hpp"

#include "protocol/relay.hpp"

namespace bw {
namespace {

// With no more members than this, the view can go to all of them at once.
constexpr std::size_t max_members_of_small_view = 128;

std::uint64_t version_known_to(const PeerState& peer) {
  return peer.heartbeat ? peer.heartbeat->version : 0;
}

}  // namespace

void ReplySender::send(const ClusterSnapshot& cluster, const Contents& contents) {
  for (const auto& [name, peer] : cluster.detector.peers()) {
    const bool is_member = peer.machine && cluster.view.member(*peer.machine).alive;
    const bool is_waiting =
        peer.heartbeat && cluster.now - peer.spoke_at <= context_.heartbeat_timeout();
    if (!is_member && !is_waiting) continue;
    // A new coordinator must not dial every member before their relays have spoken for them.
    const bool is_awaited = !peer.heartbeat && peer.probed_at == Time() && !cluster.record.outcome;
    if (is_awaited && cluster.settings.has_relays()) continue;
    Sent& sent = sent_[&peer];
    // A new process knows nothing of what the last one was told.
    if (std::exchange(sent.processes, peer.processes) != peer.processes) sent.reply = {};
    send_to(cluster, contents, peer, is_member, sent);
  }
  for (auto& [relay, batch] : std::exchange(batches_, {}))
    context_.host.send(relay, Lane::control, std::move(batch));
  send_views(cluster);
}

void ReplySender::send_to(const ClusterSnapshot& cluster, const Contents& contents,
                          const PeerState& peer, bool is_member, Sent& sent) {
  HeartbeatReply reply{.version = cluster.record.version,
                       .to = peer.node.instance,
                       .checkpoint = contents.checkpoint,
                       .ledger_unreachable = contents.ledger_unreachable,
                       .congestion = context_.congestion_anywhere,
                       .trials = contents.trials,
                       .is_paused = contents.is_paused,
                       .slowest = contents.slowest,
                       .is_unheard = is_member && peer.silent_at,
                       .has_heartbeat = peer.heartbeat.has_value()};
  if (cluster.absences.settled) reply.lasting.orphans = cluster.replicas.sources().orphans();
  if (peer.machine) {
    const auto requests = contents.requests.find(*peer.machine);
    if (requests != contents.requests.end()) reply.replicate_requests = requests->second;
    reply.output = contents.output.assignments_of(*peer.machine);
    reply.lasting.upload = contents.copies.request_to(*peer.machine);
    if (contents.dealer != nullptr) reply.deal = contents.dealer->deal_of(*peer.machine);
  }
  const auto gist = [](const HeartbeatReply& one) {
    return std::tie(one.version, one.checkpoint, one.replicate_requests, one.output, one.trials,
                    one.lasting, one.deal);
  };
  // Replies that only repeat themselves fall due together, so that they share their batches.
  const Duration interval = context_.timeouts().heartbeat();
  if (gist(reply) == gist(sent.reply) && cluster.now / interval == sent.reply_at / interval) return;
  send_record(cluster, peer, is_member, sent);
  reply.serial = ++serial_;
  sent.reply = reply;
  sent.reply_at = cluster.now;
  if (!peer.relay) return context_.host.send(peer.node.address, Lane::control, std::move(reply));
  batches_[*peer.relay].replies.emplace_back(peer.node.address, std::move(reply));
}

// A member gets a new record through the relay tree, and directly only if that seems to have
// failed. Other nodes get it directly. The outcome is sent only once, so it goes directly to all
// but those whose relays are known to work and that have no output to write.
void ReplySender::send_record(const ClusterSnapshot& cluster, const PeerState& peer, bool is_member,
                              Sent& sent) {
  const Record& record = cluster.record;
  const std::uint64_t known = version_known_to(peer);
  if (known >= record.version) return;
  const bool is_new_version = sent.reply.version != record.version;
  const bool is_relayed =
      is_member &&
      (!record.outcome ||
       (peer.relay && std::ranges::count(record.outcome->log.holders, *peer.machine) == 0));
  if (is_relayed && known >= sent.reply.version) sent.record_at = cluster.now;
  const bool is_overdue =
      peer.broken_at || cluster.now - sent.record_at >
                            context_.congestion().scaled_for_congestion(Timeouts::resend_record);
  if (!is_overdue && (is_relayed || !is_new_version)) return;

  if (known >= cluster.versions.view || cluster.view.members.size() <= max_members_of_small_view)
    return send_update(cluster, peer, sent);
  if (!std::exchange(sent.awaits_view, true)) awaiting_view_.push_back(&peer);
}

// Those that come first are mostly near the root of the relay tree, and pass the view on. So most
// of the others have it before their turn comes.
void ReplySender::send_views(const ClusterSnapshot& cluster) {
  views_sent_until_ = std::max(views_sent_until_, cluster.now);
  while (!awaiting_view_.empty() && views_sent_until_ < cluster.now + Timeouts::status_interval) {
    const PeerState& peer = *awaiting_view_.front();
    Sent& sent = sent_.at(&peer);
    awaiting_view_.pop_front();
    sent.awaits_view = false;
    if (version_known_to(peer) >= cluster.record.version) continue;
    send_update(cluster, peer, sent);
    views_sent_until_ += Timeouts::view_time_per_member * cluster.view.members.size();
  }
}

void ReplySender::send_update(const ClusterSnapshot& cluster, const PeerState& peer, Sent& sent) {
  const std::uint64_t known = version_known_to(peer);
  sent.record_at = cluster.now;
  context_.host.send(peer.node.address, Lane::control,
                     make_update(cluster.record, known, known >= cluster.versions.view,
                                 known >= cluster.versions.commit));
}

}  // namespace bw
