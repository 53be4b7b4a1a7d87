#include "world/timeline.hpp"

#include "base/require.hpp"

namespace bw::sim {

void Thread::run(Action action) {
  if (!alive_) return;
  if (holds_ > 0) {
    backlog_.push_back(std::move(action));
  } else {
    action();
  }
}

void Thread::run_first(Action action) {
  BW_REQUIRE(holds_ > 0);
  if (alive_) backlog_.push_front(std::move(action));
}

void Thread::release() {
  --holds_;
  while (holds_ == 0 && !backlog_.empty()) {
    const Action action = std::move(backlog_.front());
    backlog_.pop_front();
    action();
  }
}

void Thread::die() {
  alive_ = false;
  backlog_.clear();
}

void Timeline::at(Time time, Thread* thread, Action action) {
  BW_REQUIRE(time >= now_);
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::size_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = {thread, std::move(action)};
  due_.push({time, ++serial_, slot});
}

void Timeline::run_next() {
  BW_REQUIRE(!due_.empty());
  const Due due = due_.top();
  due_.pop();
  Event event = std::move(slots_[due.slot]);
  free_slots_.push_back(due.slot);
  now_ = due.time;
  digest_ = mix(digest_ + due.serial + now_.count());
  if (event.thread != nullptr) {
    event.thread->run(std::move(event.action));
  } else {
    event.action();
  }
}

}  // namespace bw::sim
