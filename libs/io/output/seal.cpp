#include "io/output/seal.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "io/output/files.hpp"

namespace bw::io {
namespace {

constexpr long ns_per_ms = 1'000'000;

// One file that bears a seal, and what else that seal covers.
struct Bearer {
  fs::path file;
  std::string covered{};
};

// Returns the entries of a folder in order, or nothing if there are too many. Hidden files, such as
// those of a file browser, do not count.
std::optional<std::vector<fs::path>> entries_of(const fs::path& folder, Depth depth) {
  std::vector<fs::path> entries;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (depth == Depth::quick && entries.size() == max_files_in_a_quick_look) return std::nullopt;
    if (!entry.path().filename().native().starts_with('.')) entries.push_back(entry);
  }
  std::ranges::sort(entries);
  return entries;
}

// Describes a folder of a store, and adds the bearers that it finds below that. Returns false if it
// has left anything out.
bool describe(const fs::path& folder, Depth depth, std::string& text, std::vector<Bearer>& bearers,
              const std::function<void()>& on_file) {
  const std::optional<std::vector<fs::path>> entries = entries_of(folder, depth);
  if (!entries) return false;
  for (const fs::path& entry : *entries) {
    if (entry.filename() == "zarr.json") continue;
    on_file();
    text += entry.filename().native();
    struct stat about {};
    if (::lstat(entry.c_str(), &about) != 0 || !S_ISDIR(about.st_mode)) {
      text += fmt::format(" {} {}.{}", about.st_size, about.st_mtim.tv_sec, about.st_mtim.tv_nsec);
    } else if (Bearer array{entry / "zarr.json"}; fs::exists(array.file)) {
      if (describe(entry, depth, array.covered, bearers, on_file)) bearers.push_back(array);
    } else if (!describe(entry, depth, text, bearers, on_file)) {
      return false;
    }
    text += '/';
  }
  return true;
}

// Throws fs::filesystem_error.
std::vector<Bearer> bearers_of(const fs::path& output, Depth depth,
                               const std::function<void()>& on_file) {
  if (!fs::is_directory(output)) return {{output}};
  std::vector<Bearer> bearers;
  Bearer root{output / "zarr.json"};
  if (describe(output, depth, root.covered, bearers, on_file)) bearers.push_back(root);
  return bearers;
}

std::uint64_t checksum_of(const Bearer& bearer, off_t size, timespec time) {
  return hash_of(to_bytes(bearer.covered, size, time.tv_sec, time.tv_nsec / ns_per_ms)).low;
}

// Those digits are never all zero, as they are in a time that has been rounded.
timespec with_checksum(const Bearer& bearer, off_t size, timespec time) {
  const auto digits = static_cast<long>(1 + checksum_of(bearer, size, time) % (ns_per_ms - 1));
  return {time.tv_sec, time.tv_nsec / ns_per_ms * ns_per_ms + digits};
}

bool has_it_in_its_time(const Bearer& bearer, const struct stat& about) {
  return about.st_mtim.tv_nsec == with_checksum(bearer, about.st_size, about.st_mtim).tv_nsec;
}

fs::path list_of_seals() {
  if (const char* state = std::getenv("XDG_STATE_HOME"); state != nullptr && *state == '/') {
    return fs::path(state) / "blockwork/seals";
  }
  const char* home = std::getenv("HOME");
  return home == nullptr ? "" : fs::path(home) / ".local/state/blockwork/seals";
}

std::string line_in_list(const Bearer& bearer, const struct stat& about) {
  return fmt::format("{:016x}", checksum_of(bearer, about.st_size, about.st_mtim));
}

// If this fails, the output is as good as ever, and only no job will replace it.
void add_to_list(const std::string& line) {
  std::error_code ignored;
  fs::create_directories(list_of_seals().parent_path(), ignored);
  std::ofstream(list_of_seals(), std::ios::app) << line + '\n';
}

bool is_in_list(const std::string& wanted) {
  std::ifstream list(list_of_seals());
  for (std::string line; std::getline(list, line);) {
    if (line.ends_with(wanted)) return true;
  }
  return false;
}

void seal_one(const Destination& destination, const Bearer& bearer) {
  const OpenFile file(destination, bearer.file, O_RDONLY | O_NOFOLLOW);
  file.sync();  // on NFS, a write that was still to come would set the time again
  struct stat about {};
  const auto set_time = [&](timespec time) {
    const std::array<timespec, 2> times{{{0, UTIME_OMIT}, time}};
    ::futimens(file.fd(), times.data());
    destination.check(::fstat(file.fd(), &about) == 0);
  };
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  set_time(with_checksum(bearer, static_cast<off_t>(file.size()), now));
  if (!has_it_in_its_time(bearer, about)) {
    // An edit must get a later time, and FAT counts in steps of two seconds.
    set_time({now.tv_sec - 2, 0});
    add_to_list(line_in_list(bearer, about));
  }
  file.sync();
}

}  // namespace

void seal(const Destination& destination, const fs::path& output) try {
  const auto count_progress = [&] { destination.count_progress(); };
  for (const Bearer& bearer : bearers_of(output, Depth::full, count_progress)) {
    seal_one(destination, bearer);
  }
} catch (const fs::filesystem_error& error) {
  destination.fail(error.code().message());
}

bool is_sealed(const Destination& destination, const fs::path& output, Depth depth) try {
  const auto count_progress = [&] { destination.count_progress(); };
  return std::ranges::all_of(bearers_of(output, depth, count_progress), [](const Bearer& bearer) {
    struct stat about {};
    return ::lstat(bearer.file.c_str(), &about) == 0 &&
           (has_it_in_its_time(bearer, about) || is_in_list(line_in_list(bearer, about)));
  });
} catch (const fs::filesystem_error&) {
  return false;
}

}  // namespace bw::io
