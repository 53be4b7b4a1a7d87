#include "world/node_process.hpp"

#include "base/require.hpp"
#include "protocol/launches.hpp"
#include "world/describe.hpp"
#include "world/wire.hpp"

namespace bw::sim {
namespace {

// One in four of the machines that come late has not mounted the ledger yet, and so finds an empty
// folder, in which it is the first. That takes nothing from the random numbers of the run.
Ticket ticket_for(World& world, NodeInstanceId instance, bool has_word) {
  if (!world.hardware.draws_tickets) return {};
  const Record* record = world.ledger.record();
  const std::optional<CoordinatorStatus>& status = world.ledger.coordinator_status();
  const LedgerAtCommand ledger{.record = record, .status = status ? &*status : nullptr};
  if (has_word) return draw_ticket_on_word(ledger);
  const bool is_unmounted = record != nullptr && record->launch && instance.value % 4 == 1;
  return draw_ticket(is_unmounted ? LedgerAtCommand{LaunchId(instance.value)} : ledger);
}

}  // namespace

NodeProcess::NodeProcess(World& world, Machine& machine, NodeInfo info)
    : Process(machine, machine.name, false),
      info(std::move(info)),
      booted(world.now()),
      has_word(std::exchange(machine.is_given_word, false)),
      ticket(ticket_for(world, this->info.instance, has_word)),
      world_(world),
      ledger_(world, *this),
      writer_(world, machine, this->info, [this](const Address& node, NodeMessage message) {
        send(node, Lane::bulk, std::move(message));
      }) {}

void NodeProcess::start() {
  NodeHost& host = *this;
  if (machine.disk.mark()) stored_marks_ = {*machine.disk.mark()};
  Settings settings = world_.settings;
  settings.ticket = ticket;
  node_.emplace(*world_.plan, settings, info, machine.index == 0, host);
  std::optional<Record> known;
  std::optional<Address> peer;
  if (machine.would_be_greeted()) {
    peer = machine.peer()->node()->info.address;
    const Costs& costs = world_.hardware.costs;
    machine.peer()->processor.charge(world_.now(), 2 * (costs.handshake + costs.packet));
    known = world_.hardware.stale_greetings ? world_.ledger.any_past_record()
                                            : machine.peer()->node()->record();
  }
  node_->start(std::move(known), peer);
  world_.timeline.after(world_.random.between(0ms, Timeouts::tick), *this, [this] { tick(); });
}

void NodeProcess::tick() {
  world_.timeline.after(Timeouts::tick, *this, [this] { tick(); });
  until_tick_ -= Timeouts::tick;
  if (until_tick_ < Timeouts::tick / 2) {
    for (const auto& [probe, at] : std::exchange(arrivals_, {}))
      node_->on_probe(probe, world_.now() - at);
    until_tick_ = node_->tick();
  }
  writer_.tick();
}

void NodeProcess::kill() {
  die();
  if (machine.powered()) world_.network.close_sockets_of(*this);
  for (WorkerProcess* worker : worker_group_) worker->kill();
}

void NodeProcess::save_soon() {
  run([this] { node_->save_soon(); });
}

void NodeProcess::on_notice() {
  run([this] { node_->on_notice(); });
}

Time NodeProcess::now() { return machine.clock(); }
Duration NodeProcess::calendar_time() { return world_.now(); }
std::uint64_t NodeProcess::random() { return world_.random.next(); }
std::uint64_t NodeProcess::take_arrived_bytes() { return machine.slow_link > 0 ? 60'000 : 0; }

Congestion NodeProcess::take_measured_congestion() {
  const Duration rtt = std::exchange(machine.measured_rtt, {});
  return {static_cast<std::uint32_t>(rtt / 1ms), rtt > 0s};
}

Store& NodeProcess::store() { return machine.disk; }

LastingPlace* NodeProcess::lasting_place(RunId /*run*/) {
  return world_.settings.has_lasting_place ? &lasting_ : nullptr;
}

OrphanedStores* NodeProcess::orphaned_stores() {
  return world_.hardware.store_sight != StoreSight::none ? &lasting_ : nullptr;
}

void NodeProcess::note(Event event, const std::string& detail) {
  world_.tell(&Observer::on_note, *this, event, detail);
  world_.event(name_of(event), &machine, detail);
}

Connection& NodeProcess::connection_to(const Address& node, Lane lane) {
  Connection*& connection = connections_[{node, lane}];
  if (connection == nullptr) {
    Machine& to = world_.machine_named(node.host);
    const auto dial = [&to, node]() -> Process* {
      return to.up() && to.node()->info.address == Writer::node_of(node) ? to.node() : nullptr;
    };
    connection = &world_.network.connect(*this, to, dial, [=, this] {
      world_.trace("{} lost its connection to {}", name, node.host);
      node_->on_broken(node, lane);
      if (lane == Lane::bulk) writer_.on_broken(node);
    });
  }
  return *connection;
}

void NodeProcess::send(const Address& node, Lane lane, NodeMessage message) {
  const auto* pong = std::get_if<Pong>(&message);
  if (pong != nullptr && !pong->padding.empty() && world_.machine_named(node.host).slow_link > 0)
    return;
  const std::size_t bytes = put_on_wire(world_.hardware, message);
  connection_to(node, lane)
      .send(bytes, [this, for_writer = Writer::is_writers(node),
                    message = std::move(message)](Process& to) mutable {
        if (world_.tracing()) world_.trace("{} <- {} {}", to.name, name, describe(message));
        auto& peer = static_cast<NodeProcess&>(to);
        if (for_writer) return peer.writer_.on_message(message);
        if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
          world_.tell(&Observer::on_heartbeat, peer, *heartbeat);
        } else if (const auto* batch = std::get_if<Heartbeats>(&message)) {
          for (const Heartbeat& one : batch->heartbeats)
            world_.tell(&Observer::on_heartbeat, peer, one);
        }
        peer.node_->on_message(std::move(message));
      });
}

void NodeProcess::send_probe(const Address& node, const Probe& probe) {
  Machine& to = world_.machine_named(node.host);
  world_.network.send_datagram(*this, to, [this, &to, probe] {
    NodeProcess& peer = *to.node();
    if (peer.info.instance != probe.to) return;
    if (!probe.is_answer) peer.send_probe(info.address, probe.answer(peer.is_idle_));
    peer.arrivals_.emplace_back(probe, world_.now());
  });
}

WorkerGroup NodeProcess::start_workers(IncarnationId incarnation) {
  for (WorkerProcess* worker : std::exchange(worker_group_, {})) worker->kill();
  world_.trace("{} starts incarnation {}", name, describe(incarnation));
  WorkerGroup worker_group{.incarnation = incarnation,
                           .cores = world_.hardware.workers_by_machine[machine.index]};
  for (std::uint16_t slot = 0; slot < world_.hardware.workers_by_machine[machine.index]; ++slot) {
    worker_group_.push_back(&workers_.emplace_back(world_, *this, incarnation, slot));
    worker_group.ports.push_back(static_cast<std::uint16_t>(workers_.size()));
    worker_group.pids.push_back(static_cast<std::int32_t>(workers_.size()));
  }
  return worker_group;
}

void NodeProcess::tell_worker(std::uint16_t slot, ToWorker message) {
  put_on_wire(world_.hardware, message);
  worker_group_.at(slot)->hear(std::move(message));
}

void NodeProcess::hear(WorkerProcess& worker, Time when, FromWorker message) {
  world_.timeline.at(when, this, [this, &worker, message = std::move(message)]() mutable {
    if (worker_group_[worker.slot] != &worker) return;
    if (world_.tracing()) world_.trace("{} <- {} {}", name, worker.name, describe(message));
    node_->on_worker_message(worker.slot, std::move(message));
  });
}

void NodeProcess::lose(WorkerProcess& worker, Time when, std::optional<Crash> crash) {
  world_.timeline.at(when, this, [this, &worker, crash] {
    if (worker_group_[worker.slot] == &worker) node_->on_worker_lost(crash);
  });
}

ProcessorUse NodeProcess::processor_use() {
  const auto has_just_worked = [&](const WorkerProcess* worker) {
    return world_.now() < worker->busy_until() + Timeouts::status_interval;
  };
  return {.share = 1.0F / static_cast<float>(machine.slowness),
          .is_busy = std::ranges::any_of(worker_group_, has_just_worked)};
}

void NodeProcess::output_grew(const OutputNews& news) {
  world_.event("output:grew", &machine, describe(news.head));
  writer_.follow(news);
}

void NodeProcess::tell_published() {
  run([this] { node_->on_message(Published{record().run, record().view->epoch, name}); });
}

void NodeProcess::published(const Published& /*word*/) {
  BW_REQUIRE(ended_ && !is_published_);
  is_published_ = true;
}

void NodeProcess::ended(const Record& record) {
  BW_REQUIRE(!ended_);
  ended_ = true;
  world_.trace("{} ends", name);
  writer_.on_ended(record);
  world_.tell(&Observer::on_ended, machine, record);
}

void NodeProcess::refuse(Failure why) {
  world_.fail({"liveness", fmt::format("{} refused its own job: {}", name, why.reason)});
}

}  // namespace bw::sim
