#include "pace.hpp"

namespace bw::sim {
namespace {

void add_work(Job<Tile>& job) {
  job.each([](Tile& tile) { ++tile.loud; });
}

void add_exchange(Job<Tile>& job) {
  job.exchange<std::uint64_t>(
      Links::adjacent(job.decomposition(), Neighbors::faces),
      [](Tile& tile, Outbox<std::uint64_t>& outbox) {
        for (const BlockId to : outbox.links()) outbox.send(to, tile.loud);
      },
      [](Tile& tile, Inbox<std::uint64_t>& inbox) {
        for (const auto& [from, word] : inbox) tile.loud = mix(tile.loud, word);
      });
}

void add_merge(Job<Tile>& job) {
  const auto sum =
      job.merge([](const Tile& tile) { return tile.loud; }, std::plus<std::uint64_t>());
  job.each([sum](Tile& tile, const Block& block) { tile.loud = mix(tile.loud, block.get(sum)); });
}

Declare closed_job(const std::function<void(Job<Tile>&)>& add_steps) {
  return [=](const JobShape& shape, Mischief& /*mischief*/) {
    Job<Tile> job(RunOptions{}, shape.grid);
    job.self_contained();
    job.load([](const Block& block) { return Tile{.loud = block.id().value}; }, Rereadable{});
    add_steps(job);
    return DeclaredJob{detail::plan_of(job)};
  };
}

std::size_t count_started(const Scenario& scenario) {
  return scenario.hardware.workers_by_machine.size() - scenario.hardware.spares;
}

void add_late_machines(Random& random, Scenario& scenario) {
  const std::size_t machines = count_started(scenario);
  const Duration first = scenario.settings.timeouts.wait_for_members() +
                         random.between(0s, random.pick<Duration>({2s, scenario.job_time}));
  const auto spread = random.pick<Duration>({100ms, 3s});
  for (std::size_t machine = 1 + random.below(machines - 1); machine < machines; ++machine)
    scenario.late[machine] = first + random.between(0s, spread);
}

// The oldest machine is replaced again and again.
void add_churn(Random& random, Scenario& scenario) {
  const Duration gap = scenario.job_time / random.pick({3, 6, 12});
  const std::size_t deaths = random.between(2, 12);
  for (std::size_t machine = 0; machine < deaths; ++machine)
    add_replacement(scenario, gap, machine, 1, 300ms);
}

// Any plan and any faults, in a job that is long enough, and begins on few enough machines, for
// blocks to be placed anew by a rollback. Its time is not checked.
Scenario any_job_with_late_machines(Random& random) {
  const auto family =
      random.pick<std::uint64_t>({0, first_seed_with_windows, first_seed_with_output});
  Scenario scenario = draw_scenario(family + random.below(first_seed_with_windows));
  scenario.job_time = 15s;
  const Duration start = scenario.settings.timeouts.wait_for_members();
  for (std::size_t machine = 1 + random.below(2); machine < scenario.settings.machines; ++machine)
    scenario.late[machine] = start + random.between(200ms, 4s);
  if (!scenario.faults.empty()) scenario.faults.front().wait += start;
  return scenario;
}

}  // namespace

Declare loop_job(std::int64_t iterations, std::int64_t merge_every) {
  return closed_job([=](Job<Tile>& job) {
    job.repeat(iterations, [&] {
      add_work(job);
      add_exchange(job);
      if (merge_every > 0) job.every(merge_every, [&] { add_merge(job); });
    });
  });
}

Declare long_step_job(int exchanges) {
  return closed_job([=](Job<Tile>& job) {
    for (int count = 0; count < exchanges; ++count) add_exchange(job);
    for (int count = 0; count < 20; ++count) add_work(job);
    add_merge(job);
  });
}

Scenario paced_scenario(Declare declare, std::uint32_t machines, std::int64_t blocks,
                        Duration job_time) {
  Scenario scenario{.seed = 1,
                    .job = {.grid = {.blocks = blocks}},
                    .declare = std::move(declare),
                    .job_time = job_time,
                    .is_timed = true};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.settings.machines = machines;
  scenario.settings.on_loss = OnLoss::redo;
  return scenario;
}

void add_replacement(Scenario& scenario, Duration wait, std::size_t first, std::size_t count,
                     Duration delay) {
  for (std::size_t machine = first; machine < first + count; ++machine)
    scenario.faults.push_back(
        {.kind = "empty-disk", .wait = std::exchange(wait, {}), .machine = machine});
  std::vector<std::uint16_t>& machines = scenario.hardware.workers_by_machine;
  for (std::size_t added = 0; added < count; ++added) {
    scenario.faults.push_back({.kind = "spare-starts",
                               .wait = std::exchange(delay, {}),
                               .machine = machines.size(),
                               .lasts = 0s});
    machines.push_back(machines.front());
    ++scenario.hardware.spares;
  }
}

void add_outage(Scenario& scenario, Duration wait, const std::string& kind, Duration length) {
  for (std::size_t machine = 0; machine < count_started(scenario); ++machine) {
    scenario.faults.push_back(
        {.kind = kind, .wait = std::exchange(wait, {}), .machine = machine, .lasts = length});
  }
}

Scenario draw_paced_scenario(std::uint64_t seed) {
  Random random(mix(seed, first_seed_with_pace));
  if (seed % 6 == 5) return any_job_with_late_machines(random);
  const std::uint32_t machines = random.pick({3, 4, 6, 8, 12, 16});
  const std::uint16_t workers = random.pick({1, 1, 2});
  const std::int64_t blocks = std::int64_t{machines} * workers * random.pick({4, 8, 16});
  const std::int64_t iterations = random.pick({8, 20, 50});
  const std::int64_t merge_every = random.pick({0, 1, 10});
  const int exchanges = random.pick({0, 0, 1});
  Declare declare = random.one_in(3) ? long_step_job(exchanges) : loop_job(iterations, merge_every);
  const auto job_time = random.pick<Duration>({20s, 40s, 80s});
  Scenario scenario = paced_scenario(std::move(declare), machines, blocks, job_time);
  scenario.seed = seed;
  scenario.hardware.workers_by_machine.assign(machines, workers);
  // The states are tiny, so the lower price stands for states that take a second to save.
  if (random.one_in(2)) scenario.settings.save_bytes_per_second = 1e4;

  const Duration wait = 1s + random.between(0s, job_time / 2);
  const Duration length = random.between(1s, 10s);
  const std::size_t count = random.between(1U, machines);
  const std::size_t first = random.below(machines - count + 1);
  switch (seed % 5) {
    case 0:
      add_late_machines(random, scenario);
      break;
    case 1:
      add_replacement(scenario, wait, first, count, length);
      break;
    case 2:
      add_churn(random, scenario);
      break;
    case 3:
      add_outage(scenario, wait, "inbound-partition", length);
      break;
    default:
      add_outage(scenario, wait, "full-disk", length);
  }
  return scenario;
}

}  // namespace bw::sim
