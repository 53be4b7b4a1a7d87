#pragma once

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
#include <new>
#include <thread>
#include <utility>

namespace bw::io {

inline constexpr std::size_t offset_of_shared = 64;

// The T in memory that processes share, and that starts as zeros. The first process to come makes
// it, by `construct(address)`. The memory's first word says how far that has got.
template <class T>
T& shared_in(std::byte* memory, const auto& construct) {
  enum Stage : int { zeros, being_made, made };
  const std::atomic_ref stage(*reinterpret_cast<int*>(memory));
  if (int expected = zeros; stage.compare_exchange_strong(expected, being_made)) {
    construct(memory + offset_of_shared);
    stage = made;
  }
  while (stage != made) std::this_thread::yield();
  return *std::launder(reinterpret_cast<T*>(memory + offset_of_shared));
}

// A count of events, on which threads of several processes can wait without a lock. It is not a
// condition variable, because a process that exits while it waits on one can block the others.
class EventCount {
 public:
  using Topics = std::uint32_t;  // a bit for each
  static constexpr Topics all_topics = FUTEX_BITSET_MATCH_ANY;

  std::uint64_t count() const { return count_; }
  void increment() {
    futex_word_ = static_cast<std::uint32_t>(++count_);
  }  // by one thread at a time

  void wake(int threads, Topics topics) {
    if (waiters_ == 0 || threads == 0 || topics == 0) return;
    syscall(SYS_futex, &futex_word_, FUTEX_WAKE_BITSET, threads, nullptr, nullptr, topics);
  }

  // Returns at once if the count has changed, and may return early.
  void wait(std::uint64_t known_count, Topics topics, std::chrono::nanoseconds timeout) {
    const auto end = std::chrono::steady_clock::now().time_since_epoch() + timeout;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(end);
    const timespec deadline{seconds.count(), (end - seconds).count()};
    ++waiters_;
    syscall(SYS_futex, &futex_word_, FUTEX_WAIT_BITSET, static_cast<std::uint32_t>(known_count),
            &deadline, nullptr, topics);
    --waiters_;
  }

 private:
  std::atomic<std::uint64_t> count_ = 0;
  std::atomic<std::uint32_t> futex_word_ = 0;
  std::atomic<std::uint32_t> waiters_ = 0;
};

// The lock of a chunk cache, in memory that processes share, and the two things for which their
// threads wait. Those are announced under the lock, but nobody is woken until it is free.
class SharedMonitor {
 public:
  SharedMonitor() {
    pthread_mutexattr_t mutex{};
    pthread_mutexattr_init(&mutex);
    pthread_mutexattr_setpshared(&mutex, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_settype(&mutex, PTHREAD_MUTEX_ADAPTIVE_NP);  // it is held only briefly
    pthread_mutex_init(&mutex_, &mutex);
  }
  SharedMonitor(const SharedMonitor&) = delete;

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() {
    const EventCount::Topics topics = std::exchange(changed_topics_, 0);
    const int arrived = std::exchange(new_arrivals_, 0);
    pthread_mutex_unlock(&mutex_);
    arrivals_.wake(arrived, EventCount::all_topics);
    changes_.wake(INT_MAX, topics);
  }

  // A change wakes all who wait on one of its topics.
  EventCount& changes() { return changes_; }
  void announce_change(EventCount::Topics topics) {
    changes_.increment();
    changed_topics_ |= topics | std::exchange(topics_of_any_change_, 0);
  }
  // The next change, whatever it is, will count as one of these topics too.
  void await_any_change(EventCount::Topics topics) { topics_of_any_change_ |= topics; }

  // Each arrival wakes one thread.
  EventCount& arrivals() { return arrivals_; }
  void announce_arrivals(int count) {
    arrivals_.increment();
    new_arrivals_ += count;
  }

 private:
  pthread_mutex_t mutex_{};
  EventCount changes_;
  EventCount arrivals_;
  EventCount::Topics changed_topics_ = 0;
  EventCount::Topics topics_of_any_change_ = 0;
  int new_arrivals_ = 0;
};

}  // namespace bw::io
