#include "protocol/coordinator/full_stores.hpp"

namespace bw {
namespace {

// Each such eviction costs computing the result once more.
constexpr std::size_t max_evictions_of_working_stores = 2;
// A pause ends once no store has failed for this long, and other stores are tried no sooner.
constexpr auto pause_lasts = 5 * Timeouts::disk_retry;
// In this time every store that has failed is probed, and is given a new checkpoint to write.
constexpr auto all_try_again = 5 * Timeouts::disk_retry / 2;

}  // namespace

std::vector<MachineId> FullStores::review(std::span<const Machine> machines, const Job& job,
                                          Time now) {
  if (std::exchange(slowest_, job.slowest) != job.slowest) {
    advanced_at_ = now;
    pause_.reset();
  }
  if (pause_ && now - pause_->last_failure > pause_lasts) pause_.reset();

  count_working_stores(machines);

  std::vector<MachineId> failing;
  // The other failing machines may only have lost a blob, or be slow.
  std::map<IncarnationId, MachineId> refusing;
  for (const Machine& machine : machines) {
    if (!machine.is_failing || !machine.has_blocks) continue;
    failing.push_back(machine.id);
    if (!machine.is_writable) refusing.emplace(machine.incarnation, machine.id);
  }
  if (failing.empty() || may_share_a_cause(machines, now)) return {};
  const bool is_result_waiting = job.is_finished || job.has_outputs;
  const bool is_size_to_blame = is_result_waiting &&
                                working_stores_evicted_ >= max_evictions_of_working_stores &&
                                !is_time_to_try_elsewhere(machines, now);
  if (!is_size_to_blame && !std::ranges::all_of(machines, &Machine::is_failing)) {
    if (is_result_waiting) evicted_.merge(refusing);
    pause_.reset();
    return failing;
  }

  if (pause_) pause_->last_failure = now;
  const bool is_held_up =
      job.is_finished || (job.has_outputs && now - advanced_at_ > Timeouts::disk_retry);
  if (is_held_up && !refusing.empty()) {
    pause_ = Pause{pause_ ? pause_->since : now, now, {}};
    for (const auto& [incarnation, machine] : refusing) pause_->machines.push_back(machine);
    std::ranges::sort(pause_->machines);
  }
  return {};
}

// Stores that fail together are probably on one file system. They do not all notice at one moment
// that it is full, or that it has room again. So each gets the time to try again before its blocks
// go to the few that seem to work.
bool FullStores::may_share_a_cause(std::span<const Machine> machines, Time now) {
  const std::size_t failing = std::ranges::count(machines, true, &Machine::is_failing);
  const std::size_t held_up = std::ranges::count_if(
      machines, [](const Machine& one) { return one.is_failing && one.has_blocks; });
  if (held_up > 1 && 2 * failing > machines.size()) most_failed_at_ = now;
  if (failing == machines.size()) {
    some_work_since_.reset();
    return false;
  }
  if (!some_work_since_) some_work_since_ = now;
  return most_failed_at_ && now - std::min(*most_failed_at_, *some_work_since_) < all_try_again;
}

// The refusals may have come from disks that were full one after another. So the result is tried on
// other machines after all, at intervals that double.
bool FullStores::is_time_to_try_elsewhere(std::span<const Machine> machines, Time now) const {
  const std::size_t tries = working_stores_evicted_ - max_evictions_of_working_stores;
  const auto may_have_room = [](const Machine& one) { return one.is_writable && !one.is_failing; };
  return pause_ && now - pause_->since >= back_off(pause_lasts, tries) &&
         std::ranges::any_of(machines, may_have_room);
}

// Counts the evicted machines whose disks have passed a probe since, which suggests that the result
// is too large for any. A disk that is simply full fails the probe too, and says nothing about the
// others.
void FullStores::count_working_stores(std::span<const Machine> machines) {
  const std::size_t passed = std::erase_if(evicted_, [&](const auto& entry) {
    const auto machine = std::ranges::find(machines, entry.second, &Machine::id);
    return machine != machines.end() && machine->incarnation != entry.first && machine->is_writable;
  });
  if (passed == 0) return;
  // Beyond the limit this counts the tries elsewhere, each of which doubles the wait for the next.
  // So each counts once, and the evictions before the pause do not count.
  const std::size_t most = std::max(working_stores_evicted_ + 1, max_evictions_of_working_stores);
  working_stores_evicted_ = std::min(working_stores_evicted_ + passed, most);
  if (working_stores_evicted_ >= max_evictions_of_working_stores) evicted_.clear();
}

void FullStores::on_commit() {
  some_work_since_.reset();
  evicted_.clear();
  working_stores_evicted_ = 0;
}

std::vector<MachineId> FullStores::paused_for() const {
  return pause_ ? pause_->machines : std::vector<MachineId>();
}

Duration FullStores::retry_interval(Time now) const {
  const Duration paused = pause_ ? now - pause_->since : Duration();
  return std::clamp(paused / 4, Timeouts::disk_retry, Timeouts::default_disk);
}

}  // namespace bw
