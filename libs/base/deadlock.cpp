#include "base/deadlock.hpp"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace bw {
namespace {

namespace fs = std::filesystem;

// Empty if they cannot all be listed.
std::vector<fs::path> threads_in(const fs::path& process) {
  std::vector<fs::path> threads;
  std::error_code error;
  for (fs::directory_iterator one(process / "task", error), end; !error && one != end;
       one.increment(error)) {
    threads.push_back(one->path());
  }
  if (error) threads.clear();
  return threads;
}

bool waits_without_timeout(const fs::path& thread) {
  std::ifstream call(thread / "syscall");
  long number = -1;
  std::uint64_t address = 0;
  std::uint64_t operation = 0;
  std::uint64_t value = 0;
  std::uint64_t timeout = 0;
  call >> number >> std::hex >> address >> operation >> value >> timeout;
  const int command = static_cast<int>(operation) & FUTEX_CMD_MASK;
  return call && number == SYS_futex && timeout == 0 &&
         (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET);
}

// How often each thread has gone to sleep. Empty unless they all wait without a timeout.
std::vector<std::string> count_sleeps(pid_t process) {
  std::vector<std::string> counts;
  for (const fs::path& thread : threads_in(fmt::format("/proc/{}", process))) {
    if (!waits_without_timeout(thread)) return {};
    std::ifstream status(thread / "status");
    bool is_asleep = false;  // rather than stopped
    for (std::string line; std::getline(status, line);) {
      is_asleep |= line.starts_with("State:\tS");
      if (line.starts_with("voluntary_ctxt_switches")) counts.push_back(thread.string() + line);
    }
    if (!is_asleep) return {};
  }
  return counts;
}

}  // namespace

// The threads are seen one after another, so a second look must show that none has woken meanwhile.
bool is_deadlocked(pid_t child) {
  const std::vector<std::string> counts = count_sleeps(child);
  return !counts.empty() && counts == count_sleeps(child);
}

bool is_runnable(pid_t process) {
  for (const fs::path& thread : threads_in(fmt::format("/proc/{}", process))) {
    std::ifstream status(thread / "status");
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("State:\tR")) return true;
    }
  }
  return false;
}

bool has_other_threads() { return threads_in("/proc/self").size() > 1; }

}  // namespace bw
