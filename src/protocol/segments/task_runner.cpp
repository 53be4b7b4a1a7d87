#include "protocol/segments/task_runner.hpp"

#include "base/require.hpp"
#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

// The id of a team's task is made from its attempt's, and that of any other from its machine's.
constexpr std::uint64_t of_a_team = std::uint64_t{1} << 63;
constexpr int serial_bits = 44;

constexpr float min_windows_in_average = 3;

bool is_compute(const Task& task) { return std::holds_alternative<task::Compute>(task.what); }

// A task's results come as slices of one message, but each is dropped in its own time. One that is
// kept must not keep the others' memory, which nothing would count.
Bytes apart_from_others(const Bytes& result, const TaskDone& done) {
  std::uint64_t all_bytes = 0;
  for (const Blob& blob : done.results) all_bytes += blob.bytes.size();
  const bool is_nearly_all = result.size() >= all_bytes - all_bytes / 8;
  return is_nearly_all || result.empty() ? result : Bytes::copy_of(result.text());
}

}  // namespace

void TaskRunner::on_new_workers(const WorkerGroup& group) {
  cores_ = usable_cores(group);
  slots_.assign(group.ports.size(), {});
  running_.clear();
  unwritten_bytes_ = 0;
  guard_ = {};
}

TaskId TaskRunner::next_id() {
  return TaskId(std::uint64_t{self_.value} << serial_bits | ++serial_);
}

std::int64_t TaskRunner::free_cores() const {
  const std::int64_t busy = std::ssize(slots_) - std::ranges::count_if(slots_, &Slot::is_idle);
  return std::max<std::int64_t>(cores_ - busy, 0);
}

std::int64_t TaskRunner::count_computing() const {
  return std::ranges::count_if(running_, [](auto& entry) { return is_compute(entry.second.task); });
}

TaskRunner::Handle TaskRunner::compute(std::int64_t window, std::int64_t width, Done done) {
  BW_REQUIRE(width > 0 && width <= free_cores());
  std::vector<std::uint16_t> slots;
  std::vector<WorkerId> team;
  for (std::uint16_t slot = 0; std::ssize(slots) < width; ++slot) {
    if (!slots_[slot].is_idle()) continue;
    slots.push_back(slot);
    team.push_back({self_, slot});
  }
  return start({{next_id(), task::Compute{window, team}}, std::move(slots), std::move(done)});
}

TaskRunner::Handle TaskRunner::compute_in_team(const DealtAttempt& attempt, Done done) {
  std::vector<std::uint16_t> slots;
  for (const WorkerId worker : attempt.team) {
    if (worker.machine != self_) continue;
    if (slots_.at(worker.slot).computes) return nullptr;
    slots.push_back(worker.slot);
  }
  const Task task{TaskId(of_a_team | attempt.id.value), task::Compute{attempt.first, attempt.team}};
  return start({task, std::move(slots), std::move(done)});
}

TaskRunner::Handle TaskRunner::run(ShortTask task, Done done) {
  // A fold needs little memory, so it leaves the workers that compute free for joins.
  const bool has_spare_worker = std::ssize(slots_) > cores_ && slots_.back().is_idle();
  const std::optional<std::uint16_t> slot =
      has_spare_worker && std::holds_alternative<task::Fold>(task) ? slots_.size() - 1
                                                                   : slot_for_short_task();
  return slot ? start({{next_id(), std::move(task)}, {*slot}, std::move(done)}) : nullptr;
}

std::optional<std::uint16_t> TaskRunner::idle_slot() const {
  const std::size_t usable = std::min(slots_.size(), context_.settings.max_busy_workers);
  for (std::size_t slot = 0; slot < usable; ++slot) {
    if (slots_[slot].is_idle()) return slot;
  }
  return std::nullopt;
}

// If all cores are busy, the workers that compute take turns. An idle one would get only half of a
// core for the task, and would have to touch fresh memory.
std::optional<std::uint16_t> TaskRunner::slot_for_short_task() const {
  if (free_cores() > 0) return idle_slot();
  for (std::size_t i = 0; i < slots_.size(); ++i) {
    const std::size_t slot = (serial_ + i) % slots_.size();
    if (slots_[slot].computes && !slots_[slot].runs) return slot;
  }
  return idle_slot();
}

