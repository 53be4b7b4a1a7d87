#include "runtime/input.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <blockwork/detail/file_stamps.hpp>
#include <filesystem>
#include <map>

#include "base/deadline.hpp"
#include "base/fd.hpp"
#include "base/threads.hpp"
#include "core/hash.hpp"
#include "objects/client.hpp"
#include "objects/shared.hpp"

namespace bw {
namespace {

constexpr std::size_t max_threads = 32;
// A web server has no listings, so each file's version takes a round trip. Apache serves 150
// requests at once by default.
constexpr std::size_t max_threads_for_urls = 128;

[[noreturn]] void cannot_read(const std::string& path, int error) {
  throw BadInput(fmt::format("{}: cannot be read: {}", path, std::strerror(error)));
}

struct Status {
  int error = 0;
  bool is_directory = false;
  bool is_copy = false;
  FileStamp stamp{};
  std::optional<std::vector<std::string>> entries{};  // the paths in a directory that is listed
};

// Asks the server, since a client of NFS may remember a file's stamp for a minute.
bool stat_afresh(const std::string& path, struct stat& status) {
  constexpr unsigned wanted = STATX_TYPE | STATX_SIZE | STATX_MTIME | STATX_CTIME | STATX_INO;
  struct statx about {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, wanted, &about) != 0) {
    // For a kernel without statx the C library stands in, but does not take that flag.
    if (errno != EINVAL || statx(AT_FDCWD, path.c_str(), 0, wanted, &about) != 0) return false;
  }
  status.st_dev = makedev(about.stx_dev_major, about.stx_dev_minor);
  status.st_ino = about.stx_ino;
  status.st_mode = about.stx_mode;
  status.st_size = static_cast<off_t>(about.stx_size);
  status.st_mtim = {about.stx_mtime.tv_sec, about.stx_mtime.tv_nsec};
  status.st_ctim = {about.stx_ctime.tv_sec, about.stx_ctime.tv_nsec};
  return true;
}

// Asks a folder that many files share, unless a link has led out of its file system.
detail::FileSystem file_system_of(const std::string& path, dev_t device,
                                  const std::string& folder) {
  using Known = objects::Shared<std::map<std::pair<dev_t, std::string>, detail::FileSystem>>;
  const std::pair key(device, folder);
  const auto known = Known::with([&](const auto& all) {
    return all.contains(key) ? std::optional(all.at(key)) : std::nullopt;
  });
  if (known) return *known;
  struct stat status {};
  Fd fd(open(folder.c_str(), O_PATH | O_CLOEXEC));
  if (fstat(fd.get(), &status) != 0 || status.st_dev != device) {
    fd = Fd(open(path.c_str(), O_PATH | O_CLOEXEC));
    if (!fd || fstat(fd.get(), &status) != 0) cannot_read(path, errno);
  }
  const detail::FileSystem found = detail::file_system_of(fd.get(), status);
  return Known::with([&](auto& all) { return all[key] = found; });
}

Status status_of(const std::string& path, const std::string& root) {
  if (objects::is_url(path)) {
    const std::optional<objects::Object> object = objects::Client().head(path);
    if (!object) return {ENOENT};
    return {.stamp = FileStamp::of_object(object->bytes, object->etag)};
  }
  struct stat status {};
  if (!stat_afresh(path, status)) return {errno};
  if (S_ISDIR(status.st_mode)) return {.is_directory = true};
  const std::string folder = root.empty() ? path.substr(0, path.rfind('/') + 1) + "." : root;
  const detail::FileSystem system = file_system_of(path, status.st_dev, folder);
  return {.is_copy = detail::may_be_a_copy(path, system),
          .stamp = detail::stamp_of_inode(status, system)};
}

// The deadline is for a few entries at a time, since a directory may have millions.
std::vector<std::string> entries_of(const std::string& directory) {
  constexpr int entries_in_a_step = 1024;
  struct Progress {
    std::optional<std::filesystem::directory_iterator> next;
    std::vector<std::string> paths;
  };
  const std::filesystem::directory_iterator end;
  const auto progress = std::make_shared<Progress>();
  while (progress->next != end) {
    wait_for_storage<JobFailed>(directory, [progress, directory, end] {
      std::error_code error;
      auto& next = progress->next ? *progress->next : progress->next.emplace(directory, error);
      for (int i = 0; !error && next != end && i < entries_in_a_step; ++i) {
        progress->paths.push_back(next->path());
        next.increment(error);
      }
      if (error) cannot_read(directory, error.value());
    });
  }
  return std::move(progress->paths);
}

// Nothing if there are many, or if it cannot be read. A store of Zarr 3 may have two directories
// for each chunk, and a deadline for each would cost more than reading it.
std::optional<std::vector<std::string>> few_entries_of(const std::string& directory) {
  constexpr std::size_t max_entries = 64;
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(directory.c_str()), closedir);
  std::vector<std::string> paths;
  while (stream && paths.size() <= max_entries) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) return errno == 0 ? std::optional(std::move(paths)) : std::nullopt;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") paths.push_back(fmt::format("{}/{}", directory, name));
  }
  return std::nullopt;
}

