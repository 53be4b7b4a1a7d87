// A program of several jobs on the real Lead. Each machine runs it, one is given each job's result,
// and the code after a job takes some time. The checkers:
//
//   lease     unless something stalls, no two live machines lead at once
//   fenced    only the latest leader ends the program, and nothing follows an ending but a resume
//   ending    a machine exits just as a leader has ended the program, after its last job
//   killer    a program that kills its leaders is not tried by a machine that has seen three
//             die of it. One that comes after the job cannot tell those from a user's stops
//   liveness  no machine waits for ever, and a resume ends a sound program

#include <fmt/format.h>

#include "protocol/session/lead.hpp"
#include "session/stage.hpp"

namespace bw::sim::sessions {
namespace {

using namespace session;
using Answer = Lead::Answer;

class Node;

class ProgramWorld final : public Stage {
 public:
  using Stage::Stage;
  RunResult run();

  const int jobs = random.pick({1, 2, 4});
  bool is_killer = !has_stalls && random.one_in(8);    // its last code kills whoever runs it
  int published = 0;                                   // the latest job that has its result
  std::map<int, std::vector<RoleLease::Entry>> steps;  // by job
  std::set<Sequel> endings;

 private:
  void each_tick() override;
  void on_written(const std::string& key, const Bytes& value) override;
  void launch_all();
  void wait_until_idle();
  void resume();

  const int machines_ = random.pick({1, 2, 3, 6});
  std::list<Node> nodes_;
};

class Node final : public Process {
 public:
  Node(ProgramWorld& world, const std::string& name) : Process(world, name), world_(world) {
    enter(1);
  }

  bool leads() const { return is_alive && code_left_.has_value(); }
  int job = 0;

 private:
  void enter(int number) {
    job = number;
    has_run_ = world_.published < job;
    code_left_.reset();
    has_looked_ = false;
    leaders_before_ = 0;
    lead_.emplace(*this, job, name, world_.random.next());
  }

  void step() override {
    if (code_left_) return run_program();
    if (world_.published >= job) return follow();
    if (!world_.random.one_in(10)) return;
    world_.published = job;
    if (lead_->claim(clock()) != Answer::no) begin_code();
  }

  void begin_code() {
    code_left_ = world_.random.pick({1, 5, 300});
    is_hopeless_ = lead_->has_too_many_takeovers();
  }

  void follow() {
    const bool may_take_over = lead_->may_take_over(clock(), has_run_);
    if (!has_run_ && !std::exchange(has_looked_, true)) leaders_before_ = world_.steps[job].size();
    const Sequel sequel = lead_->log().sequel();
    if (sequel == Sequel::continued) return enter(job + 1);
    if (is_ending(sequel)) {
      world_.expect(
          world_.endings.contains(sequel) && (sequel == Sequel::failed || job == world_.jobs),
          "ending", "a machine exits although the program has not ended so");
      is_alive = false;
    } else if (may_take_over && lead_->try_take_over(clock())) {
      world_.event("taken-over", name);
      begin_code();
    }
  }

  // No guard holds a replaced leader back here, so the state machine alone must make it harmless.
  void run_program() {
    if (const RoleLease& lease = lead_->log().lease(); lease.is_held())
      lease.renewal().while_alive().tick(*this, clock(), 0);
    if (!is_hopeless_ && --*code_left_ > 0) return;
    if (!is_hopeless_ && job == world_.jobs && world_.is_killer) {
      world_.expect(world_.steps[job].size() <= leaders_before_ + 3, "killer",
                    "it is tried on a fourth machine");
      is_alive = false;
      return;
    }
    bool has_failed = is_hopeless_ || world_.is_faulty(10);
    if (!has_failed && job < world_.jobs) {
      if (lead_->submit(clock(), to_bytes(job + 1)) == Answer::yes) return enter(job + 1);
      has_failed = true;
    }
    if (lead_->end(clock(), has_failed ? Sequel::failed : Sequel::ended) == Answer::no)
      world_.event("fenced", name);
    is_alive = false;
  }

