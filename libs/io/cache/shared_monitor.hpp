#pragma once

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <ctime>
#include <mutex>

namespace bw::io {

// A mutex and a condition variable for memory that processes share, with a count of the changes
// that they have announced.
class SharedMonitor {
 public:
  SharedMonitor() {
    pthread_mutexattr_t mutex{};
    pthread_mutexattr_init(&mutex);
    pthread_mutexattr_setpshared(&mutex, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_settype(&mutex, PTHREAD_MUTEX_ADAPTIVE_NP);  // it is held only briefly
    pthread_mutex_init(&mutex_, &mutex);
    pthread_condattr_t condition{};
    pthread_condattr_init(&condition);
    pthread_condattr_setpshared(&condition, PTHREAD_PROCESS_SHARED);
    pthread_condattr_setclock(&condition, CLOCK_MONOTONIC);
    pthread_cond_init(&changed_, &condition);
  }
  SharedMonitor(const SharedMonitor&) = delete;

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

  std::uint64_t version() const { return version_; }

  // Needs the lock.
  void announce_change() {
    ++version_;
    pthread_cond_broadcast(&changed_);
  }

  // Takes the lock itself, and may return early.
  void wait_for_change(std::uint64_t known_version, std::chrono::nanoseconds timeout) {
    const auto end = std::chrono::steady_clock::now().time_since_epoch() + timeout;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(end);
    const timespec deadline{seconds.count(), (end - seconds).count()};
    const std::lock_guard guard(*this);
    if (version_ == known_version) pthread_cond_timedwait(&changed_, &mutex_, &deadline);
  }

 private:
  pthread_mutex_t mutex_{};
  pthread_cond_t changed_{};
  std::atomic<std::uint64_t> version_ = 0;
};

}  // namespace bw::io