TaskRunner::Handle TaskRunner::start(Running running, Handle handle) {
  const Task& task = running.task;
  for (const std::uint16_t slot : running.slots) {
    std::optional<TaskId>& place = is_compute(task) ? slots_[slot].computes : slots_[slot].runs;
    BW_REQUIRE(!place);
    place = task.id;
    context_.host.tell_worker(slot, task);
  }
  running.handle = handle;
  running.began_at = context_.now;
  running_.emplace(TaskId(task.id), std::move(running));
  return handle;
}

// Its workers count as busy until they answer, so one that hangs is given nothing more.
void TaskRunner::cancel(Running& running) {
  running.done = nullptr;
  running.handle.reset();
  running.made = {};
  for (const std::uint16_t slot : running.slots)
    context_.host.tell_worker(slot, Task{running.task.id, task::Cancel{}});
}

void TaskRunner::tidy() {
  for (auto& [id, running] : running_) {
    if (running.done && running.handle.expired()) cancel(running);
  }
  move_held_up_tasks();
}

// Other machines may be waiting for a short task, so it does not stay behind a long callback.
void TaskRunner::move_held_up_tasks() {
  for (const Slot& slot : slots_) {
    if (!slot.computes || !slot.runs) continue;
    Running& running = running_.at(*slot.runs);
    if (!running.done || context_.now - running.began_at < Timeouts::slow_callback) continue;
    const std::optional<std::uint16_t> idle = idle_slot();
    if (!idle) return;
    start({{next_id(), running.task.what}, {*idle}, std::move(running.done)},
          running.handle.lock());
    cancel(running);
  }
}

void TaskRunner::on_piece(std::uint16_t slot, TaskPiece piece) {
  const std::uint64_t bytes = piece.blob.bytes.size();
  const auto running = running_.find(piece.task);
  if (running == running_.end() || running->second.handle.expired())
    return context_.host.tell_worker(slot, Written{bytes});
  running->second.made.pieces.push_back({piece.place, piece.output, piece.blob.hash, bytes});
  unwritten_bytes_ += bytes;
  replica_manager_.put_until_stored(std::move(piece.blob), guard_.guard([this, slot, bytes] {
    const bool was_behind = is_store_behind();
    unwritten_bytes_ -= bytes;
    context_.host.tell_worker(slot, Written{bytes});
    if (was_behind && !is_store_behind()) changed_();
  }));
}

void TaskRunner::on_done(std::uint16_t slot, const TaskDone& done) {
  const auto found = running_.find(done.task);
  if (found == running_.end() || std::erase(found->second.slots, slot) == 0) return;
  (is_compute(found->second.task) ? slots_[slot].computes : slots_[slot].runs).reset();
  // A checksum is its own inverse, so this recovers the digest that the worker has computed.
  for (const Blob& blob : done.results) {
    found->second.made.results.push_back(
        {apart_from_others(blob.bytes, done), blob_checksum(blob.hash, blob.checksum)});
  }
  if (!found->second.slots.empty()) return;

  Running running = std::move(running_.extract(found).mapped());
  if (running.handle.expired()) return;
  measure(running, done.seconds);
  running.done(std::move(running.made));
}

// A window is timed by the clock, so that waiting for input or for a processor counts too.
void TaskRunner::measure(const Running& running, float seconds) {
  const auto* compute = std::get_if<task::Compute>(&running.task.what);
  std::uint64_t bytes = 0;
  for (const SlideValue& result : running.made.results) bytes += result.bytes.size();
  if (std::holds_alternative<task::Join>(running.task.what))
    joined_bytes_ = std::max(joined_bytes_, bytes);
  if (compute == nullptr) {
    short_seconds_ += seconds;
    return;
  }
  computed_bytes_ = std::max(computed_bytes_, bytes);
  const Seconds took = std::max(context_.now - running.began_at, Timeouts::min_task);
  const float latest = static_cast<float>((took * compute->team.size()).count()) +
                       std::exchange(short_seconds_, 0.F);
  const auto in_a_segment =
      static_cast<float>(Seconds(context_.timeouts().segment() * cores_).count()) /
      std::max(latest, window_seconds_);
  window_seconds_ +=
      (latest - window_seconds_) / std::min(static_cast<float>(++windows_timed_),
                                            std::max(in_a_segment, min_windows_in_average));
}

bool TaskRunner::is_store_behind() const {
  return unwritten_bytes_ > context_.settings.max_unwritten_bytes * cores_;
}

void TaskRunner::list_blobs(std::vector<Hash>& blobs) const {
  for (const auto& [id, running] : running_) {
    for (const OutputPiece& piece : running.made.pieces) blobs.push_back(piece.hash);
  }
}

}  // namespace bw
