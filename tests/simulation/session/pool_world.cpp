// A pool of the real Agent and Client. A job is only an amount of work, which gets done while any
// machine runs its program. The checkers:
//
//   turns     no job is submitted before the last has its verdict
//   once      a request is submitted at most once, and never once its client has withdrawn it; a
//             machine runs one program at a time, and none twice
//   verdict   a job is done only if its program has ended so on that machine, and cancelled only if
//             a client has asked for that. A client is told the verdict of its own job
//   patience  unless something stalls, no job is given up while a live machine runs it
//   liveness  in the end every client has its answer, no program runs, and a new job gets done
//   roster    in the end just the live machines are present

#include <fmt/format.h>

#include "protocol/session/agent.hpp"
#include "protocol/session/client.hpp"
#include "session/stage.hpp"

namespace bw::sim::sessions {
namespace {

using namespace session;

struct Job {
  Bytes submission;
  Duration work{};
  bool is_refused = false;       // by every machine, as one with a bad option is
  std::optional<Verdict> end{};  // of its program, on the machine that came to it
  std::optional<Verdict> verdict{};
};

class Machine;
class Submitter;

class PoolWorld final : public Stage {
 public:
  using Stage::Stage;
  RunResult run();

  std::map<int, Job> jobs;
  std::set<std::string> withdrawn, cancelled;  // submissions

 private:
  void each_tick() override;
  void on_written(const std::string& key, const Bytes& value) override;
  void on_verdict(int number, const Verdict& verdict);
  void add_machine();
  Submitter& add_client();
  void inject_fault();
  void wait_until_idle();

  std::list<Machine> machines_;
  std::list<Submitter> clients_;
  int clients_made_ = 0;
  Time worked_at_{};
};

class Machine final : public Process, public AgentHost {
 public:
  explicit Machine(PoolWorld& world)
      : Process(world, "a machine"),
        agent(*this, *this, {world.random.next()}, *this),
        world_(world) {}

  void start(int number, const Bytes& submission) override {
    world_.expect(!runs && number > job, "once", "a machine starts a job out of turn");
    world_.expect(submission == world_.jobs.at(number).submission, "once", "it starts another's");
    if (world_.jobs.at(number).end) world_.event("joined-late");
    job = number;
    runs = true;
    started_at = world_.now;
  }
  bool is_running() override { return runs; }
  Report report() override {
    const std::optional<Verdict>& end = world_.jobs.at(job).end;
    return {end.value_or(Verdict{Verdict::Kind::failed, seat(), 1}), end && end->machine == seat()};
  }
  void stop(const Verdict& /*verdict*/) override {
    world_.expect(world_.jobs.at(job).verdict.has_value(), "patience", "a running job is stopped");
    runs = !world_.random.one_in(3);
  }
  void ask_to_leave() override { runs = !world_.random.one_in(10); }

  void work_for(Duration time) {
    Job& own = world_.jobs.at(job);
    if (own.end || own.is_refused) {
      runs = !world_.random.one_in(5);
    } else if ((own.work -= time) <= 0s) {
      own.end = {world_.is_faulty(5) ? Verdict::Kind::failed : Verdict::Kind::done, seat()};
    }
  }
  std::string seat() const { return name_of_seat(*agent.seat()); }

  Agent agent;
  int job = 0;
  bool runs = false;
  Time started_at{};

 private:
  void step() override {
    if (agent.step(clock())) return;
    world_.expect(!runs, "liveness", "a machine has left its program running");
    world_.event("machine-left");
    is_alive = false;
  }

  PoolWorld& world_;
};

class Submitter final : public Process {
 public:
  Submitter(PoolWorld& world, const std::string& name)
      : Process(world, name),
        client(*this, *this, Bytes::copy_of(name), world.random.next()),
        world_(world) {}

  Client client;

 private:
  void step() override {
    if (world_.is_faulty(150)) {
      world_.cancelled.insert(name);
      client.cancel();
    }
    const Client::State state = client.step(clock());
    is_alive = state == Client::State::queued || state == Client::State::running;
    const auto own = std::ranges::find_if(
        world_.jobs, [&](const auto& job) { return job.second.submission.text() == name; });
    if (state == Client::State::withdrawn) {
      world_.event("withdrawn", name);
      world_.withdrawn.insert(name);
      world_.expect(own == world_.jobs.end(), "once", "a job that was submitted is withdrawn");
    } else if (state == Client::State::settled) {
      world_.expect(own != world_.jobs.end() && own->first == client.log().job() &&
                        own->second.verdict == client.log().verdict(),
                    "verdict", "a client is told a verdict that its job does not have");
    }
  }