  ProgramWorld& world_;
  std::optional<Lead> lead_;
  std::optional<int> code_left_;  // in turns
  bool has_run_ = false;
  bool has_looked_ = false;
  std::size_t leaders_before_ = 0;
  bool is_hopeless_ = false;
};

void ProgramWorld::each_tick() {
  for (int job = 1; job <= jobs && !has_stalls; ++job) {
    const auto leads = [&](const Node& node) { return node.leads() && node.job == job; };
    expect(std::ranges::count_if(nodes_, leads) <= 1, "lease", "two machines lead at once");
  }
  if (processes_.empty() || is_killer || !is_faulty(150)) return;
  Process& victim = *random.pick(processes_);
  if (has_stalls && random.one_in(2)) {
    victim.stalled_until = now + random.between(0s, 30s);
    return;
  }
  victim.is_alive = false;
  if (random.one_in(2)) processes_.push_back(&nodes_.emplace_back(*this, victim.name));
}

void ProgramWorld::on_written(const std::string& key, const Bytes& value) {
  if (!key.starts_with("after-")) return;
  const auto sequel_of = [](const RoleLease::Entry& entry) {
    return entry.is_done ? from_bytes<std::pair<Bytes, Sequel>>(entry.note).second : Sequel::open;
  };
  std::vector<RoleLease::Entry>& history = steps[std::stoi(key.substr(6))];
  const auto entry = from_bytes<RoleLease::Entry>(value);
  const Sequel sequel = sequel_of(entry);
  const Sequel before = history.empty() ? Sequel::open : sequel_of(history.back());
  event(std::array{"led", "continued", "ended", "failed"}.at(static_cast<std::size_t>(sequel)),
        entry.machine);
  expect(static_cast<Sequel>(value.text().back()) == sequel, "ending",
         "a guard would misread a step");
  expect(before != Sequel::continued, "fenced", "something follows a submission");
  expect(!is_ending(before) || entry.process == 0 || sequel == Sequel::continued, "fenced",
         "an ending is taken back without a resume");
  if (is_ending(sequel)) {
    expect(history.empty() || history.back().is_done || history.back().process == entry.process,
           "fenced", "a leader that was replaced ends the program");
    endings.insert(sequel);
  }
  history.push_back(entry);
}

void ProgramWorld::launch_all() {
  for (int i = 0; i < machines_; ++i)
    processes_.push_back(&nodes_.emplace_back(*this, fmt::format("m{}", i)));
}

void ProgramWorld::wait_until_idle() {
  for (const Time end = now + 10min; !processes_.empty() && now < end && !result_.violation;)
    pass(1s);
  expect(processes_.empty(), "liveness", "a machine still waits long after the last fault");
}

// As Slurm's command does, or as a node that is resumed by hand.
void ProgramWorld::resume() {
  Node command(*this, "");
  LatestJob latest(command, "", 0, /*first_job=*/1);
  latest.catch_up(now);
  if (random.one_in(2)) {
    latest.log().try_vacate(now);
  } else if (latest.log().sequel() == Sequel::failed) {
    latest.log().try_reopen(now);
  }
  launch_all();
}

RunResult ProgramWorld::run() {
  launch_all();
  pass(random.between(0s, random.pick<Duration>({5s, 60s})));
  has_faults = false;
  wait_until_idle();
  pass(5s);  // for the writes that got no answer
  is_killer = false;
  resume();
  wait_until_idle();
  expect(endings.contains(Sequel::ended), "liveness", "no resume ends the program");
  result_.took = now;
  return result_;
}

}  // namespace

RunResult run_program(std::uint64_t seed, bool tracing) {
  return ProgramWorld(seed, tracing).run();
}

}  // namespace bw::sim::sessions
