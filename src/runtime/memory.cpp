#include "runtime/memory.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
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

struct GroupDirectory {
  fs::path path;
  bool is_v2;
};

// Our own and those above it. A container may see its own at the top, under no name.
std::vector<GroupDirectory> memory_groups(const fs::path& root) {
  std::vector<GroupDirectory> groups;
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = split(line, ':');  // a number, controllers, the group
    if (fields.size() != 3 || !(fields[1].empty() || fields[1] == "memory")) continue;
    for (fs::path group = fs::path(fields[2]).relative_path();; group = group.parent_path()) {
      groups.push_back({root / "sys/fs/cgroup" / fields[1] / group, fields[1].empty()});
      if (group.empty()) break;
    }
  }
  return groups;
}

std::vector<ControlGroup> groups_with_limits(const fs::path& root) {
  std::vector<ControlGroup> groups;
  for (const auto& [dir, is_v2] : memory_groups(root)) {
    std::ifstream limit(dir / (is_v2 ? "memory.max" : "memory.limit_in_bytes"));
    if (std::uint64_t bytes = 0; limit >> bytes && bytes < physical_bytes()) {
      groups.push_back({bytes, dir / "memory.stat", is_v2 ? "anon" : "total_rss"});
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

std::uint64_t count_oom_kills(const fs::path& root) {
  for (const auto& [dir, is_v2] : memory_groups(root)) {
    const fs::path events = dir / (is_v2 ? "memory.events" : "memory.oom_control");
    if (const auto kills = number_named("oom_kill", events)) return *kills;
  }
  return number_named("oom_kill", root / "proc/vmstat").value_or(0);
}

ResidentSize resident_size(const fs::path& process) {
  static const auto page_bytes = static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
  std::array<char, 160> text{};
  const storage::File statm(process / "statm", O_RDONLY);
  if (!statm || pread(statm.fd(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* next = text.data();
  const auto take_bytes = [&] { return std::strtoull(next, &next, 10) * page_bytes; };
  take_bytes();  // the size of the address space
  const std::uint64_t resident = take_bytes();
  const std::uint64_t shared = std::min<std::uint64_t>(take_bytes(), resident);
  return {resident - shared, shared};
}

std::optional<std::uint64_t> proportional_size(const fs::path& process) {
  std::ifstream file(process / "smaps_rollup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("Pss:")) return std::strtoull(line.c_str() + 4, nullptr, 10) << 10;
  }
  return std::nullopt;
}

}  // namespace bw