  PoolWorld& world_;
};

void PoolWorld::add_machine() { processes_.push_back(&machines_.emplace_back(*this)); }

Submitter& PoolWorld::add_client() {
  processes_.push_back(&clients_.emplace_back(*this, fmt::format("client {}", clients_made_++)));
  return clients_.back();
}

void PoolWorld::inject_fault() {
  if (processes_.empty()) return;
  Process& victim = *random.pick(processes_);
  auto* const machine = dynamic_cast<Machine*>(&victim);
  const std::uint32_t kind = random.below(4);
  if (kind == 0) victim.is_alive = false;
  if (kind == 1 && has_stalls) victim.stalled_until = now + random.between(0s, 30s);
  if (kind == 2 && machine != nullptr) machine->agent.leave();
  if (kind == 3 && machine != nullptr) machine->runs = false;
}

void PoolWorld::each_tick() {
  if (processes_.size() < 8 && is_faulty(40)) {
    for (int count = random.pick({1, 1, 2}); count > 0; --count) add_client();
  }
  if (processes_.size() < 8 && is_faulty(200)) add_machine();
  if (is_faulty(30)) inject_fault();
  const Duration time = now - std::exchange(worked_at_, now);
  for (Machine& machine : machines_) {
    if (machine.is_alive && machine.runs && !machine.is_stalled()) machine.work_for(time);
  }
}

void PoolWorld::on_written(const std::string& key, const Bytes& value) {
  if (key.starts_with("verdict-")) on_verdict(std::stoi(key.substr(8)), from_bytes<Verdict>(value));
  if (!key.starts_with("after-")) return;
  const int before = std::stoi(key.substr(6));
  const Bytes note = from_bytes<RoleLease::Entry>(value).note;
  const Bytes submission = from_bytes<std::pair<Bytes, Sequel>>(note).first;
  event("submitted", fmt::format("job {} by {}", before + 1, submission.text()));
  expect(before == std::ssize(jobs) && (before == 0 || jobs[before].verdict), "turns",
         "a job is submitted while another is running");
  const auto is_same = [&](const auto& job) { return job.second.submission == submission; };
  expect(std::ranges::none_of(jobs, is_same) && !withdrawn.contains(std::string(submission.text())),
         "once", "a request is submitted twice, or after it was withdrawn");
  jobs[before + 1] = {submission, random.between(0s, random.pick<Duration>({100ms, 8s})),
                      is_faulty(6)};
}

void PoolWorld::on_verdict(int number, const Verdict& verdict) {
  constexpr std::array names = {"done", "failed", "cancelled", "deserted"};
  event(names.at(static_cast<std::size_t>(verdict.kind)), fmt::format("job {}", number));
  Job& job = jobs.at(number);
  job.verdict = verdict;
  if (verdict.kind == Verdict::Kind::cancelled) {
    return expect(cancelled.contains(std::string(job.submission.text())), "verdict",
                  "a job is cancelled that nobody has asked to cancel");
  }
  if (verdict == job.end) return;
  expect(verdict.kind != Verdict::Kind::done, "verdict", "a job that has not ended is done");
  const auto runs_it = [&](const Machine& one) {
    return one.is_alive && one.runs && one.job == number;
  };
  // A machine may join just as the last one gives up.
  const auto has_long_run_it = [&](const Machine& one) {
    return runs_it(one) && now - one.started_at > 1s;
  };
  expect(has_stalls || std::ranges::none_of(machines_, has_long_run_it), "patience",
         "a job is given up while a machine runs it");
}

void PoolWorld::wait_until_idle() {
  const auto is_idle = [&] {
    return std::ranges::none_of(clients_, &Process::is_alive) &&
           std::ranges::none_of(machines_,
                                [](const auto& one) { return one.is_alive && one.runs; }) &&
           std::ranges::none_of(processes_, &Process::is_stalled) &&
           (jobs.empty() || jobs.rbegin()->second.verdict);
  };
  for (const Time end = now + 5min; !is_idle() && now < end && !result_.violation;) pass(1s);
  expect(is_idle(), "liveness", "a job or a client has not ended long after the last fault");
}

RunResult PoolWorld::run() {
  for (int count = random.pick({1, 2, 3, 5}); count > 0; --count) add_machine();
  pass(random.between(0s, random.pick<Duration>({5s, 30s})));
  has_faults = false;
  add_machine();
  wait_until_idle();
  pass(3 * Timeouts::role_timeout);
  Submitter onlooker(*this, "an onlooker");
  Roster roster(onlooker);
  roster.refresh();
  expect(std::ssize(roster.present()) == std::ranges::count(machines_, true, &Process::is_alive),
         "roster", "the machines that are present are not those that live");
  const Submitter& last = add_client();
  wait_until_idle();
  const std::optional<Verdict>& verdict = last.client.log().verdict();
  expect(verdict && verdict->kind == Verdict::Kind::done && !withdrawn.contains(last.name),
         "liveness", "a sound job fails");
  result_.took = now;
  return result_;
}

}  // namespace

RunResult run_pool(std::uint64_t seed, bool tracing) { return PoolWorld(seed, tracing).run(); }

}  // namespace bw::sim::sessions
