#pragma once

// What workers measure for `blockwork report`. It lies in memory that they share with their
// launcher, so it costs them no message and no system call, and it outlives a worker that is
// killed.

#include <atomic>
#include <blockwork/detail/activity.hpp>
#include <blockwork/detail/worker_context.hpp>
#include <blockwork/ids.hpp>
#include <vector>

#include "protocol/health.hpp"
#include "protocol/worker/completion.hpp"
#include "runtime/system.hpp"

namespace bw {

class Worker;

// A point of the progress chart: by this time, every block of a worker or of a machine had finished
// this round.
struct Mark {
  static constexpr std::uint64_t no_blocks = UINT64_MAX;

  double seconds;  // since the launch
  std::uint64_t round;
};

// One worker's marks. The gap between two is at least a 200th of the time since the launch, so the
// array lasts for weeks.
struct Marks {
  std::atomic<std::size_t> count;
  std::array<Mark, 4095> all;
};

// What one worker is doing now. The fields are read without a lock, so they may be of different
// instants.
struct alignas(64) WorkerStatus {
  std::atomic<detail::Activity> activity;
  std::atomic<std::uint32_t> step = CallSite::loading;  // the last one that it entered
  std::atomic<double> alive_at;                         // in seconds since the launch

  void show(const Completion& completion);
  Completion completion() const { return {fraction_, blocks_, round_, blocks_done_}; }

 private:
  std::atomic<float> fraction_;
  std::atomic<std::uint32_t> blocks_;
  std::atomic<Round> round_;
  std::atomic<std::uint32_t> blocks_done_;
};

// The measurements of all the workers on this host. Pages that nobody writes to take no memory.
class WorkerProfiles {
 public:
  WorkerProfiles(std::uint32_t blocks, std::size_t workers);

  std::span<std::atomic<float>> block_seconds() const { return block_seconds_.all(); }
  std::span<Marks> marks() const { return {static_cast<Marks*>(marks_.get()), workers_}; }
  std::span<WorkerStatus> workers() const { return statuses_.all(); }
  // What a worker last showed counts only while it gives signs of life.
  static bool is_alive(const WorkerStatus& worker, double now);
  Completion completion() const;  // of all the live workers
  detail::InputCounters& input_counters() const { return input_counters_[0]; }

  double launched_at() const { return launched_at_; }  // in seconds since 1970
  double seconds() const { return std::chrono::duration<double>(Clock::now() - start_).count(); }

 private:
  SharedArray<std::atomic<float>> block_seconds_;
  std::shared_ptr<void> marks_;
  SharedArray<WorkerStatus> statuses_;
  SharedArray<detail::InputCounters> input_counters_{1};
  std::size_t workers_;
  Clock::time_point start_ = Clock::now();
  double launched_at_;
};

// Records one worker's measurements.
class WorkerProfiler {
 public:
  WorkerProfiler(const WorkerProfiles& profiles, Marks& marks, WorkerStatus& status)
      : profiles_(profiles), marks_(marks), status_(status) {}

  // Call before the worker runs blocks. They then count as unfinished during its first callback.
  void count_blocks(const Worker& worker);
  // Call before the worker reports, since it may be killed as soon as it says that it has finished.
  void read(Worker& worker);

 private:
  const WorkerProfiles& profiles_;
  Marks& marks_;
  WorkerStatus& status_;
  std::uint64_t round_ = Mark::no_blocks;
  bool was_stopped_ = false;
  double next_mark_seconds_ = 0;
  double next_costs_seconds_ = 0;
};

// The marks of a machine, which at each time are those of its slowest worker.
std::vector<Mark> slowest_of(std::span<const Marks> workers);

}  // namespace bw
