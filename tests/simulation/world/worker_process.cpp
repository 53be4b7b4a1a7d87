#include "world/worker_process.hpp"

#include <csignal>

#include "world/describe.hpp"
#include "world/wire.hpp"

namespace bw::sim {

WorkerProcess::WorkerProcess(World& world, NodeProcess& node, IncarnationId incarnation,
                             std::uint16_t slot)
    : Process(node.machine, fmt::format("{}.{}", node.name, slot), true),
      incarnation(incarnation),
      slot(slot),
      world_(world),
      node_(node),
      worker_(*world.plan, world.settings, incarnation, slot, *this) {}

// Whatever a worker is told may give it something to do.
void WorkerProcess::handle(const Action& event) {
  world_.running = this;
  if (event) event();
  if (std::exchange(turn_due_, true)) return;
  world_.timeline.after(world_.random.between(1us, 50us), *this, [this] { take_turn(); });
}

void WorkerProcess::take_turn() {
  world_.running = this;
  bool more = true;
  for (auto steps = world_.random.between(1, 12); more && alive() && steps > 0; --steps) {
    more = worker_.step();
    if (spent_ > 5ms) break;
  }
  const Duration busy = std::exchange(spent_, 0s);
  if (busy == 0s) return end_turn(more);
  hold();
  world_.timeline.after(busy, [=, this] {
    // The turn ends before anything that came in the meantime is heard, unless it is also paused.
    run_first([=, this] { end_turn(more); });
    release();
  });
}

void WorkerProcess::end_turn(bool more) {
  world_.running = this;
  turn_due_ = false;
  turn_.clear();
  if (more) handle(nullptr);
  if (!alive() || (more && world_.random.one_in(3))) return;
  const std::optional<Time> wanted = worker_.flush();
  if (!wanted || (alarm_ && *alarm_ <= *wanted)) return;
  alarm_ = wanted;
  world_.timeline.after(std::max(*wanted - now(), Duration(0)), *this, [this, wanted] {
    if (alarm_ != wanted) return;
    alarm_.reset();
    handle(nullptr);
  });
}

Time WorkerProcess::next_on(InOrder& channel) {
  return channel.no_sooner_than(world_.now() +
                                world_.random.between(1us, world_.random.one_in(20) ? 5ms : 200us));
}

void WorkerProcess::hear(ToWorker message) {
  if (const auto* restored = std::get_if<Restored>(&message)) {
    world_.tell(&Observer::on_restore_sent, *this, *restored);
  }
  world_.timeline.at(next_on(from_node_), this, [this, message = std::move(message)]() mutable {
    if (world_.tracing()) world_.trace("{} <- {} {}", name, node_.name, describe(message));
    if (const auto* config = std::get_if<WorkerConfig>(&message); config && config->view) {
      view_ = config->view;
    } else if (const auto* restored = std::get_if<Restored>(&message)) {
      world_.tell(&Observer::on_restore_heard, *this, *restored);
    }
    // As in the runtime, a configuration that has waited for a callback is answered before the
    // next.
    const bool has_waited =
        std::holds_alternative<WorkerConfig>(message) && world_.now() <= busy_until_;
    handle([&] {
      worker_.on_node_message(std::move(message));
      if (has_waited) worker_.flush();
    });
  });
}

void WorkerProcess::tell_node(FromWorker message) {
  if (!alive()) return;
  put_on_wire(world_.hardware, message);
  node_.hear(*this, next_on(to_node_), std::move(message));
}

Connection& WorkerProcess::connection_to(const Member& member, std::uint16_t peer_slot) {
  const IncarnationId peer = member.worker_group.incarnation;
  Connection*& connection = connections_[{peer, peer_slot}];
  if (connection == nullptr) {
    Machine& to = world_.machine_named(member.node.name);
    const auto dial = [&to, peer, peer_slot]() -> Process* {
      WorkerProcess* worker = to.up() ? to.node()->worker_group().at(peer_slot) : nullptr;
      return worker != nullptr && worker->incarnation == peer ? worker : nullptr;
    };
    connection = &world_.network.connect(*this, to, dial, [this, peer, &to] {
      world_.trace("{} lost its connection to {}", name, to.name);
      handle([&] { worker_.on_broken(peer); });
    });
  }
  return *connection;
}

void WorkerProcess::send(const Member& member, std::uint16_t peer_slot, PeerMessage message) {
  if (!alive()) return;
  const std::size_t bytes = put_on_wire(world_.hardware, message);
  if (const auto* batch = std::get_if<EnvelopeBatch>(&message.body)) {
    Machine& to = world_.machine_named(member.node.name);
    for (const Envelope& envelope : batch->open())
      world_.tell(&Observer::on_envelope, envelope, to);
  }
  auto deliver = [this, message = std::move(message)](Process& to) mutable {
    if (world_.tracing()) world_.trace("{} <- {} {}", to.name, name, describe(message));
    auto& peer = static_cast<WorkerProcess&>(to);
    peer.handle([&] { peer.worker_.on_peer_message(std::move(message)); });
  };
  connection_to(member, peer_slot).send(bytes, std::move(deliver));
}

void WorkerProcess::hang_up(IncarnationId peer) {
  for (const auto& [key, connection] : connections_) {
    if (key.first == peer) connection->hang_up();
  }
}

void WorkerProcess::check_input() { world_.tell(&Observer::on_input_compared, machine); }

SpillHost* WorkerProcess::spill_host() {
  return world_.hardware.memory_short_one_in > 0 ? &spill_disk_ : nullptr;
}

Time WorkerProcess::now() { return machine.clock() + spent_; }

void WorkerProcess::note(Event event, const std::string& detail) {
  if (alive()) world_.event(name_of(event), &machine, detail);
}

void WorkerProcess::enter_callback(BlockId block, Round round) {
  mark_.site.block = block;
  mark_.site.round = round;
  ++mark_.serial;
  in_callback_ = true;
}

void WorkerProcess::spend(Duration time) {
  spent_ += std::chrono::round<Duration>(time * machine.slowness * machine.pace);
  busy_until_ = world_.now() + spent_;
  turn_.emplace_back(busy_until_, mark_);
}

std::optional<CallbackMark> WorkerProcess::callback_mark() const {
  for (const auto& [end, mark] : turn_) {
    if (world_.now() < end) return mark;
  }
  return hangs_in_;
}

void WorkerProcess::kill() {
  if (!alive()) return;
  die();
  if (machine.powered()) world_.network.close_sockets_of(*this);
}

void WorkerProcess::crash() {
  if (!alive()) return;
  kill();
  node_.lose(*this, next_on(to_node_),
             in_callback_ ? std::optional(Crash{incarnation, mark_.site, SIGSEGV}) : std::nullopt);
}

Action WorkerProcess::hang() {
  if (hangs_in_) return [] {};
  hangs_in_ = mark_;
  spent_ += 10ms;  // so that this turn ends here, and is not over before the release
  hold();
  return [this] {
    hangs_in_.reset();
    release();
  };
}

void WorkerProcess::deadlock() {
  is_deadlocked_ = true;
  hold();
}

WorkerSample WorkerProcess::sample() const {
  const std::uint64_t beats = pauses_ > 0 ? 0 : world_.now().count();
  return {callback_mark(), beats, is_deadlocked_ ? 0 : beats};
}

KernelSample WorkerProcess::kernel_sample() const {
  const auto state = pauses_ > 0 ? KernelSample::State::stopped : KernelSample::State::waiting;
  return {state, state};
}

Action WorkerProcess::pause() {
  hold();
  ++pauses_;
  return [this] {
    --pauses_;
    release();
  };
}

}  // namespace bw::sim
