#include "storage/mounts.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <fstream>

namespace bw::storage {

std::string describe_mount(dev_t device) {
  const std::string number = fmt::format(" {}:{} ", major(device), minor(device));
  const std::string separator = " - ";
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    const std::size_t at = line.find(separator);
    if (line.find(number) != std::string::npos && at != std::string::npos)
      return line.substr(at + separator.size());
  }
  return "";
}

// Linux shows NFS's `nolock` as a `local_lock` too.
bool has_only_local_locks(int file) {
  struct stat about {};
  if (::fstat(file, &about) != 0) return false;
  const std::string mount = describe_mount(about.st_dev);
  return std::ranges::any_of(
      std::array{",localflock", ",local_lock=all", ",local_lock=posix"},
      [&](const char* option) { return mount.find(option) != std::string::npos; });
}

}  // namespace bw::storage
