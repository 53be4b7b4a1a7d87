#include "protocol/relay.hpp"

#include <cmath>

namespace bw {

std::vector<std::vector<const NodeInfo*>> groups_of(const View& view, const Settings& settings) {
  const std::size_t machines = std::max<std::size_t>(settings.machines, view.members.size());
  const std::size_t size = !settings.has_relays()
                               ? 1
                               : std::max<std::size_t>(std::ceil(std::sqrt(machines)),
                                                       (machines - 1) / settings.relay_width + 1);
  std::vector<std::vector<const NodeInfo*>> groups((machines - 1) / size + 1);
  for (std::size_t id = 0; id < view.members.size(); ++id) {
    const Member& member = view.members[id];
    if (member.alive && member.node.instance != view.coordinator.instance)
      groups[id / size].push_back(&member.node);
  }
  std::erase_if(groups, [](const auto& group) { return group.empty(); });
  return groups;
}

bool is_news(const Heartbeat& now, const Heartbeat& before) {
  const auto key = [](const Heartbeat& r) {
    return std::tuple(r.incarnation, r.version, r.coordinator_unreachable, r.shards.has_value(),
                      r.checking, r.store_failing, r.save_soon, r.unreachable.size(), r.congestion);
  };
  return key(now) != key(before) || now.holds != before.holds || now.needs != before.needs ||
         now.output.synced != before.output.synced || is_news(now.progress, before.progress);
}

void Relay::on_record(const Record& before) {
  const View& view = *record_.view;
  const auto is_peer = [&](const Member& one) { return one.alive && one.node.address == peer_; };
  if (view.started() &&
      (peer_ == view.coordinator.address || std::ranges::none_of(view.members, is_peer)))
    peer_.reset();
  if (view.coordinator.instance == context_.self.instance) peer_.reset();
  if (before.commit != record_.commit) commit_since_ = record_.version;
  if (!before.view || before.view->epoch != view.epoch) {
    view_since_ = record_.version;
    direct_until_ = {};
  }
  const Address& coordinator = view.coordinator.address;
  if (probed_by_ == coordinator &&
      !(before.view && before.view->coordinator.address == coordinator))
    go_around();
  send_record(before);
}

// The outcome is sent only once, so it goes to every child, and directly to those who are to write
// the output.
void Relay::send_record(const Record& before) {
  const NodeInstanceId self = context_.self.instance;
  const bool is_root = record_.view->coordinator.instance == self;
  std::set<Address> nodes;
  for (auto& [node, child] : children_) {
    if (child.version >= before.version) child.resend_at = context_.now + resend_after();
    if (child.is_adopted || (record_.outcome && child.version >= view_since_)) nodes.insert(node);
  }
  if (is_root && record_.outcome) {
    for (const MachineId holder : record_.outcome->log.holders)
      nodes.insert(record_.view->member(holder).node.address);
  }
  relay_.reset();
  for (const std::vector<const NodeInfo*>& group : groups_of(*record_.view, context_.settings)) {
    if (is_root) {
      nodes.insert(group.back()->address);
    } else if (group.back()->instance == self) {
      for (const NodeInfo* node : group) nodes.insert(node->address);
    } else if (std::ranges::count(group, self, &NodeInfo::instance) > 0) {
      relay_ = group.back()->address;
    }
  }
  nodes.erase(context_.self.address);
  for (const Address& node : nodes) {
    const Child unheard{.version = before.version, .resend_at = context_.now + resend_after()};
    const std::uint64_t known = children_.try_emplace(node, unheard).first->second.version;
    context_.host.send(node, Lane::control, update_since(record_.outcome ? known : before.version));
  }
}

void Relay::on_child(const Address& node, std::uint64_t version, bool adopts) {
  if (node == context_.self.address) return;
  Child& child = children_[node];
  child.heard_at = context_.now;
  child.version = version;
  child.is_adopted = child.is_adopted || adopts;
  if (version >= record_.version || context_.now < child.resend_at) return;
  child.resend_at = context_.now + resend_after();
  context_.host.send(node, Lane::control, update_since(version));
}

Update Relay::update_since(std::uint64_t version) const {
  Update update{record_, record_.commit && version >= commit_since_};
  if (version >= view_since_) update.record.view = nullptr;
  if (update.same_commit) update.record.commit = nullptr;
  if (!update.record.view || update.same_commit) update.base = version;
  return update;
}

// A child has had time for two heartbeats by then.
Duration Relay::resend_after() const {
  return context_.congestion().scaled_for_congestion(
      std::max(context_.heartbeat(), Timeouts().heartbeat()) * 5 / 2);
}

void Relay::send(Heartbeat own, bool is_direct) {
  if (due_at_ != Time::max()) return flush({std::move(own)});
  const Address& coordinator = record_.view->coordinator.address;
  const bool is_relayed = relay_ && !is_direct && context_.now >= direct_until_;
  const Address& parent = peer_ ? *peer_ : is_relayed ? *relay_ : coordinator;
  context_.host.send(context_.settings.has_relays() ? parent : coordinator, Lane::control,
                     std::move(own));
}

// News goes on at once. But when a whole group has the same news, most of it waits for the next
// tick, as the coordinator's next decision does.
void Relay::on_heartbeat(Heartbeat of_child) {
  if (!context_.settings.has_relays()) return;  // It was meant for an earlier coordinator.
  on_child(of_child.node.address, of_child.version, /*adopts=*/true);
  Child& child = children_.at(of_child.node.address);
  due_at_ = std::min(due_at_, is_news(of_child, child.passed)
                                  ? flushed_at_ + Timeouts::tick / 2
                                  : context_.now + context_.progress_interval());
  child.waiting = std::move(of_child);
  if (context_.now >= due_at_) flush({});
}

void Relay::tick() {
  if (context_.now >= due_at_) flush({});
  std::erase_if(children_, [&](const auto& entry) {
    return context_.now - entry.second.heard_at > context_.heartbeat_timeout() &&
           context_.now > entry.second.resend_at;
  });
}

// A heartbeat without news goes up whole only in its turn, which comes for one child in each tick.
// That brings the machine's measurements, and makes up for any batch that was lost. A round counts
// as complete only with the pieces that were made in it, so new pieces are never folded away.
void Relay::flush(std::vector<Heartbeat> own) {
  Heartbeats batch{context_.self.address, record_.version, std::move(own)};
  for (auto& [node, child] : children_) {
    if (!child.waiting) continue;
    const Heartbeat latest = *std::exchange(child.waiting, std::nullopt);
    if (is_news(latest, child.passed) ||
        latest.output.pieces_made != child.passed.output.pieces_made ||
        context_.now - child.passed_at >= Timeouts::tick * children_.size()) {
      batch.heartbeats.push_back(child.passed = latest);
      child.passed_at = context_.now;
    } else {
      batch.folded.emplace_back(latest.node.instance, child.passed.serial);
      const Progress& progress = latest.progress;
      if (progress.slowest && (!batch.slowest || progress.slowest < batch.slowest))
        std::tie(batch.slowest, batch.fraction) = std::tie(progress.slowest, progress.fraction);
    }
  }
  due_at_ = Time::max();
  flushed_at_ = context_.now;
  context_.host.send(record_.view->coordinator.address, Lane::control, std::move(batch));
}

// The coordinator probes a node whose heartbeats do not reach it. This node may not know yet that
// the one who asks has become the coordinator.
void Relay::on_probe(const Address& from) {
  probed_by_ = from;
  if (record_.view && from == record_.view->coordinator.address) go_around();
}

// Sends to the coordinator itself, until a new path to the relay has had time to open.
void Relay::go_around() {
  peer_.reset();
  direct_until_ = context_.now + context_.timeouts().first_contact();
}

void Relay::on_broken(const Address& node) {
  if (node == peer_) peer_.reset();
  if (node == relay_) go_around();
  if (children_.contains(node)) children_.at(node).resend_at = {};
}

std::optional<Record> apply_update(Update update, const Record& known) {
  if (known.version < update.base || known.version >= update.record.version) return std::nullopt;
  if (!update.record.view) update.record.view = known.view;
  if (update.same_commit) update.record.commit = known.commit;
  return std::move(update.record);
}

}  // namespace bw
