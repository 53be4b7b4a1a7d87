#pragma once

// Locking and waiting in memory that processes share.

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <climits>
#include <cstdint>
#include <ctime>
#include <mutex>

namespace bw::io {

class SharedMutex {
 public:
  SharedMutex() {
    pthread_mutexattr_t mutex{};
    pthread_mutexattr_init(&mutex);
    pthread_mutexattr_setpshared(&mutex, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_settype(&mutex, PTHREAD_MUTEX_ADAPTIVE_NP);  // it is held only briefly
    pthread_mutex_init(&mutex_, &mutex);
  }
  SharedMutex(const SharedMutex&) = delete;

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_{};
};

// A count of events, on which threads can wait without a lock. It is not a condition variable,
// because a process that exits while it waits on one of those can block the others for ever.
class EventCount {
 public:
  static constexpr int all = INT_MAX;

  std::uint64_t count() const { return count_; }

  void announce(int waiters_to_wake) {
    futex_word_ = static_cast<std::uint32_t>(++count_);
    if (waiters_ > 0) syscall(SYS_futex, &futex_word_, FUTEX_WAKE, waiters_to_wake);
  }

  // Returns at once if the count has changed, and may return early.
  void wait(std::uint64_t known_count, std::chrono::nanoseconds timeout) {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
    const timespec relative{seconds.count(), (timeout - seconds).count()};
    ++waiters_;
    syscall(SYS_futex, &futex_word_, FUTEX_WAIT, static_cast<std::uint32_t>(known_count),
            &relative);
    --waiters_;
  }

 private:
  std::atomic<std::uint64_t> count_ = 0;  // callers of announce() hold a lock
  std::atomic<std::uint32_t> futex_word_ = 0;
  std::atomic<std::uint32_t> waiters_ = 0;
};

}  // namespace bw::io
