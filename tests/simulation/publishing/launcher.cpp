#include "publishing/launcher.hpp"

#include <blockwork/errors.hpp>

#include "publishing/model_output.hpp"

namespace bw::sim::publishing {
namespace {

using State = JobRecord::State;
using Status = Publisher::Status;

std::vector<std::shared_ptr<ModelOutput>> outputs_of(Launcher& launcher) {
  std::vector<std::shared_ptr<ModelOutput>> outputs(launcher.world.paths);
  for (int path = 0; auto& output : outputs)
    output = std::make_shared<ModelOutput>(launcher, path++);
  return outputs;
}

}  // namespace

Launcher::Launcher(World& world, int machine, int job)
    : world(world),
      machine(machine),
      job(job),
      outputs_(outputs_of(*this)),
      attempts_({outputs_.begin(), outputs_.end()}, name_, world.random.next()),
      is_disk_full_(world.is_faulty(20)) {}

void Launcher::event(const std::string& name, const std::string& detail) const {
  if (is_alive_) world.event(name, fmt::format("{} in job {} {}", name_, job, detail));
}

Duration Launcher::draw_stall() {
  return world.random.between(0s, world.random.pick<Duration>({100ms, 3s, 3s, 15s, 60s}));
}

// The others run inside this call. A stall that comes between two steps is not bound to end in the
// order in which it began.
bool Launcher::reaches_call() {
  if (is_alive_ && world.is_faulty(25)) {
    const Duration stall = draw_stall();
    const bool is_frozen = !world.random.one_in(3);
    event(is_frozen ? "frozen-in-a-step" : "blocked-in-a-step");
    if (is_frozen) frozen_until_ = world.now + stall;
    world.pass(stall);
  }
  if (is_alive_ && world.random.one_in(4)) world.pass(1ms);
  return is_alive_;
}

void Launcher::take_turn() {
  if (!is_alive_ || world.now < frozen_until_) return;
  if (renewal_ && world.now - renewed_at_ >= LeaseRenewal::interval) {
    renewed_at_ = world.now;
    renewal_->tick(*this, world.now, progress_);
  }
  if (std::exchange(is_busy_, true)) return;
  step();
  is_busy_ = false;
}

void Launcher::step() {
  try {
    if (world.is_passing_again && world.machines > 1) return pass_settled_job();
    if (!publisher_) return watch();
    const Status status = publisher_->step();
    if (status == Status::working && world.is_faulty(8)) {
      event("frozen-between-steps");
      frozen_until_ = world.now + draw_stall();
    }
    if (status >= Status::published) finish(status);
  } catch (const JobFailed& error) {
    was_refused_ = std::string_view(error.what()).find("is no longer") != std::string_view::npos;
    if (was_refused_ && world.is_passing_again) {
      event(publisher_ ? "superseded-on-one-machine" : "superseded-on-several");
      return exit();
    }
    event("cannot-publish", error.what());
    const bool is_dropped = state().record.run != record_->run;
    world.expect(!is_alive_ || is_disk_full_ || world.is_damaged || is_dropped, "liveness",
                 fmt::format("a sound job fails: {}", error.what()));
    exit();
  }
}

// As JobSequence::check_published does, for a job that the script does not run again.
void Launcher::pass_settled_job() {
  const std::optional<std::vector<Bytes>> summaries =
      Publisher::published_summaries(*this, RunId(), {outputs_.begin(), outputs_.end()});
  if (!summaries) return;
  for (std::size_t i = 0; i < outputs_.size(); ++i)
    refuse_if_superseded(*outputs_[i], summaries->at(i));
  has_succeeded_ = std::exchange(is_alive_, false);
}

void Launcher::watch() {
  if (!record_) {
    is_late_ = state().record.state != State::running;
    record_ = state().record;
    for (const auto& output : outputs_) output->enter();
    attempts_.drop_predecessors();
    return;
  }
  if (!is_late_ && !world.random.one_in(3)) return;
  if (!is_late_ && std::exchange(record_, state().record)->run != record_->run) written_ = 0;
  const auto rank = std::ranges::find(record_->holders, machine) - record_->holders.begin();
  if (record_->state == State::done && rank < std::ssize(record_->holders)) {
    publisher_.emplace(Publisher::Job{name_, record_->epoch, rank == 0, is_late_},
                       world.random.next(), attempts_, static_cast<Registers&>(*this),
                       static_cast<PublisherHost&>(*this));
  } else if (record_->state == State::done) {
    has_succeeded_ = true;
    exit();
  } else if (record_->state == State::failed) {
    attempts_.on_failure({.view = std::make_shared<View>(View{.epoch = record_->epoch}),
                          .commit = record_->has_commit ? std::make_shared<Commit>() : nullptr});
    exit();
  } else if (rank == 0 && is_following_) {
    try {
      write_chunks(attempt_.empty() ? attempts_.begin_early(record_->epoch) : attempt_,
                   std::min(written_ + 1, chunks));
    } catch (const JobFailed&) {
      is_following_ = false;
      drop_writers();
    }
  }
}

void Launcher::finish(Status status) {
  renew(std::nullopt);
  event(status == Status::published    ? (is_late_ ? "published-late" : "published")
        : status == Status::not_needed ? "not-needed"
                                       : "started-again");
  if (status != Status::started_again && reaches_call()) {
    world.expect(state().published >= record_->epoch, "truth", "a launcher ends before the job");
    if (state().has_draft) state().has_gone_on = true;
    has_succeeded_ = true;
  }
  attempts_.clean_up(record_->epoch);
  exit();
}

void Launcher::exit() {
  renew(std::nullopt);
  attempts_.drop_own();
  for (const auto& output : outputs_) output->clean_up(/*is_over=*/false);
  is_alive_ = false;
}

void Launcher::write_chunks(const std::string& attempt, int count) {
  if (std::exchange(attempt_, attempt) != attempt) drop_writers();
  for (; written_ < count; ++written_, ++progress_) {
    if (is_disk_full_) throw JobFailed("the disk is full");
    for (std::size_t path = 0; path < outputs_.size(); ++path) {
      if (is_kept_.empty() || !is_kept_[path])
        outputs_[path]->write_chunk(attempt, written_, *record_);
    }
  }
}

void Launcher::write(const std::string& attempt, const std::vector<bool>& is_kept) {
  is_kept_ = is_kept;
  if (std::ranges::count(is_kept, true) > 0) event("output-kept");
  write_chunks(attempt, chunks);
}

// The disk may be found full only when one of the outputs is synced.
void Launcher::seal() {
  for (std::size_t path = 0; path < outputs_.size(); ++path, ++progress_) {
    if (is_kept_[path]) continue;
    is_disk_full_ = is_disk_full_ || world.is_faulty(40);
    if (is_disk_full_) throw JobFailed("the disk is full");
    outputs_[path]->seal(attempt_);
  }
}

void Launcher::publish() {
  may_deliver_ = true;
  for (std::size_t path = 0; path < outputs_.size(); ++path, ++progress_) {
    if (!is_kept_[path]) outputs_[path]->publish(attempt_, record_->epoch);
  }
}

void Launcher::deliver() {
  if (!reaches_call()) return;
  world.expect(std::exchange(may_deliver_, false), "truth",
               "a program gets its result twice for one publication");
  if (world.is_faulty(10)) {
    event("slow-finish");
    publisher_->run_unhurried([&] { world.pass(draw_stall()); });
  }
  for (const auto& output : outputs_) output->annotate();
  if (!reaches_call()) return;
  if (world.is_script) state().has_draft = true;
}

bool Launcher::may_have_gone_on() {
  if (world.is_passing_again) return false;  // a script on one machine keeps no drafts
  const bool has_draft = reaches_call() && state().has_draft;
  if (has_draft) event("repeat-refused");
  return has_draft;
}

std::optional<Bytes> Launcher::read(const std::string& name) {
  if (!reaches_call() || world.is_faulty(20)) return std::nullopt;
  const Bytes value = state().registers.contains(name) ? state().registers.at(name) : Bytes();
  return reaches_call() ? std::optional(value) : std::nullopt;
}

std::optional<Bytes> Launcher::propose(const std::string& name, const Bytes& value, Durable) {
  if (!reaches_call()) return std::nullopt;
  if (world.is_faulty(8)) {
    if (world.random.one_in(2)) world.write_register_later(job, name, value);
    return std::nullopt;
  }
  world.write_register(job, name, value);
  return read(name);
}

void Launcher::overwrite(const std::string& name, const Bytes& value) {
  if (!world.is_faulty(3)) state().beside_registers[name] = value;
}

std::optional<Bytes> Launcher::glance(const std::string& name) {
  const std::map<std::string, Bytes>& values = state().beside_registers;
  return values.contains(name) ? std::optional(values.at(name)) : std::nullopt;
}

}  // namespace bw::sim::publishing
