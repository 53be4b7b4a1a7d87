#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "storage/storage.hpp"

namespace bw::storage {

using Clock = std::chrono::steady_clock;
using Task = std::function<void()>;

// Runs blocking tasks in order, on a thread that starts with the first of them. Only one thread
// may call it. A task must own all that it uses: one that is stuck in the kernel is left behind.
class IoThread {
 public:
  IoThread();
  ~IoThread();  // drops the tasks that have not begun

  void run(Task task, Clock::time_point not_before = {});

  // Drops the tasks that have not begun, and runs this one instead.
  void run_instead(Task task);

  std::size_t waiting() const;

 private:
  struct Queue;
  std::shared_ptr<Queue> queue_;
  std::thread thread_;
};

// A Post that its owner can close, so that a task which outlives the owner cannot call back into
// it.
class GuardedPost {
 public:
  explicit GuardedPost(Post post) : post_(std::move(post)) {}

  void post(Task completion) {
    const std::lock_guard lock(mutex_);
    if (post_) post_(std::move(completion));
  }
  void shut() {
    const std::lock_guard lock(mutex_);
    post_ = nullptr;
  }

 private:
  std::mutex mutex_;
  Post post_;
};

}  // namespace bw::storage
