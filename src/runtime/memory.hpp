#pragma once

// How much memory a process may use: the host's, or less if a control group limits it, as a
// container or Slurm does. Tests give a `root` of their own, with a /proc and a /sys under it.

#include <cstdint>
#include <filesystem>
#include <optional>

namespace bw {

std::uint64_t memory_bytes(const std::filesystem::path& root = "/");

// Of the host, and of every group with a limit. Caches count as free.
bool half_of_memory_is_free(const std::filesystem::path& root = "/");

// How many processes the system has killed for lack of memory: in our control group, or on the
// whole host if that does not say.
std::uint64_t count_oom_kills(const std::filesystem::path& root = "/");

struct ResidentSize {
  std::uint64_t anonymous_bytes = 0;  // also those that it still shares with its parent
  std::uint64_t shared_bytes = 0;     // mapped files, and shared memory

  std::uint64_t bytes() const { return anonymous_bytes + shared_bytes; }
};

// These take a directory such as /proc/123. This one needs a few microseconds, and gives zero if
// the process has gone.
ResidentSize resident_size(const std::filesystem::path& process);
// This one needs some milliseconds for each GB.
std::optional<std::uint64_t> proportional_size(const std::filesystem::path& process);

}  // namespace bw
