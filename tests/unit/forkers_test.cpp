#include "runtime/machine/forkers.hpp"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <numeric>

namespace bw {
namespace {

using namespace std::chrono_literals;

TEST(Forkers, TheyLeaveTheNodeACoreAndSomeWorkers) {
  for (int workers = 1; workers <= 300; ++workers) {
    for (const int cores : {1, 2, 5, workers}) {
      const std::vector<int> shares = shares_of_forkers(workers, cores);
      ASSERT_LT(std::reduce(shares.begin(), shares.end()), workers);
      ASSERT_LT(std::ssize(shares), cores);
    }
  }
  EXPECT_EQ(shares_of_forkers(4, 4), std::vector<int>());
  EXPECT_EQ(shares_of_forkers(32, 32), std::vector({8, 7, 6, 5}));
}

// Two forkers are given three children each. Exits with the number of those that ran as ours.
[[noreturn]] void count_adopted(Clock::duration patience) {
  const pid_t self = getpid();
  const SharedArray<std::atomic<pid_t>> ids(6);
  const SharedArray<std::atomic<int>> runs(1);
  std::vector<Forkers::Child> children;
  for (std::size_t number = 0; number < ids.all().size(); ++number) {
    const auto body = [&, number] {
      ++runs[0];
      int signal = 0;
      prctl(PR_GET_PDEATHSIG, &signal);
      _exit(getppid() == self && signal == SIGKILL && ids[number] == getpid() ? 0 : 1);
    };
    children.push_back({number, {}, body});
  }
  Forkers forkers(children.size(), /*launch_tag=*/1);
  forkers.start(std::span(children).first(3));
  forkers.start(std::span(children).last(3));
  forkers.adopt(ids.all(), patience);
  int count = 0;
  for (const pid_t id : ids.all()) {
    if (id == 0) continue;
    int status = 0;
    if (waitpid(id, &status, 0) != id || status != 0) _exit(100);
    ++count;
  }
  while (wait(nullptr) > 0) continue;
  _exit(runs[0] == count ? count : 101);
}

pid_t adopter = 0;

template <int Signal>
void raise_in_forker() {
  if (getpid() != adopter) raise(Signal);
}

TEST(Forkers, TheirChildrenRunAsOursAndWouldDieWithUs) {
  EXPECT_EXIT(count_adopted(1h), testing::ExitedWithCode(6), "");
}

TEST(Forkers, AChildWhoseForkerDiesBeforeNotingItDoesNotRun) {
  const auto run = [] {
    adopter = getpid();
    pthread_atfork(nullptr, raise_in_forker<SIGKILL>, nullptr);
    count_adopted(1h);
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "");
}

TEST(Forkers, OneThatIsStoppedIsGivenUp) {
  const auto run = [] {
    adopter = getpid();
    pthread_atfork(raise_in_forker<SIGSTOP>, nullptr, nullptr);
    count_adopted(10ms);
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace bw
