#include "scenario.hpp"

#include <fmt/ranges.h>

#include "lasting_faults.hpp"
#include "notices.hpp"

namespace bw::sim {
namespace {

Hardware draw_hardware(Random& random) {
  Hardware hardware;
  // Two draws never share a call: compilers evaluate arguments in different orders.
  const std::uint16_t workers = random.between(1, 3);
  hardware.workers_by_machine.assign(random.pick({1, 2, 2, 3, 3, 3, 4, 4, 5, 7}), workers);
  // Only many machines bring several shards each, deep trees, and decisions made once a tick.
  if (random.one_in(100)) hardware.workers_by_machine.assign(random.between(10, 40), 1);
  if (random.one_in(3)) {
    for (std::uint16_t& count : hardware.workers_by_machine) count = random.between(1, 4);
  }
  hardware.latency = random.pick<Duration>({100us, 2ms, 20ms});
  hardware.disk_latency = random.pick<Duration>({100us, 2ms, 20ms});
  hardware.ledger_latency = random.pick<Duration>({200us, 5ms, 50ms});
  hardware.serialize = random.one_in(4);
  hardware.fixed_ports = random.one_in(2);
  return hardware;
}

JobShape draw_job(Random& random, std::uint32_t machines) {
  JobShape job{.seed = random.next()};
  const std::int64_t rows = random.between(1, std::max(4U, machines / 2));
  const std::int64_t columns = random.between(1, 5);
  job.grid = {.cells = {rows, columns * 2},
              .blocks = {rows, columns},
              .ghost = 1,
              .periodic = {random.one_in(3), random.one_in(3)}};
  job.rereadable = !random.one_in(3);
  job.culprit =
      BlockId(random.one_in(2) ? 0 : random.below(rows * columns));  // 0 is often the root
  job.stays_hot = random.one_in(12);
  job.lingers = random.one_in(12);
  if (random.one_in(5)) job.flaw = Flaw::rolls_dice;
  if (random.one_in(25))
    job.flaw = random.pick({Flaw::throws, Flaw::crashes_always, Flaw::crashes_twice});
  return job;
}

// The rows of blocks become one window's, and the last window may be short.
void add_windows(Random& random, Grid& grid) {
  const std::int64_t rows = grid.blocks[0];
  grid.blocks[0] = rows * random.between(1, 6);
  if (grid.blocks[0] > rows) grid.blocks[0] -= random.below(rows);
  grid.cells[0] = grid.blocks[0] + random.below(4);
  grid.ghost = {0, 1};
  grid.periodic[0] = false;
  grid.windows = {.axis = 0, .blocks = rows};
  if (random.one_in(3)) grid.windows->max_block_cells = 1;
}

Settings draw_settings(Random& random, const Scenario& scenario) {
  Settings settings{.fingerprint = {1, 1}};
  settings.machines = scenario.hardware.workers_by_machine.size();
  if (random.one_in(2))
    settings.schedule = draw_schedule(random, scenario.job.grid.blocks.product());
  settings.commit_every = random.pick({0, 0, 1, 2, 3, 5, 8});
  settings.recovery = random.one_in(4) ? Recovery::rollback : Recovery::replay;
  if (random.one_in(8)) settings.log_budget_bytes = random.pick({0, 200, 2000});
  // The states are tiny, so only an absurd price keeps `auto` from committing.
  settings.save_bytes_per_second = random.pick({40e6, 1e4, 1.0});
  settings.relay_width = random.pick({1, 2, 16, 16});
  settings.chunk_bytes = scenario.seed % 3 == 0 ? 24 : broadcast_chunk_bytes;
  if (scenario.seed % 4 == 1) settings.restore_window_bytes = scenario.seed % 8 == 1 ? 1 : 200;
  if (scenario.seed % 5 == 2) settings.output_window_bytes = scenario.seed % 10 == 2 ? 1 : 100'000;
  return settings;
}

// A list is gathered in the last moments of a job, which few faults would meet by chance.
void aim_at_the_gathering(Random& random, FaultPlan& faults) {
  const std::size_t count = std::min<std::size_t>(faults.size(), random.pick({0, 1, 1, 2}));
  for (Fault& fault : std::span(faults).last(count)) {
    fault.trigger = random.pick<const char*>({"call:gather", "result-made"});
    fault.skip = *fault.trigger == "result-made" ? 0 : random.pick({0, 1, 2, 4});
    fault.round.reset();
    fault.delay = random.between(0s, random.pick<Duration>({1ms, 30ms, 300ms}));
    fault.wait += 10s;
  }
}

// Makes one machine bad, and mostly for good, so that the job has to end in spite of it. In half of
// the runs this is the only fault, and then the checkers allow no other machine to be evicted.
void add_bad_machine(Random& random, Scenario& scenario) {
  Fault fault{.kind = random.pick<const char*>(
                  {"flapping-machine", "crashing-machine", "unreadable-input", "hanging-machine"})};
  if (random.one_in(2)) fault.wait = random.between(0s, scenario.job_time / 2);
  fault.aim = random.pick({Aim::anyone, Aim::coordinator});
  if (random.one_in(4)) fault.lasts = random.between(0s, 20s);
  if (random.one_in(2)) scenario.faults.clear();
  scenario.faults.insert(scenario.faults.begin(), fault);
}

// Adds a fault after which its victim still seems to work. In half of the runs it is the only one.
void add_partial_fault(Random& random, Scenario& scenario) {
  Fault fault{
      .kind = random.pick<const char*>({"hung-disk", "nearly-full-disk", "unreadable-disk",
                                        "ledger-slow", "ledger-read-only", "inbound-partition"})};
  if (random.one_in(2)) fault.wait = random.between(0s, scenario.job_time / 2);
  fault.aim = random.pick({Aim::anyone, Aim::coordinator});
  fault.lasts = random.between(0s, random.pick<Duration>({3s, 60s}));
  if (random.one_in(2)) scenario.faults.clear();
  scenario.faults.insert(scenario.faults.begin(), fault);
}

// Moves the faults to when a piece of output is on its way, or to just before the job ends.
void aim_at_the_output(Random& random, FaultPlan& faults) {
  for (Fault& fault : faults) {
    fault.trigger = random.pick<const char*>({"output:grew", "output:grew", "result-made"});
    fault.skip = *fault.trigger == "result-made" ? 0 : random.pick({0, 1, 2, 4});
    fault.round.reset();
    fault.delay = random.between(0s, random.pick<Duration>({1ms, 30ms, 300ms}));
    fault.wait += 10s;
  }
}

// Makes a worker deadlock. In half of the runs that happens as the job starts, perhaps before the
// worker has heard anything.
void add_deadlock(Random& random, Scenario& scenario) {
  const bool at_start = random.one_in(2);
  const Fault fault{.kind = "worker-deadlock",
                    .wait = random.between(0s, at_start ? 40ms : scenario.job_time / 2),
                    .aim = random.pick({Aim::anyone, Aim::coordinator}),
                    .lasts = 0s};
  scenario.faults.insert(at_start ? scenario.faults.begin() : scenario.faults.end(), fault);
}

void add_spilling(Random& random, Scenario& scenario) {
  scenario.hardware.memory_short_one_in = random.pick({1, 2, 5, 20});
  scenario.settings.min_spill_bytes = 0;
  if (!random.one_in(4)) return;
  Fault fault{.kind = "full-disk", .wait = random.between(0s, scenario.job_time / 2)};
  if (random.one_in(2)) fault.lasts = random.between(0s, 20s);
  scenario.faults.insert(scenario.faults.begin(), fault);
}

Timeouts draw_timeouts(Random& random) {
  Timeouts timeouts;
  timeouts.failure = random.pick<Duration>({Timeouts::min_failure, 500ms, 1s, 3s, 10s, 40s});
  timeouts.disk = random.pick<Duration>({5s, 30s, 2min});
  return timeouts;
}

// A piece has 8 to 28 bytes. Some faults wait until a stripe is read, or named in the ledger.
Scenario with_stripes(Scenario scenario) {
  Random random(mix(scenario.seed, first_seed_with_stripes));
  scenario.settings.min_machines_for_stripes = 2;
  scenario.settings.whole_output_bytes = random.pick({0, 0, 0, 50, 400, 1 << 20});
  if (!scenario.faults.empty() && random.one_in(4)) {
    Fault& last = scenario.faults.back();
    last.trigger = random.pick<const char*>({"writer:took", "check:stripes"});
    last.round.reset();
    last.aim = Aim::anyone;
  }
  return scenario;
}

Scenario with_bursts(std::uint64_t seed) {
  Random random(mix(seed, first_seed_with_bursts));
  constexpr std::uint64_t with_stripes_and_sliding =
      (first_seed_with_stripes + first_seed_with_sliding) / 2;
  Scenario scenario = draw_scenario(
      seed + random.pick<std::uint64_t>({0, first_seed_with_stripes, with_stripes_and_sliding,
                                         first_seed_with_sliding, first_seed_with_launches}));
  add_bursts(random, scenario);
  return scenario;
}

void make_it_slide(Scenario& scenario) {
  Random random(mix(scenario.seed, 1));
  scenario.declare = random_sliding_job;
  JobShape& job = scenario.job;
  job.rereadable = true;
  job.gathers = job.stays_hot = false;
  const std::int64_t rows = job.grid.windows ? job.grid.windows->blocks : job.grid.blocks[0];
  const std::int64_t windows = random.between(1, random.pick({3, 12, 40, 40, 120}));
  job.grid.cells[0] = job.grid.blocks[0] = rows * windows;
  job.grid.ghost = {0, 1};
  job.grid.periodic[0] = false;
  job.grid.windows = {.axis = 0, .blocks = rows};
  if (Schedule& schedule = scenario.settings.schedule; !schedule.empty())
    schedule = draw_schedule(random, rows * job.grid.blocks[1]);

  job.slide_hints.windows_at_once = random.pick({0, 0, 0, 1, 2});
  job.slide_hints.machines_per_window = random.pick({1, 1, 1, 1, 1, 1, 2, 3});
  for (std::int64_t cut = random.one_in(4) ? 0 : windows; cut < windows;
       cut += random.between(1, 9))
    job.slide_hints.cuts.push_back(cut);
  if (random.one_in(4)) scenario.settings.max_waiting_bytes = random.pick({0, 1000, 10'000});
  for (Fault& fault : scenario.faults) {
    if (fault.trigger == "call:restore" || fault.trigger == "call:gather")
      fault.trigger = "checkpoint";
    if (fault.trigger == "move") fault.trigger = "duplicate";
  }
}

}  // namespace

// The machines of a burst stay away, or come back before or after the job has given up on them.
void add_bursts(Random& random, Scenario& scenario) {
  scenario.settings.on_loss = OnLoss::redo;
  scenario.job_time = std::max(scenario.job_time, random.pick<Duration>({2s, 6s, 15s}));
  FaultPlan& faults = scenario.faults;
  auto next = faults.begin() + static_cast<std::ptrdiff_t>(random.below(faults.size() + 1));
  for (int count = random.pick({1, 1, 1, 2, 3}), made = 0; made < count; ++made) {
    Fault burst{.kind = "burst", .wait = made == 0 ? scenario.job_time : 60s};
    burst.trigger = made > 0 && random.one_in(3) ? "re" : "commit";
    burst.skip = random.pick({0, 1, 2, 5});
    burst.delay = random.between(0s, random.pick<Duration>({1ms, 300ms}));
    if (!random.one_in(3)) burst.lasts = random.between(random.pick<Duration>({0s, 20s, 20s}), 30s);
    next = faults.insert(next, burst) + 1;
  }
  // The fault that follows meets the pause, the going back, or the return to the old commit.
  if (next == faults.end()) return;
  next->trigger = random.pick<const char*>({"pause", "redo", "reinstate"});
  next->skip = 0;
  next->round.reset();
  next->wait += 30s;
}

Scenario draw_scenario(std::uint64_t seed) {
  if (seed >= first_seed_with_bursts && seed < first_seed_with_bursts + seeds_with_bursts)
    return with_bursts(seed - first_seed_with_bursts);
  if (seed >= first_seed_with_launches) {
    Scenario scenario = draw_scenario(seed - first_seed_with_launches);
    scenario.hardware.draws_tickets = true;
    return scenario;
  }
  if (seed >= first_seed_with_sliding) {
    constexpr std::uint64_t count = (first_seed_with_launches - first_seed_with_sliding) / 2;
    Scenario scenario = draw_scenario(seed % count);
    scenario.hardware.draws_tickets = seed >= first_seed_with_sliding + count;
    make_it_slide(scenario);
    return scenario;
  }
  if (seed >= first_seed_with_stripes) {
    constexpr std::uint64_t count = (first_seed_with_sliding - first_seed_with_stripes) / 2;
    const bool slides = seed >= first_seed_with_stripes + count;
    return with_stripes(draw_scenario(seed % count + (slides ? first_seed_with_sliding : 0)));
  }
  if (constexpr std::uint64_t count = first_seed_with_a_lasting_copy;
      seed >= count && seed < 4 * count) {
    const std::array firsts{std::uint64_t{0}, first_seed_with_sliding,
                            first_seed_with_stripes + seed % 2 * count};
    Scenario scenario =
        with_lasting_copy(draw_scenario(seed % count + firsts.at(seed / count - 1)));
    scenario.hardware.draws_tickets = seed % 16 == 5;
    return scenario;
  }
  if (seed / 1'000'000'000 == first_seed_with_notices / 1'000'000'000)
    return draw_with_notices(seed);
  Random random(mix(seed, 0));
  Scenario scenario{.seed = seed, .hardware = draw_hardware(random)};
  scenario.job = draw_job(random, scenario.hardware.workers_by_machine.size());
  if (seed >= first_seed_with_windows) add_windows(random, scenario.job.grid);
  scenario.settings = draw_settings(random, scenario);
  // Only `auto` waits for the end of a window.
  if (seed >= first_seed_with_windows && random.one_in(2)) scenario.settings.commit_every = 0;
  scenario.job_time = random.pick<Duration>({10ms, 500ms, 2s, 2s, 6s});
  if (scenario.job.stays_hot) scenario.job_time = 2s;
  if (random.one_in(8)) {
    const std::size_t machine = random.below(scenario.settings.machines);
    scenario.late[machine] = random.between(0s, random.one_in(4) ? 14s : 2s);
  }
  scenario.faults = draw_faults(random, scenario.job_time);
  scenario.job.gathers = random.one_in(2);
  scenario.job.writes_output = seed >= first_seed_with_output;
  if (scenario.job.writes_output && random.one_in(3)) aim_at_the_output(random, scenario.faults);
  if (scenario.job.gathers) aim_at_the_gathering(random, scenario.faults);
  // Congestion is a condition rather than an event: it comes first, and the other faults meet it.
  if (seed % 10 == 7) {
    scenario.faults.insert(scenario.faults.begin(),
                           {.kind = "congested-link",
                            .wait = random.between(0s, scenario.job_time / 2),
                            .aim = random.pick({Aim::anyone, Aim::coordinator}),
                            .lasts = random.between(1s, 20s)});
  }
  if (seed % 10 == 3) scenario.hardware.datagrams_lost_percent = seed % 20 == 3 ? 10 : 100;
  if (seed % 50 == 9) {
    scenario.faults.insert(scenario.faults.begin(),
                           {.kind = "datagram-filter", .wait = scenario.job_time / 4});
  }
  if (seed % 1'000'000'000 >= first_seed_with_a_bad_machine) add_bad_machine(random, scenario);
  if (seed % 500'000'000 >= first_seed_with_spilling) add_spilling(random, scenario);
  if (seed % 125'000'000 >= first_seed_with_a_partial_fault) add_partial_fault(random, scenario);
  if (seed % 50 == 13) add_deadlock(random, scenario);
  if (seed % 250'000'000 >= first_seed_with_timeouts)
    scenario.settings.timeouts = draw_timeouts(random);
  if (seed % 20 == 11) {
    scenario.faults.insert(
        scenario.faults.begin(),
        {.kind = "wiped-store", .wait = random.between(0s, scenario.job_time / 2), .lasts = 0s});
  }
  return scenario;
}

std::string describe(const Scenario& scenario) {
  const Settings& settings = scenario.settings;
  constexpr std::array flaws{"none", "rolls dice", "throws", "always crashes", "crashes twice"};
  return fmt::format(
      "seed {}: workers {}, blocks {}, schedule {}, commit every {}, {}, log budget {}, {}, "
      "flaw: {} (block {}), {} faults, failure timeout {} ms, disk timeout {} ms",
      scenario.seed, scenario.hardware.workers_by_machine, scenario.job.grid.blocks.product(),
      settings.schedule, settings.commit_every,
      settings.recovery == Recovery::replay ? "replay" : "rollback", settings.log_budget_bytes,
      scenario.job.rereadable ? "re-readable" : "read once",
      flaws.at(static_cast<std::size_t>(scenario.job.flaw)), scenario.job.culprit.value,
      scenario.faults.size(), settings.timeouts.failure / 1ms, settings.timeouts.disk / 1ms);
}

}  // namespace bw::sim
