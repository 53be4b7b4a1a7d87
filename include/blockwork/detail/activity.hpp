#pragma once

// What a worker is doing at this instant. It writes that to memory that it shares with its
// launcher, which looks now and then, so the worker never reads a clock for it.

#include <atomic>
#include <cstdint>

namespace bw::detail {

enum class Activity : std::uint8_t {
  absent,    // it has not started yet, or has died or hung
  reading,   // a dataset, or waiting for one of its chunks
  callback,  // running the job's own code
  engine,    // moving messages, and choosing the next block
  waiting,   // for other blocks
  saving,    // a checkpoint, output or a spilled state
};
inline constexpr std::size_t activity_count = 6;

// Where this thread shows its activity. Null unless it is the main thread of a worker.
extern constinit thread_local std::atomic<Activity>* shown_activity;

// Shows an activity for as long as it lives.
class ActivityScope {
 public:
  explicit ActivityScope(Activity activity) {
    if (shown_activity == nullptr) return;
    outer_ = shown_activity->load(std::memory_order_relaxed);
    shown_activity->store(activity, std::memory_order_relaxed);
  }
  ActivityScope(const ActivityScope&) = delete;
  ~ActivityScope() {
    if (shown_activity != nullptr) shown_activity->store(outer_, std::memory_order_relaxed);
  }

 private:
  Activity outer_{};
};

}  // namespace bw::detail
