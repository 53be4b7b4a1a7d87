#pragma once

// For stories in which a job with `--on-loss redo` loses the holders of something that it has
// saved.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim::losses {

inline Scenario plain_job(std::uint32_t machines, Duration job_time = 20s) {
  Scenario scenario{
      .seed = 1, .job = {.grid = {.blocks = 24}}, .declare = long_job, .job_time = job_time};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.settings = {.machines = machines, .commit_every = 20, .on_loss = OnLoss::redo};
  // The stories strike by themselves. These only keep the operator away, and the checkers informed.
  scenario.faults.assign(2, {.kind = "clock-jump", .lasts = 10h});
  return scenario;
}

inline Scenario job_in_stripes(std::uint32_t machines) {
  Scenario scenario = plain_job(machines, 60s);
  scenario.job = {.grid = {.blocks = {12 * machines, 2}, .windows = Windows()},
                  .writes_output = true};
  scenario.declare = plain_sliding_job;
  scenario.job_time = 6s * machines;
  scenario.settings.commit_every = 0;
  scenario.settings.whole_output_bytes = 0;
  return scenario;
}

// Strikes a second after the first commit of `round` or more.
struct Story : Observer {
  using Strike = std::function<void(Story&, const Commit&)>;

  Story(const Scenario& scenario, std::uint64_t round, Strike strike, Duration limit = 2h)
      : run(scenario, false), world(run.world()), round(round), strike(std::move(strike)) {
    world.add_observer(*this);
    world.timeline.after(limit, [this] { world.fail({"story", "time is up"}); });
    RunResult result = run.finish();
    EXPECT_TRUE(!result.violation || result.violation->checker == "story")
        << result.violation->text;
    events = std::move(result.events);
  }

  const Record& record() const { return *world.ledger.record(); }

  std::vector<Machine*> holders_of(const Shard& part) const {
    std::vector<Machine*> holders;
    holders.reserve(part.holders.size());
    for (const MachineId holder : part.holders)
      holders.push_back(&world.machine_named(record().view->member(holder).node.name));
    return holders;
  }

  void on_record(const Record* before, const Record& after) override {
    if (is_new_lineage(before, after) && after.lineage.number == 1)
      waited = world.now() - struck_at;
    if (!after.commit || after.commit->round < round || std::exchange(has_struck, true)) return;
    world.timeline.after(1s, [this] {
      struck_at = world.now();
      strike(*this, Commit(*record().commit));
    });
  }

  sim::Run run;
  World& world;
  Round round;
  Strike strike;
  bool has_struck = false;
  Time struck_at{};
  Duration waited{};  // from then until the job went back
  EventCounts events;
};

inline void lose_a_shard(Story& story, const Commit& commit) {
  for (Machine* holder : story.holders_of(commit.shards.back())) holder->lose_power();
}

inline Story::Strike lose_a_shard_for(Duration time) {
  return [time](Story& story, const Commit& commit) {
    lose_a_shard(story, commit);
    for (Machine* holder : story.holders_of(commit.shards.back()))
      story.world.timeline.after(time, [holder] { holder->boot(); });
  };
}

}  // namespace bw::sim::losses
