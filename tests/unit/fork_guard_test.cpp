#include "base/fork_guard.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

namespace bw {
namespace {

TEST(ForkGuard, NoChildIsForkedInTheMiddleOfGuardedWork) {
  std::atomic<bool> stop = false;
  std::atomic<bool> holds_lock = false;
  std::thread busy([&] {
    while (!stop) {
      const ForkGuard guard;
      holds_lock = true;
      std::this_thread::sleep_for(std::chrono::microseconds(200));
      holds_lock = false;
    }
  });
  for (int i = 0; i < 20; ++i) {
    const pid_t child = fork();
    if (child == 0) {
      const ForkGuard can_be_made;
      _exit(holds_lock ? 1 : 0);
    }
    int status = 0;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
  }
  stop = true;
  busy.join();
}

}  // namespace
}  // namespace bw
