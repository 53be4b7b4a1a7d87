// A reader of headers that is killed from outside says nothing about its file.

#include "io/forked.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <optional>
#include <thread>
#include <vector>

#include "base/shared_memory.hpp"

namespace bw::io {
namespace {

TEST(Forked, AKilledReaderIsStartedAgainAndRepeatsNoResult) {
  const auto starts = std::static_pointer_cast<int>(try_map_shared(sizeof(int)));
  Forked child([&](const Forked::Send& send) {
    send(Bytes(1));
    if (++*starts == 1) raise(SIGKILL);
    send(Bytes(2));
  });
  EXPECT_EQ(child.receive_header_of("a.nc").size(), 1U);
  EXPECT_EQ(child.receive_header_of("b.nc").size(), 2U);
}

TEST(Forked, OnlyACrashIsBlamedOnTheFile) {
  Forked killed([](const Forked::Send& /*send*/) { raise(SIGKILL); });
  EXPECT_THROW(killed.receive_header_of("a.nc"), Forked::Lost);
  Forked failed([](const Forked::Send& /*send*/) { throw Malformed("a bad header"); });
  EXPECT_THROW(failed.receive_header_of("a.nc"), Forked::Crashed);
}

// Leaves the process nearly no processor time, for longer than a blocked reader is waited for.
std::vector<std::jthread> starve(pid_t process) {
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  const sched_param no_priority{};
  EXPECT_EQ(sched_setaffinity(process, sizeof core, &core), 0);
  EXPECT_EQ(sched_setscheduler(process, SCHED_IDLE, &no_priority), 0);
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  std::vector<std::jthread> rivals(2);
  for (std::jthread& rival : rivals) {
    rival = std::jthread([core, end] {
      sched_setaffinity(0, sizeof core, &core);
      while (std::chrono::steady_clock::now() < end) {
      }
    });
  }
  return rivals;
}

TEST(Forked, AReaderThatLacksACoreToDieOnIsNotLeftBehind) {
  const auto reader = std::static_pointer_cast<pid_t>(try_map_shared(sizeof(pid_t)));
  std::optional<Forked> child(std::in_place, [&](const Forked::Send& send) {
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    Bytes pages(128 << 20);  // It takes some milliseconds of a processor to give these back.
    std::memset(pages.data(), 1, pages.size());
    *reader = getpid();
    send(Bytes(1));
    pause();
  });
  child->receive_header_of("a.nc");
  const std::vector<std::jthread> rivals = starve(*reader);
  child.reset();
  EXPECT_EQ(waitpid(*reader, nullptr, WNOHANG), -1);
}

}  // namespace
}  // namespace bw::io
