#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace bw {

// Runs tasks on a few threads, in no particular order. One thread at a time may
// call it. Destroying it drops the tasks that have not begun, and waits for the others.
class TaskPool {
 public:
  using Task = std::function<void()>;

  TaskPool() : TaskPool(threads_for_a_disk()) {}
  explicit TaskPool(std::size_t threads) : max_threads_(threads) {}

  static std::size_t threads_for_a_disk();

  // Waits while enough tasks are queued. Both throw what an earlier task has thrown.
  void add(Task task);
  void wait_for_all();
  std::size_t threads() const { return max_threads_; }

 private:
  void work(const std::stop_token& stop);

  std::size_t max_threads_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Task> queue_;
  std::size_t unfinished_ = 0;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

}  // namespace bw
