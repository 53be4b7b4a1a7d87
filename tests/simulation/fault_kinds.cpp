#include "fault_kinds.hpp"

#include "lasting_faults.hpp"
#include "notices.hpp"

namespace bw::sim {
namespace {

void nothing() {}

Action raise(int& count) {
  ++count;
  return [&count] { --count; };
}

Action both(Action first, Action second) {
  return [=] {
    first();
    second();
  };
}

Machine& any_machine(World& world) {
  return world.machines[world.random.below(world.machines.size())];
}

WorkerProcess* any_worker(World& world, Machine& machine) {
  if (!machine.up() || machine.node()->worker_group().empty()) return nullptr;
  return world.random.pick(machine.node()->worker_group());
}

// ---- Deaths

Action reboot(Machine& machine) {
  return [&machine] {
    if (!machine.up()) machine.boot();
  };
}

Action fail_stop(World& /*world*/, Machine& victim) {
  victim.kill();
  return reboot(victim);
}

Action fail_silent(World& /*world*/, Machine& victim) {
  victim.lose_power();
  return reboot(victim);
}

Action empty_disk(World& world, Machine& victim) {
  Action undo = fail_silent(world, victim);
  victim.disk.replace({});
  return undo;
}

Action corrupt_disk(World& world, Machine& victim) {
  Action undo = fail_silent(world, victim);
  victim.disk.damage(world.random.pick({1, 2, 8}));
  return undo;
}

// The machine runs on for a while, and then restarts with its disk as it is now.
Action old_disk(World& /*world*/, Machine& victim) {
  return [&victim, old = victim.disk.contents(), mark = victim.disk.mark()] {
    victim.lose_power();
    victim.disk.replace(old, mark);
    victim.disk.lose_power();
    victim.boot();
  };
}

Action blackout(World& world, Machine& /*victim*/) {
  for (Machine& machine : world.machines) machine.lose_power();
  return [&world] {
    const auto spread = world.random.pick<Duration>({1ms, 1s, 4s});
    for (Machine& machine : world.machines) {
      world.timeline.after(world.random.between(0s, spread), reboot(machine));
    }
  };
}

Action machine_pause(World& /*world*/, Machine& victim) { return victim.pause(); }

// Many machines go at once, and mostly all holders of some part of the commit are among them. Some
// lose their disks, some only their power, and some merely stall.
Action burst(World& world, Machine& victim) {
  std::set<std::size_t> victims{victim.index};
  const std::uint32_t one_in = world.random.pick({2, 4, 20});
  for (const Machine& machine : world.machines) {
    if (world.random.one_in(one_in)) victims.insert(machine.index);
  }
  const Record* record = world.ledger.record();
  if (record != nullptr && record->commit && !world.random.one_in(8)) {
    const std::vector<const Shard*> parts = record->commit->parts();
    for (const MachineId holder : world.random.pick(parts)->holders)
      victims.insert(world.machine_named(record->view->member(holder).node.name).index);
  }
  const std::vector ways{fail_stop, fail_silent, empty_disk, machine_pause};
  const auto usual = world.random.pick(ways);
  Action undo = nothing;
  for (const std::size_t index : victims) {
    const auto way = world.random.one_in(4) ? world.random.pick(ways) : usual;
    undo = both(undo, way(world, world.machines[index]));
  }
  return undo;
}

Action worker_crash(World& world, Machine& victim) {
  if (WorkerProcess* worker = any_worker(world, victim)) worker->crash();
  return nothing;
}

// ---- Bad machines. A restart does not cure them.

Action give_defect(World& world, Machine& victim, Defect defect) {
  victim.defect = defect;
  victim.defect_one_in = world.random.pick({1, 1, 5, 50});
  return [&victim] {
    victim.defect = Defect::none;
    for (const Action& wake : std::exchange(victim.on_repaired, {})) wake();
  };
}

void flap(World& world, Machine& victim, Duration period, bool is_whole_node) {
  if (victim.defect != Defect::flaps) return;
  if (!is_whole_node) {
    worker_crash(world, victim);
  } else if (victim.up() && !victim.node()->held() && !victim.node()->has_ended()) {
    victim.kill();
    victim.boot();
  }
  world.timeline.after(world.random.between(period / 2, period),
                       [=, &world, &victim] { flap(world, victim, period, is_whole_node); });
}

Action flapping_machine(World& world, Machine& victim) {
  Action undo = give_defect(world, victim, Defect::flaps);
  const auto period = world.random.pick<Duration>({50ms, 500ms, 2s, 8s});
  flap(world, victim, period, period >= 2s && world.random.one_in(3));
  return undo;
}

Action crashing_machine(World& world, Machine& victim) {
  return give_defect(world, victim, Defect::crashes);
}
Action unreadable_input(World& world, Machine& victim) {
  return give_defect(world, victim, Defect::cannot_read);
}
Action hanging_machine(World& world, Machine& victim) {
  return give_defect(world, victim, Defect::hangs);
}

Action slow_processor(World& /*world*/, Machine& victim) {
  victim.slowness = 4;
  return [&victim] { victim.slowness = 1; };
}

// ---- Pauses and clocks

Action node_pause(World& /*world*/, Machine& victim) {
  if (!victim.up()) return nothing;
  victim.node()->hold();
  return [node = victim.node()] { node->release(); };
}

Action worker_pause(World& world, Machine& victim) {
  WorkerProcess* worker = any_worker(world, victim);
  return worker != nullptr ? worker->pause() : nothing;
}

Action worker_deadlock(World& world, Machine& victim) {
  if (WorkerProcess* worker = any_worker(world, victim)) worker->deadlock();
  return nothing;
}

Action clock_jump(World& world, Machine& victim) {
  victim.jump_clock(world.random.pick<Duration>({1s, 5s, 1h}));
  return nothing;
}

// ---- The network

Action partition_between(World& world, std::vector<bool> side, bool outward, bool inward) {
  return world.network.partition([=](const Process& from, const Machine& to, const Process*) {
    const bool leaves = side[from.machine.index];
    return leaves != side[to.index] && (leaves ? outward : inward);
  });
}

// The victim alone, or with some others.
std::vector<bool> side_of(World& world, const Machine& victim) {
  std::vector<bool> side(world.machines.size());
  if (world.random.one_in(2)) {
    for (auto&& member : side) member = world.random.one_in(2);
  }
  side[victim.index] = true;
  return side;
}

Action two_way_partition(World& world, Machine& victim) {
  return partition_between(world, side_of(world, victim), true, true);
}

// A one-way partition also blocks acknowledgements, so TCP stops the other way too in the end. A
// job must get past a single one without that help. Two of them can leave no machines that hear
// each other, and yet none that seems dead.
void block_both_ways_later(World& world, const std::vector<bool>& side,
                           const std::shared_ptr<Action>& heal) {
  world.timeline.after(20s, [&world, side, heal] {
    if (!*heal) return;
    if (world.network.count_partitions() == 1) return block_both_ways_later(world, side, heal);
    *heal = both(*heal, partition_between(world, side, true, true));
  });
}

Action one_way_partition(World& world, Machine& victim) {
  const bool outward = world.random.one_in(2);
  const std::vector<bool> side = side_of(world, victim);
  const auto heal = std::make_shared<Action>(partition_between(world, side, outward, !outward));
  block_both_ways_later(world, side, heal);
  return [heal] { std::exchange(*heal, nullptr)(); };
}

Action partition_from_all(World& world, Machine& victim) {
  const std::vector<bool> side = side_of(world, victim);
  Action undo = partition_between(world, side, true, true);
  for (Machine& machine : world.machines) {
    if (side[machine.index]) undo = both(undo, raise(machine.partition_from_ledger));
  }
  return undo;
}

// As behind a firewall, or with a wrong `--advertise`.
Action cannot_be_dialled(World& world, Machine& victim) {
  std::vector<bool> side(world.machines.size());
  side[victim.index] = true;
  return partition_between(world, side, false, true);
}

// Both still reach everyone else.
Action pair_partition(World& world, Machine& victim) {
  const std::set<const Machine*> pair{&victim, &any_machine(world)};
  return world.network.partition([=](const Process& from, const Machine& to, const Process*) {
    return &from.machine != &to && pair.contains(&from.machine) && pair.contains(&to);
  });
}

Action worker_partition(World& world, Machine& victim) {
  const std::set<const Process*> pair{any_worker(world, victim),
                                      any_worker(world, any_machine(world))};
  return world.network.partition([=](const Process& from, const Machine&, const Process* receiver) {
    return receiver != nullptr && pair.contains(&from) && pair.contains(receiver);
  });
}

Action connection_reset(World& world, Machine& victim) {
  const std::uint32_t one_in = world.random.pick({1, 3, 10});
  for (Connection& connection : world.network.connections()) {
    if (&connection.sender().machine != &victim) continue;
    if (!connection.busy() && !world.random.one_in(one_in)) continue;
    connection.reset(world.random.between(0s, world.random.pick<Duration>({1ms, 1ms, 2s})));
  }
  return nothing;
}

Action datagram_filter(World& /*world*/, Machine& victim) { return raise(victim.blocks_datagrams); }

Action slow_link(World& /*world*/, Machine& victim) { return raise(victim.slow_link); }

Action congestion(World& world, Machine& /*victim*/) { return raise(world.network.congested); }

// The queue at its link fills at once, or as senders speed up.
Action congested_link(World& world, Machine& victim) {
  const Duration longest = world.random.between(1s, 5s);
  const int steps = world.random.pick({1, 30});
  const auto congested = std::make_shared<bool>(true);
  for (int step = 1; step <= steps; ++step) {
    world.timeline.after(longest * (step - 1) / steps, [=, &victim] {
      if (*congested) victim.queue = longest * step / steps;
    });
  }
  return [congested, &victim] {
    *congested = false;
    victim.queue = {};
  };
}

// ---- The ledger, disks and the operator

Action ledger_partition(World& /*world*/, Machine& victim) {
  return raise(victim.partition_from_ledger);
}
Action ledger_down(World& world, Machine& /*victim*/) { return raise(world.ledger.down); }
Action ledger_flaky(World& world, Machine& /*victim*/) { return raise(world.ledger.flaky); }
Action ledger_slow(World& world, Machine& /*victim*/) { return raise(world.ledger.slow); }
Action ledger_read_only(World& /*world*/, Machine& victim) {
  return raise(victim.cannot_write_ledger);
}
Action hung_disk(World& /*world*/, Machine& victim) { return raise(victim.disk.hung); }
Action nearly_full_disk(World& /*world*/, Machine& victim) {
  return raise(victim.disk.nearly_full);
}
Action unreadable_disk(World& /*world*/, Machine& victim) { return raise(victim.disk.unreadable); }
Action full_disk(World& /*world*/, Machine& victim) { return raise(victim.disk.full); }
Action slow_disk(World& /*world*/, Machine& victim) { return raise(victim.disk.slow); }

Action disk_rot(World& world, Machine& victim) {
  victim.disk.damage(world.random.pick({2, 8}));
  return nothing;
}

Action wiped_store(World& /*world*/, Machine& victim) {
  victim.disk.wipe();
  return nothing;
}

Action start_spare(World& /*world*/, Machine& spare) {
  spare.boot();
  return [] {};
}

Action save_soon(World& /*world*/, Machine& victim) {
  if (victim.up()) victim.node()->save_soon();
  return nothing;
}

constexpr std::array fault_kinds{
    FaultKind{"fail-stop", 4, true, fail_stop},
    FaultKind{"fail-silent", 6, true, fail_silent},
    FaultKind{"empty-disk", 3, true, empty_disk},
    FaultKind{"corrupt-disk", 2, true, corrupt_disk},
    FaultKind{"burst", 0, true, burst},
    FaultKind{"old-disk", 2, false, old_disk},
    FaultKind{"blackout", 2, false, blackout},
    FaultKind{"turnover", 0, true, turnover},
    FaultKind{"stalled-turnover", 0, true, stalled_turnover},
    FaultKind{"worker-crash", 3, false, worker_crash},
    FaultKind{"flapping-machine", 0, true, flapping_machine},
    FaultKind{"crashing-machine", 0, true, crashing_machine},
    FaultKind{"unreadable-input", 0, true, unreadable_input},
    FaultKind{"hanging-machine", 0, true, hanging_machine},
    FaultKind{"slow-processor", 0, true, slow_processor},
    FaultKind{"machine-pause", 3, true, machine_pause},
    FaultKind{"node-pause", 1, true, node_pause},
    FaultKind{"worker-pause", 2, true, worker_pause},
    FaultKind{"worker-deadlock", 0, false, worker_deadlock},
    FaultKind{"clock-jump", 1, false, clock_jump},
    FaultKind{"two-way-partition", 2, true, two_way_partition},
    FaultKind{"one-way-partition", 2, true, one_way_partition},
    FaultKind{"partition-from-all", 2, true, partition_from_all},
    FaultKind{"pair-partition", 1, true, pair_partition},
    FaultKind{"worker-partition", 2, true, worker_partition},
    FaultKind{"connection-reset", 3, false, connection_reset},
    FaultKind{"datagram-filter", 0, true, datagram_filter},
    FaultKind{"congestion", 2, false, congestion},
    FaultKind{"slow-link", 0, true, slow_link},
    FaultKind{"congested-link", 0, false, congested_link},
    FaultKind{"ledger-partition", 1, true, ledger_partition},
    FaultKind{"ledger-down", 1, false, ledger_down},
    FaultKind{"ledger-flaky", 3, false, ledger_flaky},
    FaultKind{"lasting-down", 0, true, lasting_down},
    FaultKind{"lasting-flaky", 0, true, lasting_flaky},
    FaultKind{"lasting-hung", 0, true, lasting_hung},
    FaultKind{"lasting-out-of-reach", 0, true, lasting_out_of_reach},
    FaultKind{"lasting-unmounted", 0, true, lasting_unmounted},
    FaultKind{"lasting-unmounted-on-many", 0, true, lasting_unmounted_on_many},
    FaultKind{"lasting-rot", 0, false, lasting_rot},
    FaultKind{"full-disk", 2, true, full_disk},
    FaultKind{"slow-disk", 1, true, slow_disk},
    FaultKind{"disk-rot", 1, false, disk_rot},
    FaultKind{"hung-disk", 0, true, hung_disk},
    FaultKind{"nearly-full-disk", 0, true, nearly_full_disk},
    FaultKind{"unreadable-disk", 0, true, unreadable_disk},
    FaultKind{"ledger-slow", 0, true, ledger_slow},
    FaultKind{"ledger-read-only", 0, true, ledger_read_only},
    FaultKind{"inbound-partition", 0, true, cannot_be_dialled},
    FaultKind{"wiped-store", 0, false, wiped_store},
    FaultKind{"notice", 0, true, give_notice},
    FaultKind{"notice-to-all", 0, true, give_notice_to_all},
    FaultKind{"notice-to-one", 0, true, give_notice_to_one},
    FaultKind{"spare-starts", 0, false, start_spare},
    FaultKind{"save-soon", 1, false, save_soon},
};

}  // namespace

std::span<const FaultKind> all_fault_kinds() { return fault_kinds; }

}  // namespace bw::sim
