#include "run.hpp"

#include "protocol/plan_checks.hpp"

namespace bw::sim {

Run::Run(Scenario scenario, bool tracing)
    : scenario_(std::move(scenario)),
      world_(scenario_.seed, scenario_.hardware, scenario_.settings, tracing),
      faults_(world_, scenario_.faults),
      operator_(world_, faults_),
      mischief_(world_, scenario_.job.flaw),
      job_(scenario_.declare(scenario_.job, mischief_)),
      truth_(scenario_, world_, faults_, operator_, job_),
      checkers_(make_checkers(truth_)) {
  check_plan(job_.plan, scenario_.settings);
  watch(job_.plan, world_, truth_.cost_of_callback());
  world_.plan = &job_.plan;
  for (const auto& checker : checkers_) world_.add_observer(*checker);
}

RunResult Run::finish() {
  world_.trace("{}", describe(scenario_));
  for (Machine& machine : world_.machines) {
    if (machine.index + world_.hardware.spares >= world_.machines.size()) break;
    const auto late = scenario_.late.find(machine.index);
    const Duration delay =
        late != scenario_.late.end() ? late->second : world_.random.between(0ms, 20ms);
    world_.timeline.after(delay, [this, &machine] { launch(machine, world_.now()); });
  }
  faults_.start();
  each_second();
  while (!over()) world_.timeline.run_next();
  return {world_.violation(), world_.events(), world_.timeline.digest(), world_.now()};
}

// The launcher waits a while for its peer before it starts the node.
void Run::launch(Machine& machine, Time began_at) {
  if (machine.peer() != nullptr && !machine.would_be_greeted() &&
      world_.now() - began_at < Timeouts().first_contact() / 2) {
    world_.timeline.after(Timeouts::accept_retry,
                          [=, this, &machine] { launch(machine, began_at); });
  } else if (machine.powered() && !machine.up()) {
    machine.boot();
  }
}

void Run::each_second() {
  world_.timeline.after(1s, [this] {
    world_.tell(&Observer::on_second);
    each_second();
  });
}

// Every node that is up has to learn of the outcome, and at least one. The result's holders have to
// get every piece that a stripe still has.
bool Run::over() {
  if (world_.violation()) return true;
  const Record* record = world_.ledger.record();
  if (record == nullptr || !record->outcome) return false;
  const auto waits = [](Machine& machine) {
    return machine.up() && (!machine.node()->has_ended() || machine.node()->is_writing());
  };
  return std::ranges::any_of(world_.machines, &Machine::up) &&
         std::ranges::none_of(world_.machines, waits);
}

}  // namespace bw::sim
