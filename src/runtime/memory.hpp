#pragma once

// How much memory a process may use: the host's, or less if a control group limits it, as a
// container or Slurm does. Tests give a `root` of their own, with a /proc and a /sys under it.

#include <cstdint>
#include <filesystem>

namespace bw {

std::uint64_t memory_bytes(const std::filesystem::path& root = "/");

// Of the host, and of every group with a limit. Caches count as free.
bool half_of_memory_is_free(const std::filesystem::path& root = "/");

}  // namespace bw
