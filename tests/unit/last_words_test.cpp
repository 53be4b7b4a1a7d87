// A process that a signal is ending has only one outcome.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "job/stop_signals.hpp"
#include "runtime/descendants.hpp"

namespace bw {
namespace {

constexpr int status_of_farewell = 7;

// Returns the end from which to read.
int replace_by_pipe(int descriptor, int flags) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), flags) != 0 || dup2(ends[1], descriptor) < 0) std::abort();
  return ends[0];
}

void end_launch_during_farewell() {
  const int messages = replace_by_pipe(STDERR_FILENO, 0);
  // The farewell waits a moment for room in a full pipe, after it has printed its message.
  replace_by_pipe(STDOUT_FILENO, O_NONBLOCK);
  for (const std::array<char, 4096> page{}; write(STDOUT_FILENO, page.data(), page.size()) > 0;) {
  }
  std::signal(SIGTERM, SIG_DFL);
  {
    const LastWords last_words({"stopped", "{}", status_of_farewell}, {}, {});
    std::thread([] { raise(SIGTERM); }).detach();
    char first = 0;
    if (read(messages, &first, 1) != 1) std::abort();
  }
  _exit(0);  // Here a launcher would print its own outcome.
}

TEST(LastWords, NoThreadGoesOnFromItsLaunchWhileAnotherSaysThem) {
  EXPECT_EXIT(end_launch_during_farewell(), testing::ExitedWithCode(status_of_farewell), "");
}

}  // namespace
}  // namespace bw
