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

void Relay::on_record(const Record& before, const Record& now) {
  const View& view = *now.view;
  const NodeInstanceId self = context_.self.instance;
  const bool same_view = before.view && before.view->epoch == view.epoch;
  const auto is_peer = [&](const Member& one) { return one.alive && one.node.address == peer_; };
  if (view.started() &&
      (peer_ == view.coordinator.address || std::ranges::none_of(view.members, is_peer)))
    peer_.reset();
  // A node that joins late does without a second copy of the record.
  if ((before.view && before.view->started()) || view.coordinator.instance == self) peer_.reset();
  relay_.reset();
  if (!same_view) direct_until_ = {};
  if (std::exchange(coordinator_, view.coordinator.address) != view.coordinator.address &&
      probed_by_ == coordinator_)
    go_around();

  std::vector<Address> children(joiners_.begin(), joiners_.end());
  is_joining_ = !view.started();
  if (!is_joining_) joiners_.clear();
  const auto add = [&](const NodeInfo* child) {
    if (std::ranges::count(children, child->address) == 0) children.push_back(child->address);
  };
  for (const std::vector<const NodeInfo*>& group : groups_of(view, context_.settings)) {
    if (view.coordinator.instance == self) {
      // ReplySender sends the outcome to all who have no relay.
      if (!now.outcome || context_.settings.has_relays()) add(group.back());
    } else if (group.back()->instance == self) {
      std::for_each(group.begin(), group.end() - 1, add);
    } else if (std::ranges::count(group, self, &NodeInfo::instance) > 0) {
      relay_ = group.back()->address;
    }
  }
  const Update update = make_update(now, before.version, same_view,
                                    before.commit == now.commit && before.lasting == now.lasting);
  for (const Address& child : children) context_.host.send(child, Lane::control, update);
  children_ = std::move(children);
}

void Relay::pass_on(const Published& word) const {
  for (const Address& child : children_) context_.host.send(child, Lane::control, word);
  context_.host.send(relay_.value_or(coordinator_), Lane::control, word);
}

void Relay::send(Heartbeat own, bool is_direct) {
  if (!waiting_.empty()) {
    waiting_.insert_or_assign(context_.self.instance, std::move(own));
    return flush();
  }
  const bool is_relayed = relay_ && !is_direct && context_.now >= direct_until_;
  const Address& parent = peer_ ? *peer_ : is_relayed ? *relay_ : coordinator_;
  context_.host.send(context_.settings.has_relays() ? parent : coordinator_, Lane::control,
                     std::move(own));
}

// News goes on at once. But when a whole group has the same news, most of it waits for the next
// tick, as the coordinator's next decision does.
void Relay::on_heartbeat(Heartbeat of_child) {
  if (!context_.settings.has_relays()) return;  // It was meant for an earlier coordinator.
  on_sender(of_child.node.address);
  const Duration hold = std::min(Timeouts::status_interval, context_.timeouts().heartbeat() / 2);
  due_at_ =
      std::min(due_at_, of_child.has_news ? flushed_at_ + Timeouts::tick / 2 : context_.now + hold);
  Heartbeat& waiting = waiting_[of_child.node.instance];
  of_child.has_news = of_child.has_news || waiting.has_news;
  if (of_child.serial > waiting.serial) waiting = std::move(of_child);
  tick();
}

void Relay::on_sender(const Address& node) {
  if (is_joining_) joiners_.insert(node);
}

void Relay::tick() {
  if (context_.now >= due_at_) flush();
}

void Relay::flush() {
  Heartbeats batch{context_.self.address, {}};
  for (auto& [node, heartbeat] : std::exchange(waiting_, {}))
    batch.heartbeats.push_back(std::move(heartbeat));
  due_at_ = Time::max();
  flushed_at_ = context_.now;
  context_.host.send(coordinator_, Lane::control, std::move(batch));
}

// The coordinator probes a node whose heartbeats do not reach it. This node may not know yet that
// the one who asks has become the coordinator.
void Relay::on_probe(const Address& from) {
  probed_by_ = from;
  if (from == coordinator_) go_around();
}

void Relay::go_around() {
  peer_.reset();
  direct_until_ = context_.now + context_.timeouts().first_contact();
}

void Relay::on_broken(const Address& node) {
  if (node == peer_) peer_.reset();
  if (node == relay_) go_around();
}

Update make_update(Record record, std::uint64_t base, bool same_view, bool same_commit) {
  same_commit = same_commit && record.commit;
  if (same_view) record.view = nullptr;
  if (same_commit) record.commit = record.lasting = nullptr;
  const bool needs_base = same_view || same_commit;
  return {std::move(record), same_commit, needs_base ? base : 0};
}

std::optional<Record> apply_update(Update update, const Record& known) {
  if (known.version < update.base || known.version >= update.record.version) return std::nullopt;
  if (!update.record.view) update.record.view = known.view;
  if (update.same_commit) update.record.commit = known.commit;
  if (update.same_commit) update.record.lasting = known.lasting;
  return std::move(update.record);
}

}  // namespace bw
