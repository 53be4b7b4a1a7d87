#include "base/fork_guard.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <blockwork/serialize.hpp>
#include <mutex>
#include <thread>

#include "io/forked.hpp"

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

TEST(Forked, AChildThatInheritedAHeldLockIsReplacedAndEachResultComesOnce) {
#ifdef BLOCKWORK_SANITIZED
  GTEST_SKIP() << "a sanitizer may give the child a thread of its own, which keeps waking";
#endif
  std::mutex mutex;
  std::unique_lock held(mutex);
  io::Forked child([&](const io::Forked::Send& send) {
    send(to_bytes(1));
    const std::lock_guard lock(mutex);
    send(to_bytes(2));
  });
  held.unlock();
  EXPECT_EQ(from_bytes<int>(child.receive_header_of("first")), 1);
  EXPECT_EQ(from_bytes<int>(child.receive_header_of("second")), 2);
}

}  // namespace
}  // namespace bw
