#include "io/formats/zarr_copies.hpp"

#include <pthread.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "io/input_file.hpp"

namespace bw::io {
namespace {

namespace fs = std::filesystem;

// The time of the inode's last change, since a tool that copies files may set the other one back.
std::optional<std::int64_t> changed_at_ns(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec;
}

struct Watched {
  std::mutex mutex;
  std::map<std::string, std::int64_t> latest_change_ns;  // by directory

  static Watched& by_process() {
    static Watched& watched = *[] {
      const auto unlock = [] { by_process().mutex.unlock(); };
      pthread_atfork([] { by_process().mutex.lock(); }, unlock, unlock);
      return new Watched;  // never destroyed, as other threads may still read at exit
    }();
    return watched;
  }
};

}  // namespace

// The files' own times are the measure, since the file system may have another clock than ours.
void watch_zarr_copy(const std::string& directory) {
  constexpr int max_depth = 16;  // symbolic links can make a cycle
  std::int64_t latest_ns = changed_at_ns(directory).value_or(0);
  std::error_code error;
  fs::recursive_directory_iterator entry(directory, fs::directory_options::follow_directory_symlink,
                                         error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    latest_ns = std::max(latest_ns, changed_at_ns(entry->path()).value_or(0));
    if (entry.depth() == max_depth) entry.disable_recursion_pending();
  }
  if (error) refuse(directory, "cannot be read: " + error.message());
  Watched& watched = Watched::by_process();
  const std::lock_guard lock(watched.mutex);
  watched.latest_change_ns[directory] = latest_ns;
}

void check_zarr_copy(const std::string& directory, const std::string& chunk_path) {
  Watched& watched = Watched::by_process();
  std::unique_lock lock(watched.mutex);
  const auto found = watched.latest_change_ns.find(directory);
  if (found == watched.latest_change_ns.end()) return;
  const std::int64_t latest_ns = found->second;
  lock.unlock();
  // Removing a file changes the directory that held it.
  for (fs::path path = chunk_path; path.native().size() >= directory.size();
       path = path.parent_path()) {
    const std::optional<std::int64_t> at_ns = changed_at_ns(path);
    if (!at_ns) continue;
    if (*at_ns <= latest_ns) return;
    break;
  }
  refuse_as_changed(chunk_path);
}

}  // namespace bw::io
