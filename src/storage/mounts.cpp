#include "storage/mounts.hpp"

#include <fmt/format.h>
#include <sys/sysmacros.h>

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

}  // namespace bw::storage
