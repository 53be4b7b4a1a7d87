#pragma once

// The thread pools of OpenMP and BLAS, in whichever of those libraries the program has loaded.
// Workers are forked, and a child has none of its parent's threads. GNU OpenMP does not notice, and
// waits for them for ever. And each library would give every worker a thread for every core.

#include <cstddef>
#include <vector>

namespace bw {

// For as long as it lives, the calling thread may fork children that use these libraries. Each then
// runs at most `threads` threads, unless the user has set its variable, such as OMP_NUM_THREADS.
class ThreadPoolsForFork {
 public:
  explicit ThreadPoolsForFork(int threads);
  ThreadPoolsForFork(const ThreadPoolsForFork&) = delete;
  ~ThreadPoolsForFork();  // gives the caller its own limits and pools back

 private:
  struct Limit {
    void (*set)(int);
    int before;
  };
  struct HiddenPool {
    std::byte* storage;
    std::vector<std::byte> before;
  };

  void hide_pools_that_cannot_stop();

  std::vector<Limit> limits_;
  std::vector<HiddenPool> hidden_;
};

}  // namespace bw
