#include "notices.hpp"

namespace bw::sim {
namespace {

// Does what the machine's launcher would. One that has seen the job end stays to publish.
void see_off(World& world, NodeProcess& node, Time deadline,
             const std::shared_ptr<bool>& is_replaced) {
  if (!node.alive() || node.has_ended()) return;
  const Record& record = node.record();
  const bool has_left = record.view && record.view->has_left(node.info.instance);
  const bool may_stop = record.may_stop.contains(node.info.instance);
  if (!has_left && !may_stop && world.now() < deadline) {
    return world.timeline.after(
        Timeouts::tick, [=, &world, &node] { see_off(world, node, deadline, is_replaced); });
  }
  world.event(has_left ? "gone:left" : may_stop ? "gone:stopped" : "gone:too-soon", &node.machine);
  node.machine.kill();
  if (has_left) {
    node.machine.lose_power();
    node.machine.disk.replace({});
  }
  if (*is_replaced) node.machine.boot();
}

Action take_away(World& world, std::vector<Machine*> machines) {
  std::erase_if(machines, [](const Machine* machine) { return !machine->up(); });
  const auto is_replaced = std::make_shared<bool>(false);
  const auto spread = world.random.pick<Duration>({0s, 30ms, 500ms, 3s});
  for (Machine* machine : machines) {
    world.timeline.after(world.random.between(0s, spread), [=, &world] {
      if (!machine->up()) return;
      machine->node()->on_notice();
      see_off(world, *machine->node(), world.now() + world.settings.timeouts.grace_for_node(),
              is_replaced);
    });
  }
  return [=] {
    *is_replaced = true;
    for (Machine* machine : machines) {
      if (!machine->up()) machine->boot();
    }
  };
}

}  // namespace

Action give_notice(World& world, Machine& victim) {
  const std::uint32_t percent = world.random.pick({0, 30, 70});
  std::vector<Machine*> machines;
  for (Machine& machine : world.machines) {
    if (&machine == &victim || world.random.below(100) < percent) machines.push_back(&machine);
  }
  return take_away(world, machines);
}

Action give_notice_to_all(World& world, Machine& /*victim*/) {
  std::vector<Machine*> machines;
  for (Machine& machine : world.machines) machines.push_back(&machine);
  return take_away(world, machines);
}

Action give_notice_to_one(World& world, Machine& victim) { return take_away(world, {&victim}); }

// In half of the runs the notices are the only faults, and then the checkers allow them no cost.
Scenario draw_with_notices(std::uint64_t seed) {
  Random random(mix(seed, first_seed_with_notices));
  std::uint64_t base = seed - first_seed_with_notices;
  base += random.pick<std::uint64_t>(
      {0, first_seed_with_windows, first_seed_with_output, first_seed_with_output});
  base += random.pick<std::uint64_t>(
      {0, 0, first_seed_with_stripes, (first_seed_with_stripes + first_seed_with_sliding) / 2,
       first_seed_with_sliding, first_seed_with_sliding, first_seed_with_launches,
       first_seed_with_a_lasting_copy, 2 * first_seed_with_a_lasting_copy, first_seed_with_bursts});
  Scenario scenario = draw_scenario(base);
  scenario.job_time = random.pick<Duration>({scenario.job_time, 4s, 6s});
  FaultPlan& faults = scenario.faults;
  const bool is_alone = random.one_in(2);
  if (is_alone) faults.clear();
  if (!is_alone && random.one_in(4))
    faults.insert(faults.begin(),
                  {.kind = "slow-link", .aim = random.pick({Aim::anyone, Aim::coordinator})});
  for (int bursts = random.pick({1, 1, 2, 3}); bursts > 0; --bursts) {
    Fault notice{.kind = random.one_in(6) ? "notice-to-all" : "notice"};
    notice.wait = random.between(0s, scenario.job_time / 2);
    notice.aim = random.pick({Aim::anyone, Aim::coordinator, Aim::holder});
    if (!is_alone || random.one_in(2)) notice.lasts = Timeouts::default_grace + 3s;
    const auto place = static_cast<std::ptrdiff_t>(random.below(faults.size() + 1));
    const auto at = faults.insert(faults.begin() + place, notice);
    if (is_alone || random.one_in(2)) continue;
    // The notice is cut short.
    Fault death{.kind = random.pick<const char*>({"empty-disk", "fail-stop"}),
                .wait = 3s,
                .trigger = "notice",
                .aim = Aim::actor};
    death.delay = random.between(0s, random.pick<Duration>({30ms, 300ms, 1500ms}));
    faults.insert(at + 1, death);
  }
  return scenario;
}

}  // namespace bw::sim
