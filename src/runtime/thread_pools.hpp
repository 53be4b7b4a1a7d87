#pragma once

// The thread pools of OpenMP and BLAS, in whichever of those libraries the program has loaded.
// journal/threads.md has the other ways that were tried.

#include <cstddef>
#include <vector>

namespace bw {

// Each library would give every worker a thread for every core. While this lives, the calling
// thread and the children that it forks use at most `threads`, except in a library whose variable,
// such as OMP_NUM_THREADS, the user has set.
//
// OpenBLAS starts a pool that spins for a while whenever its function sets the limit after a fork.
// So the variable behind that function is set directly. Some builds hide the variable. For their
// sake, the limits are set in the launcher and not in each worker, and are lifted only once the
// workers are done.
class ThreadLimits {
 public:
  explicit ThreadLimits(int threads);
  ThreadLimits(const ThreadLimits&) = delete;
  ~ThreadLimits();

 private:
  struct Limit {
    void (*setter)(int);
    int* variable;  // null unless it is that of OpenBLAS
    int before;

    void set(int threads) const;
  };
  std::vector<Limit> limits_;
};

// A forked child has none of its parent's threads. GNU OpenMP does not notice, and waits for them
// for ever. While this lives, the calling thread has no pool, so that each child starts its own.
class NoOpenMpPool {
 public:
  NoOpenMpPool();
  NoOpenMpPool(const NoOpenMpPool&) = delete;
  ~NoOpenMpPool();

 private:
  struct HiddenPool {
    std::byte* storage;
    std::vector<std::byte> before;
  };

  void hide_pools_that_cannot_stop();

  std::vector<HiddenPool> hidden_;
};

}  // namespace bw
