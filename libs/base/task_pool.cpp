#include "base/task_pool.hpp"

#include <algorithm>
#include <utility>

#include "base/threads.hpp"

namespace bw {

// Even on one core a second thread pays, since tasks wait for the disk.
std::size_t TaskPool::threads_for_a_disk() { return std::clamp(usable_cores(), 2, 16); }

void TaskPool::add(Task task) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return failure_ || unfinished_ < 2 * max_threads_; });
  if (failure_) std::rethrow_exception(failure_);
  queue_.push_back(std::move(task));
  if (++unfinished_ > threads_.size() && threads_.size() < max_threads_) {
    threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  }
  changed_.notify_all();
}

void TaskPool::wait_for_all() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return unfinished_ == 0; });
  if (failure_) std::rethrow_exception(failure_);
}

void TaskPool::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !queue_.empty(); }) && !stop.stop_requested()) {
    Task task = std::move(queue_.front());
    queue_.pop_front();
    std::exception_ptr failure;
    lock.unlock();
    try {
      std::exchange(task, nullptr)();
    } catch (...) {
      failure = std::current_exception();
    }
    lock.lock();
    if (!failure_) failure_ = failure;
    --unfinished_;
    changed_.notify_all();
  }
}

}  // namespace bw
