#include "runtime/machine/worker_profiler.hpp"

#include <algorithm>

#include "protocol/worker.hpp"

namespace bw {
namespace {

constexpr double costs_interval_seconds = 0.25;
constexpr double min_mark_interval_seconds = 0.0002;
constexpr double marks_across_a_chart = 200;

}  // namespace

WorkerProfiles::WorkerProfiles(std::uint32_t blocks, std::size_t workers)
    : block_seconds_(blocks),
      marks_(map_shared(workers * sizeof(Marks))),
      statuses_(workers),
      workers_(workers),
      launched_at_(
          std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch())
              .count()) {}

void WorkerStatus::show(const Completion& completion) {
  fraction_ = completion.fraction;
  blocks_ = completion.blocks;
  round_ = completion.round;
  blocks_done_ = completion.blocks_done;
}

bool WorkerProfiles::is_alive(const WorkerStatus& worker, double now) {
  return Seconds(now - worker.alive_at.load(std::memory_order_relaxed)) < 4 * Timeouts::worker_beat;
}

Completion WorkerProfiles::completion() const {
  const double now = seconds();
  Completion total;
  for (const WorkerStatus& worker : workers()) {
    if (is_alive(worker, now)) combine(total, worker.completion());
  }
  return total;
}

void WorkerProfiler::count_blocks(const Worker& worker) {
  if (status_.completion().blocks == 0 && worker.slowest()) status_.show(worker.completion());
}

void WorkerProfiler::read(Worker& worker) {
  const double now = profiles_.seconds();
  const bool stopped = worker.has_stopped();
  const std::uint64_t round = worker.slowest().value_or(Round(Mark::no_blocks)).value;
  const bool moved = std::exchange(round_, round) != round;
  const bool just_stopped = stopped && (moved || !was_stopped_);
  was_stopped_ = stopped;

  if (just_stopped || now >= next_costs_seconds_) {
    next_costs_seconds_ = now + costs_interval_seconds;
    status_.show(worker.completion());
    worker.take_costs([&](BlockId block, float seconds) {
      profiles_.block_seconds()[block.value].fetch_add(seconds, std::memory_order_relaxed);
    });
  }

  if (!moved) return;
  // The last mark is overwritten until it is time to add another.
  std::size_t count = marks_.count.load(std::memory_order_relaxed);
  if (count < marks_.all.size() && now >= next_mark_seconds_) {
    next_mark_seconds_ = now + std::max(min_mark_interval_seconds, now / marks_across_a_chart);
    ++count;
  }
  marks_.all[count - 1] = {now, round};
  marks_.count.store(count, std::memory_order_release);
}

std::vector<Mark> slowest_of(std::span<const Marks> workers) {
  std::vector<std::pair<Mark, std::size_t>> marks;
  for (std::size_t slot = 0; slot < workers.size(); ++slot) {
    for (const Mark& mark : std::span(workers[slot].all).first(workers[slot].count)) {
      marks.emplace_back(mark, slot);
    }
  }
  std::ranges::sort(marks, {}, [](const auto& entry) { return entry.first.seconds; });

  std::vector<std::uint64_t> rounds(workers.size(), Mark::no_blocks);
  std::vector<Mark> slowest;
  for (const auto& [mark, slot] : marks) {
    rounds[slot] = mark.round;
    const std::uint64_t round = std::ranges::min(rounds);
    if (round == Mark::no_blocks || (!slowest.empty() && slowest.back().round == round)) continue;
    slowest.push_back({mark.seconds, round});
  }
  return slowest;
}

}  // namespace bw
