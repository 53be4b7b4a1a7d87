// The checkers here and in model_output.cpp:
//
//   whole      a store that is given its name has every chunk
//   phases     no output is given its name before all are sealed
//   order      no attempt takes effect once a later one is done, or the script has gone on
//   truth      when the ledger says "published", the files are those of that very run, with what
//              its `finish` has added
//   pieces     no piece is removed while a run needs it
//   liveness   a sound job is published, if need be by a resume, and no launcher waits for ever
//   leftovers  nothing stays in a staging area
//   superseded a resumed script goes past a job just if no later job's file has taken its place

#include "publishing/launcher.hpp"

namespace bw::sim::publishing {

using State = JobRecord::State;

World::World(std::uint64_t seed, bool tracing)
    : random(seed),
      machines(random.pick({1, 2, 3, 3, 4})),
      paths(random.pick({1, 1, 2})),
      is_shared(!random.one_in(4)),
      can_exchange(random.one_in(2)),
      is_script(random.one_in(2)),
      jobs(is_script ? 3 : 1),
      tracing_(tracing),
      file_systems_(machines),
      latest_(machines) {}

World::~World() = default;

RunResult World::run() {
  event(is_shared ? "shared" : "not-shared", is_script ? "script" : "one job");
  for (int machine = 0; machine < machines; ++machine) launch(machine);
  pass(random.between(0s, random.pick<Duration>({2s, 20s, 90s})));
  has_faults_ = false;
  settle();
  if (is_finished() && !has_killed_) check_leftovers();

  // One resume for each job, and one more so that a launcher has seen the end.
  for (std::size_t resumes = 0; resumes <= jobs.size() && !result_.violation; ++resumes) {
    resume(/*from_start=*/std::exchange(is_damaged, false));
    settle();
  }
  expect(is_finished(), "liveness", "no resume publishes the job");
  if (!is_script) check_leftovers();
  if (is_script && (is_shared || machines == 1) && !result_.violation) resume_finished_script();
  result_.took = now;
  return result_;
}

void World::event(const std::string& name, const std::string& detail) {
  ++result_.events[name];
  result_.digest = mix(result_.digest, digest_of(to_bytes(name, now.count())));
  if (tracing_) fmt::print("{:10.3f} * {} {}\n", Seconds(now).count(), name, detail);
}

void World::expect(bool holds, std::string checker, std::string text) {
  if (holds || result_.violation) return;
  event("VIOLATION", text);
  result_.violation = {std::move(checker), std::move(text)};
}

void World::pass(Duration time) {
  for (const Time end = now + time; now < end && !result_.violation;) tick();
}

void World::settle() {
  const Time deadline = now + 1h;
  while (!is_idle() && now < deadline && !result_.violation) tick();
  expect(is_idle(), "liveness", "a launcher has not ended long after the last fault");
}

// All of its jobs wrote the same paths, so only the last may be passed. One file of that job is
// enough to stop the others.
void World::resume_finished_script() {
  is_passing_again = true;
  const int last = static_cast<int>(jobs.size()) - 1;
  pass_again(last);
  if (paths > 1 && random.one_in(2)) file_systems_[0].outputs.erase(random.pick({0, 1}));
  pass_again(static_cast<int>(random.below(last)));
}

// The first two launchers meet faults, and may be killed.
void World::pass_again(int job) {
  const Time deadline = now + 1h;
  for (int launches = 0; launches < 3 && !result_.violation; ++launches) {
    has_faults_ = launches < 2;
    Launcher& launcher = *(latest_[0] = &launchers_.emplace_back(*this, 0, job));
    while (launcher.is_alive() && now < deadline && !result_.violation) tick();
    const bool is_last = job + 1 == std::ssize(jobs);
    expect(is_last || !launcher.has_succeeded(), "superseded", "a later job's file is taken");
    if (has_faults_) continue;
    expect(is_last ? launcher.has_succeeded() : launcher.was_refused(), "superseded",
           is_last ? "a job's own file is refused" : "a later job's file is not refused");
  }
}

void World::tick() {
  now += random.between(1ms, 100ms);
  for (const LateWrite& write : std::exchange(late_writes_, {})) {
    write.at <= now ? write_register(write.job, write.name, write.value)
                    : late_writes_.push_back(write);
  }
  while (!late_requests_.empty() && late_requests_.begin()->first <= now) {
    late_requests_.extract(late_requests_.begin()).mapped()();
  }
  if (is_passing_again) {
    if (is_faulty(50)) latest_[0]->kill();
    return latest_[0]->take_turn();
  }
  if (is_faulty(150)) inject_fault();
  if (random.one_in(8)) advance_job();
  const int first = static_cast<int>(random.below(machines));
  for (int i = 0; i < machines; ++i) {
    const int machine = (first + i) % machines;
    const Launcher& last = *latest_[machine];
    if (!last.is_alive() && last.has_succeeded() && last.job < present_job()) launch(machine);
    latest_[machine]->take_turn();
  }
}

int World::present_job() const {
  int job = 0;
  while (job + 1 < std::ssize(jobs) && jobs[job].has_gone_on) ++job;
  return job;
}

bool World::is_idle() const {
  return std::ranges::none_of(latest_, [&](const Launcher* last) {
    return last->is_alive() || (last->has_succeeded() && last->job < present_job());
  });
}

bool World::is_finished() const {
  const Job& last = jobs.back();
  return last.record.state == State::done && last.published == last.record.epoch;
}

void World::launch(int machine) {
  latest_[machine] = &launchers_.emplace_back(*this, machine, present_job());
}

// A job makes progress while any launcher of it lives, stalled or not: its node may be running.
void World::advance_job() {
  const int job = present_job();
  JobRecord& record = jobs[job].record;
  std::vector<int> members;
  for (const Launcher* one : latest_) {
    if (one->is_alive() && one->job == job) members.push_back(one->machine);
  }
  if (record.state != State::running || members.empty()) return;
  const auto is_member = [&](int machine) { return std::ranges::count(members, machine) > 0; };
  if (record.holders.empty() || !std::ranges::all_of(record.holders, is_member) || is_faulty(4)) {
    event("recovery");
    record.epoch = record.epoch + 1;
    random.shuffle(members);
    members.resize(std::min<std::size_t>(members.size(), 2));
    record.holders = members;
    return stage_pieces(job);
  }
  record.has_commit = record.has_commit || random.one_in(3);
  if (!random.one_in(3)) return;
  record.state = is_faulty(6) ? State::failed : State::done;
  event(record.state == State::done ? "job-done" : "job-failed");
}

// Garbage is left for the end here. The main simulator has the rule that removes it earlier.
void World::stage_pieces(int job) {
  JobRecord& record = jobs[job].record;
  if (!is_shared || !record.staged.empty() || random.one_in(3)) return;
  for (int chunk = 0; chunk < chunks; ++chunk) {
    record.staged[chunk] = record.epoch;
    for (int path = 0; path < paths; ++path) {
      file_systems_[0].areas[{job, path}].pieces.emplace(record.epoch, chunk);
    }
  }
}

void World::kill(Launcher& launcher) {
  has_killed_ = true;
  launcher.event("killed");
  launcher.kill();
}

void World::carry_out_later(std::function<void()> request) {
  late_requests_.emplace(now + random.between(0s, 20s), std::move(request));
}

void World::inject_fault() {
  const std::uint32_t kind = random.below(8);
  if (kind <= 1) {
    has_killed_ = true;
    for (Launcher* launcher : latest_) {
      if (kind == 1 && !random.one_in(machines)) continue;
      kill(*launcher);
    }
  }
  const bool is_anything_running = std::ranges::any_of(latest_, &Launcher::is_alive);
  if (kind == 2 && !is_anything_running) delete_outputs();
  if (kind == 3 && random.one_in(4)) {
    event("pieces-deleted");
    is_damaged = true;
    file_systems_[0].areas[{present_job(), 0}].pieces.clear();
  }
  // A script is started from its start only while no machine runs it.
  if (kind != 1 && kind != 3) resume(kind >= 6 && !(is_script && is_anything_running));
}

// `blockwork slurm` forgets the last result too, so that a resume writes the output again.
void World::delete_outputs() {
  event("outputs-deleted");
  late_writes_.clear();
  Job& job = jobs[present_job()];
  job.has_draft = job.has_gone_on = false;
  is_damaged = is_damaged || !job.record.staged.empty();
  for (FileSystem& file_system : file_systems_) file_system.outputs.clear();
}

// On every machine that has no launcher, as src/launcher/resumption.cpp does.
void World::resume(bool from_start) {
  if (std::ranges::all_of(latest_, &Launcher::is_alive)) return;
  event(from_start ? "from-start" : "resume");
  Job& job = jobs[present_job()];
  JobRecord& record = job.record;
  if (from_start || record.state == State::failed) {
    if (from_start || !record.has_commit) record = {.epoch = record.epoch, .run = record.run + 1};
    record.state = State::running;
    record.holders.clear();
    job.has_draft = job.has_gone_on = false;
  }
  for (int machine = 0; machine < machines; ++machine) {
    if (!latest_[machine]->is_alive()) launch(machine);
  }
}

void World::write_register_later(int job, const std::string& name, const Bytes& value) {
  event("write-unanswered");
  late_writes_.push_back({now + random.between(0s, 6s), job, name, value});
}

void World::write_register(int job, const std::string& name, const Bytes& value) {
  if (!jobs[job].registers.emplace(name, value).second || name.starts_with("editions-")) return;
  std::vector<RoleLease::Entry>& entries = jobs[job].entries;
  const bool follows_claim = !entries.empty() && !entries.back().is_done;
  const RoleLease::Entry& entry = entries.emplace_back(from_bytes<RoleLease::Entry>(value));
  event(entry.is_done ? "done" : follows_claim ? "taken-over" : "claimed", entry.machine);
  if (entry.is_done) check_published(job, entry);
}

void World::check_published(int job, const RoleLease::Entry& done) {
  Epoch epoch;
  Reader reader(done.note);
  reader(epoch);
  jobs[job].published = epoch;
  const std::map<int, Store>& outputs = file_system_of(std::stoi(done.machine.substr(1))).outputs;
  const auto is_of_this_run = [&](const auto& entry) {
    return entry.second.job == job && entry.second.epoch == epoch && entry.second.is_annotated;
  };
  expect(std::ranges::count_if(outputs, is_of_this_run) == paths, "truth",
         "the job is recorded as published, but an output is absent, another run's or as it was "
         "before `finish`");
}

void World::check_leftovers() {
  event("check:leftovers");
  for (const FileSystem& file_system : file_systems_) {
    for (const auto& [whose, area] : file_system.areas) {
      expect(area.is_empty(), "leftovers", "something is left in a staging area");
    }
  }
}

}  // namespace bw::sim::publishing
