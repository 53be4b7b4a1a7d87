#include "lasting_faults.hpp"

namespace bw::sim {
namespace {

Action while_raised(int& count) {
  ++count;
  return [&count] { --count; };
}

void boot_if_down(Machine& machine) {
  if (!machine.up()) machine.boot();
}

// Machines that have never run come first. Without any, old names come back.
void boot_new_fleet(World& world) {
  std::vector<Machine*> fleet;
  for (const bool wants_new_names : {true, false}) {
    for (Machine& machine : world.machines) {
      if (!machine.up() && machine.nodes().empty() == wants_new_names) fleet.push_back(&machine);
    }
    if (!fleet.empty()) break;
  }
  if (fleet.empty()) return;
  world.random.shuffle(fleet);
  if (world.random.one_in(3)) fleet.resize(1 + world.random.below(fleet.size()));
  fleet.front()->boot();
  const auto spread = world.random.pick<Duration>({1ms, 1s, 4s});
  for (Machine* machine : fleet)
    world.timeline.after(world.random.between(0s, spread), [machine] { boot_if_down(*machine); });
}

Fault draw_turnover(Random& random, const Scenario& scenario) {
  Fault fault{.kind = random.one_in(3) ? "stalled-turnover" : "turnover"};
  fault.wait = random.between(0s, scenario.job_time);
  if (!random.one_in(4)) {
    fault.trigger = random.pick<const char*>({"lasting-copy", "lasting-copy", "lasting-copy",
                                              "lasting:write", "lasting:list", "retrieval"});
    fault.skip = random.pick({0, 0, 1, 2, 4});
    fault.wait += 20s;
  }
  if (random.one_in(2)) fault.lasts = random.between(0s, 25s);
  return fault;
}

Fault draw_fault_of_place(Random& random, const Scenario& scenario) {
  Fault fault{
      .kind = random.pick<const char*>({"lasting-down", "lasting-flaky", "lasting-flaky",
                                        "lasting-hung", "lasting-out-of-reach", "lasting-rot"})};
  fault.wait = random.between(0s, scenario.job_time / 2);
  if (random.one_in(2)) {
    fault.trigger = random.pick<const char*>({"lasting-copy", "lasting:write", "retrieval"});
    fault.wait += 3s;
  }
  if (fault.kind == "lasting-rot" || !random.one_in(4)) fault.lasts = random.between(0s, 20s);
  return fault;
}

// The first of these may strike before any folder has been made.
void add_missing_mounts(Random& random, Scenario& scenario) {
  FaultPlan& faults = scenario.faults;
  for (int count = random.pick({0, 1, 1, 2, 3}); count > 0; --count) {
    Fault fault{.kind = random.one_in(2) ? "lasting-unmounted" : "lasting-unmounted-on-many"};
    fault.aim = random.one_in(2) ? Aim::coordinator : Aim::anyone;
    if (!random.one_in(3)) fault.wait = random.between(0s, scenario.job_time / 2);
    if (random.one_in(3)) {
      fault.trigger = random.pick<const char*>({"lasting-copy", "lasting:write", "retrieval"});
      fault.wait += 3s;
    }
    if (!random.one_in(3)) fault.lasts = random.between(0s, 40s);
    faults.insert(faults.begin() + static_cast<int>(random.below(faults.size() + 1)), fault);
  }
}

}  // namespace

Action turnover(World& world, Machine& /*victim*/) {
  for (Machine& machine : world.machines) {
    if (!machine.up()) continue;
    machine.lose_power();
    if (world.hardware.store_sight == StoreSight::none) machine.disk.replace({});
  }
  boot_new_fleet(world);
  return [&world] { std::ranges::for_each(world.machines, boot_if_down); };
}

Action stalled_turnover(World& world, Machine& /*victim*/) {
  std::vector<Action> wakes;
  for (Machine& machine : world.machines) wakes.push_back(machine.pause());
  boot_new_fleet(world);
  return [&world, wakes] {
    for (const Action& wake : wakes) wake();
    std::ranges::for_each(world.machines, boot_if_down);
  };
}

Action lasting_down(World& world, Machine& /*victim*/) { return while_raised(world.lasting.down); }
Action lasting_flaky(World& world, Machine& /*victim*/) {
  return while_raised(world.lasting.flaky);
}
Action lasting_hung(World& world, Machine& /*victim*/) { return while_raised(world.lasting.hung); }
Action lasting_out_of_reach(World& /*world*/, Machine& victim) {
  return while_raised(victim.cannot_reach_lasting_place);
}

Action lasting_unmounted(World& /*world*/, Machine& victim) {
  return while_raised(victim.lacks_mount);
}

Action lasting_unmounted_on_many(World& world, Machine& victim) {
  std::vector<Action> mounts;
  const std::uint32_t one_in = world.random.pick({1, 2, 2});
  for (Machine& machine : world.machines) {
    if (&machine == &victim || world.random.one_in(one_in))
      mounts.push_back(while_raised(machine.lacks_mount));
  }
  return [mounts] {
    for (const Action& mount : mounts) mount();
  };
}

Action lasting_rot(World& world, Machine& /*victim*/) {
  world.lasting.damage();
  return [] {};
}

Scenario with_lasting_copy(Scenario scenario) {
  Random random(mix(scenario.seed, first_seed_with_a_lasting_copy));
  Hardware& hardware = scenario.hardware;
  Settings& settings = scenario.settings;
  if (random.one_in(3))
    hardware.store_sight = random.pick({StoreSight::all, StoreSight::odd_machines});
  settings.has_lasting_place = hardware.store_sight == StoreSight::none || random.one_in(3);
  settings.lasting_object_bytes = random.pick({1, 100, 1000, 16 << 20});
  hardware.spares = random.between(1, 4);
  hardware.workers_by_machine.resize(hardware.workers_by_machine.size() + hardware.spares, 1);
  if (!scenario.job.stays_hot) scenario.job_time = random.pick<Duration>({3s, 10s});
  if (settings.commit_every == 0 && !random.one_in(4)) settings.commit_every = random.between(1, 8);

  FaultPlan& faults = scenario.faults;
  if (random.one_in(2)) faults.clear();
  if (!random.one_in(3)) settings.on_loss = OnLoss::redo;
  if (random.one_in(5)) add_bursts(random, scenario);
  for (int count = random.pick({0, 1, 1, 2, 2, 3, 4}); count > 0; --count) {
    const Fault fault = (random.one_in(3) ? draw_fault_of_place : draw_turnover)(random, scenario);
    faults.insert(faults.begin() + static_cast<int>(random.below(faults.size() + 1)), fault);
  }
  // In these seeds a new fleet meets an outage that may outlast its patience.
  const auto is_turnover = [](const Fault& one) { return one.kind.ends_with("turnover"); };
  const auto first = std::ranges::find_if(faults, is_turnover);
  if (scenario.seed % 1'000'000 >= 900'000 && first != faults.end()) {
    faults.insert(first + 1, {.kind = random.pick<const char*>({"lasting-down", "lasting-hung"}),
                              .lasts = random.between(20s, 60s)});
  }
  // In these seeds the place is a file system, which a machine may not have mounted.
  hardware.has_lasting_folders = scenario.seed % 1'000'000 / 100'000 == 8;
  if (hardware.has_lasting_folders) add_missing_mounts(random, scenario);
  return scenario;
}

}  // namespace bw::sim