// `root` is the directory that is being listed, if any. Directories then come with their entries.
std::vector<Status> stat_all(std::span<const std::string> paths, const std::string& root = "") {
  const bool has_urls = std::ranges::any_of(paths, objects::is_url);
  const std::size_t threads = has_urls ? max_threads_for_urls : max_threads;
  const std::size_t max_in_batch = has_urls ? 1 : 16;
  const std::size_t in_batch =
      root.empty() ? max_in_batch
                   : std::clamp<std::size_t>(paths.size() / max_threads, 1, max_in_batch);
  std::vector<Status> all(paths.size());
  on_threads_as_needed((paths.size() + in_batch - 1) / in_batch, threads, [&](std::size_t batch) {
    const auto some =
        paths.subspan(batch * in_batch, std::min(in_batch, paths.size() - batch * in_batch));
    const auto found = std::make_shared<std::vector<Status>>();
    const auto look = [found, root, own = std::vector(some.begin(), some.end())] {
      for (const std::string& path : own) {
        Status& status = found->emplace_back(status_of(path, root));
        if (status.is_directory && !root.empty()) status.entries = few_entries_of(path);
      }
    };
    objects::is_url(some[0]) ? look() : wait_for_storage<JobFailed>(some[0], look);
    for (std::size_t i = 0; i < some.size(); ++i) {
      Status& status = all[batch * in_batch + i] = std::move((*found)[i]);
      if (status.is_copy) status.stamp = detail::stamp_of_contents(some[i], status.stamp);
      if (status.is_directory && !root.empty() && !status.entries)
        status.entries = entries_of(some[i]);
    }
  });
  return all;
}

}  // namespace

// Goes down one level at a time, so that the many small directories of a store are asked about
// together.
detail::Listing detail::list_files(const std::string& directory) {
  constexpr int max_depth = 16;  // symbolic links can make a cycle
  const std::size_t skipped = directory.size() + (directory.ends_with('/') ? 0 : 1);
  Listing listing;
  std::vector<std::string> next_level = entries_of(directory);
  for (int depth = 0; depth < max_depth && !next_level.empty(); ++depth) {
    const std::vector<std::string> entries = std::exchange(next_level, {});
    std::vector<Status> found = stat_all(entries, directory);
    for (std::size_t i = 0; i < entries.size(); ++i) {
      Status& status = found[i];
      if (status.error != 0) cannot_read(entries[i], status.error);
      if (status.entries) {
        std::ranges::move(*status.entries, std::back_inserter(next_level));
      } else {
        listing.emplace_back(entries[i].substr(skipped), status.stamp);
      }
    }
  }
  std::ranges::sort(listing, {}, &Listing::value_type::first);
  return listing;
}

FileStamp detail::stamp_of_listing(const Listing& listing) {
  FileStamp stamp{.version = digest_of(to_bytes(listing))};
  std::uint64_t kept_by_a_copy = 0;
  for (const auto& [name, of_file] : listing) {
    stamp.bytes += of_file.bytes;
    kept_by_a_copy = digest_of(to_bytes(kept_by_a_copy, name, of_file.bytes, of_file.modified_ns));
  }
  stamp.modified_ns = static_cast<std::int64_t>(kept_by_a_copy);
  return stamp;
}

std::vector<std::optional<FileStamp>> detail::find_stamps(std::span<const std::string> paths) {
  std::vector<std::optional<FileStamp>> stamps;
  for (const Status& status : stat_all(paths)) {
    const std::string& path = paths[stamps.size()];
    if (status.error == ENOENT) {
      stamps.emplace_back();
      continue;
    }
    if (status.error != 0) cannot_read(path, status.error);
    stamps.emplace_back(status.is_directory ? stamp_of_listing(list_files(path)) : status.stamp);
  }
  return stamps;
}

FileStamp FileStamp::of_object(std::int64_t bytes, const std::string& etag) {
  return {bytes, static_cast<std::int64_t>(hash_of(to_bytes(etag)).low >> 1)};
}

std::vector<FileStamp> FileStamp::of(std::span<const std::string> paths) {
  std::vector<FileStamp> stamps;
  for (const std::optional<FileStamp>& stamp : detail::find_stamps(paths)) {
    if (!stamp) cannot_read(paths[stamps.size()], ENOENT);
    stamps.push_back(*stamp);
  }
  return stamps;
}

void detail::refuse_change(const std::string& path, FileStamp then, FileStamp now) {
  throw BadInput(fmt::format(
      "{}: {}; start a new job{}", path, words_of_a_change,
      then != now && may_be_only_touched(then, now)
          ? ", or if only its permissions or links have changed, resume with --unchanged"
          : ""));
}

void detail::check_unchanged(const Rereadable& input) {
  std::vector<std::function<void()>> checks;
  for (const auto& [path, check] : input.checks) checks.push_back(check);
  in_parallel(checks.size(), 4, [&](std::size_t i) { checks[i](); });
  // A check vouches for the first stamp of its path. Any others must equal that one.
  std::map<std::string, FileStamp> present;
  std::vector<std::string> paths;
  for (const auto& [path, stamp] : input.inspected) {
    if (present.emplace(path, stamp).second && !input.checks.contains(path)) paths.push_back(path);
  }
  // An object that a listing shows as it was needs no request of its own.
  const auto listed = objects::Client().find_listed(paths);
  for (std::size_t i = 0; i < paths.size(); ++i) {
    const std::optional<objects::Object>& object = listed[i];
    if (object && FileStamp::of_object(object->bytes, object->etag) == present[paths[i]])
      paths[i].clear();
  }
  std::erase(paths, "");
  const std::vector<FileStamp> stamps = FileStamp::of(paths);
  for (std::size_t i = 0; i < paths.size(); ++i) present[paths[i]] = stamps[i];
  for (const auto& [path, stamp] : input.inspected) {
    if (present[path] != stamp) refuse_change(path, stamp, present[path]);
  }
}

Rereadable& detail::further_input_of_worker() {
  static Rereadable input;
  return input;
}

void check_inspected_input(const detail::Plan& plan) {
  if (plan.rereadable) detail::check_unchanged(*plan.rereadable);
}

}  // namespace bw
