#include "runtime/memory.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "runtime/system.hpp"
#include "runtime/words.hpp"

namespace bw {
namespace {

struct ControlGroup {
  std::uint64_t limit_bytes;
  fs::path usage_file;
  const char* usage_name;
};

std::uint64_t physical_bytes() {
  return static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

// In a file whose lines each begin with a name and a number.
std::optional<std::uint64_t> number_named(std::string_view wanted, const fs::path& path) {
  std::ifstream file(path);
  std::string name;
  for (std::uint64_t number = 0; file >> name >> number; file.ignore(80, '\n')) {
    if (name == wanted) return number;
  }
  return std::nullopt;
}

// Our own and those above it. A container may see its own at the top, under no name.
std::vector<ControlGroup> groups_with_limits(const fs::path& root) {
  std::vector<ControlGroup> groups;
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = split(line, ':');  // a number, controllers, the group
    if (fields.size() != 3 || !(fields[1].empty() || fields[1] == "memory")) continue;
    const bool is_v2 = fields[1].empty();
    for (fs::path group = fs::path(fields[2]).relative_path();; group = group.parent_path()) {
      const fs::path dir = root / "sys/fs/cgroup" / fields[1] / group;
      std::ifstream limit(dir / (is_v2 ? "memory.max" : "memory.limit_in_bytes"));
      if (std::uint64_t bytes = 0; limit >> bytes && bytes < physical_bytes()) {
        groups.push_back({bytes, dir / "memory.stat", is_v2 ? "anon" : "total_rss"});
      }
      if (group.empty()) break;
    }
  }
  return groups;
}

}  // namespace

std::uint64_t memory_bytes(const fs::path& root) {
  std::uint64_t least = physical_bytes();
  for (const auto& group : groups_with_limits(root)) least = std::min(least, group.limit_bytes);
  return least;
}

bool half_of_memory_is_free(const fs::path& root) {
  const auto has_half_free = [](const ControlGroup& group) {
    const auto used_bytes = number_named(group.usage_name, group.usage_file);
    return used_bytes && *used_bytes < group.limit_bytes / 2;
  };
  const std::uint64_t free_kb = number_named("MemAvailable:", root / "proc/meminfo").value_or(0);
  return free_kb << 10 > physical_bytes() / 2 &&
         std::ranges::all_of(groups_with_limits(root), has_half_free);
}

}  // namespace bw
