#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "runtime/machine/worker_profiler.hpp"

namespace bw {

// Seconds of workers' time, by detail::Activity.
using ActivitySeconds = std::array<double, detail::activity_count>;

// A sampling profiler. Its thread looks at what each worker on this host is doing, and charges it
// with all the time since the last look. So each worker's times add up to the time that has passed.
class ActivitySampler {
 public:
  struct Totals {
    std::vector<ActivitySeconds> by_step;  // the plan's steps, then the gather, then the load
    std::vector<ActivitySeconds> by_machine;
  };

  // `profiles` outlives this. Make it only once the nodes have been forked.
  ActivitySampler(const WorkerProfiles& profiles, std::size_t machines, std::size_t plan_steps);

  Totals totals();  // up to this instant

  // An evicted machine counts as absent from its workers' last signs of life. A job can end before
  // their silence alone would show that.
  void set_evicted(std::size_t machine, bool is_evicted);

 private:
  struct Sample {
    std::size_t step;
    detail::Activity activity;
    double seconds;
  };
  // A worker's samples since its last sign of life. They are taken back if it gives no other, since
  // a dead worker goes on showing what it did last.
  struct Unconfirmed {
    double alive_at = 0;
    std::vector<Sample> samples;
  };

  void sample();
  std::size_t machine_of(std::size_t worker) const;
  void charge(std::size_t worker, const Sample& sample);

  const WorkerProfiles& profiles_;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  double sampled_at_ = 0;                 // in seconds since the launch
  std::vector<Unconfirmed> unconfirmed_;  // by worker
  std::vector<bool> is_evicted_;          // by machine
  Totals totals_;
  std::jthread thread_;
};

}  // namespace bw
