#pragma once

#include <deque>
#include <functional>
#include <queue>

#include "world/random.hpp"

namespace bw::sim {

using Action = std::function<void()>;

// Runs actions one at a time: none while it is held, and none once it is dead.
class Thread {
 public:
  bool alive() const { return alive_; }
  bool held() const { return holds_ > 0; }

  void run(Action action);
  // While it is held: ahead of all else that waits.
  void run_first(Action action);
  void hold() { ++holds_; }
  void release();
  void die();

 private:
  bool alive_ = true;
  int holds_ = 0;
  std::deque<Action> backlog_;
};

// True time, and all that is still to happen. Events that are due together run in the order made.
class Timeline {
 public:
  Time now() const { return now_; }

  void at(Time time, Thread* thread, Action action);
  void after(Duration delay, Action action) { at(now_ + delay, nullptr, std::move(action)); }
  void after(Duration delay, Thread& thread, Action action) {
    at(now_ + delay, &thread, std::move(action));
  }

  void run_next();

  // Two runs that agree on this did the same things at the same times.
  std::uint64_t digest() const { return digest_; }

 private:
  struct Due {
    Time time;
    std::uint64_t serial;
    std::size_t slot;
    friend auto operator<=>(const Due&, const Due&) = default;
  };
  struct Event {
    Thread* thread;
    Action action;
  };

  Time now_{};
  std::uint64_t serial_ = 0;
  std::uint64_t digest_ = 0;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
  std::vector<Event> slots_;  // apart from the heap, which then moves only numbers
  std::vector<std::size_t> free_slots_;
};

// Lets events have random delays and still happen in the order made.
class InOrder {
 public:
  Time no_sooner_than(Time time) { return last_ = std::max(last_, time); }

 private:
  Time last_{};
};

}  // namespace bw::sim
