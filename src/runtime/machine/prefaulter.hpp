#pragma once

// Has the kernel provide a worker's next pages on a spare core, before they are needed. A replay
// log grows into fresh memory in every round, and neighbors wait while a worker handles the page
// faults.

#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

namespace bw {

class Prefaulter {
 public:
  Prefaulter();  // Throws std::system_error if no thread is to be had.

  // The pages keep their contents, and need not stay mapped. This replaces a request that waits.
  void request(std::span<char> pages);

 private:
  void run(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::span<char> wanted_;
  std::jthread thread_;
};

}  // namespace bw
