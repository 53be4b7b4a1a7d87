#include "storage/io_thread.hpp"

#include <condition_variable>
#include <csignal>
#include <deque>

#include "protocol/timeouts.hpp"

namespace bw::storage {

struct IoThread::Queue {
  struct Waiting {
    Task task;
    Clock::time_point not_before;
  };

  void serve() {
    std::unique_lock lock(mutex);
    while (!stopping) {
      if (tasks.empty()) {
        changed.wait(lock);
      } else if (const auto due = tasks.front().not_before; due > Clock::now()) {
        changed.wait_until(lock, due);
      } else {
        Task task = std::move(tasks.front().task);
        tasks.pop_front();
        busy = true;
        lock.unlock();
        std::exchange(task, nullptr)();
        lock.lock();
        busy = false;
      }
    }
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<Waiting> tasks;
  bool busy = false;
  bool stopping = false;
};

IoThread::IoThread() : queue_(std::make_shared<Queue>()) {}

IoThread::~IoThread() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(queue_->mutex);
  queue_->stopping = true;
  queue_->tasks.clear();
  queue_->changed.notify_all();
  const bool idle =
      queue_->changed.wait_for(lock, Timeouts::process_exits / 4, [&] { return !queue_->busy; });
  lock.unlock();
  idle ? thread_.join() : thread_.detach();
}

void IoThread::run(Task task, Clock::time_point not_before) {
  std::unique_lock lock(queue_->mutex);
  queue_->tasks.push_back({std::move(task), not_before});
  const bool first = queue_->tasks.size() == 1;
  lock.unlock();
  if (first) queue_->changed.notify_all();
  if (thread_.joinable()) return;
  thread_ = std::thread([queue = queue_] {
    // With signals blocked, a closed socket or a limit on file size makes the call fail, and does
    // not kill the process.
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGPIPE);
    sigaddset(&signals, SIGXFSZ);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    queue->serve();
  });
}

void IoThread::run_instead(Task task) {
  {
    const std::lock_guard lock(queue_->mutex);
    queue_->tasks.clear();
  }
  run(std::move(task));
}

std::size_t IoThread::waiting() const {
  const std::lock_guard lock(queue_->mutex);
  return queue_->tasks.size();
}

}  // namespace bw::storage
