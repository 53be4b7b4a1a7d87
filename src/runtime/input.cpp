#include "runtime/input.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "base/deadline.hpp"
#include "base/threads.hpp"
#include "core/hash.hpp"
#include "objects/client.hpp"

namespace bw {
namespace {

[[noreturn]] void cannot_read(const std::string& path, int error) {
  throw BadInput(fmt::format("{}: cannot be read: {}", path, std::strerror(error)));
}

struct Status {
  int error = 0;
  bool is_directory = false;
  FileStamp stamp;
};

// Asks the server, since a client of NFS may remember a file's stamp for a minute.
Status status_of(const std::string& path) {
  if (objects::is_url(path)) {
    const std::optional<objects::Object> object = objects::Client().head(path);
    return object ? Status{0, false, FileStamp::of_object(object->bytes, object->etag)}
                  : Status{ENOENT};
  }
  constexpr unsigned wanted = STATX_TYPE | STATX_SIZE | STATX_MTIME;
  struct statx about {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, wanted, &about) != 0) {
    // For a kernel without statx the C library stands in, but does not take that flag.
    if (errno != EINVAL || statx(AT_FDCWD, path.c_str(), 0, wanted, &about) != 0) return {errno};
  }
  return {0,
          S_ISDIR(about.stx_mode),
          {static_cast<std::int64_t>(about.stx_size),
           about.stx_mtime.tv_sec * 1'000'000'000 + about.stx_mtime.tv_nsec}};
}

std::vector<Status> stat_all(std::span<const std::string> paths) {
  constexpr std::size_t max_threads = 32;
  const std::size_t in_batch = std::ranges::any_of(paths, objects::is_url) ? 1 : 16;
  std::vector<Status> all(paths.size());
  in_parallel((paths.size() + in_batch - 1) / in_batch, max_threads, [&](std::size_t batch) {
    const auto some =
        paths.subspan(batch * in_batch, std::min(in_batch, paths.size() - batch * in_batch));
    const auto found = std::make_shared<std::vector<Status>>();
    const auto look = [found, own = std::vector(some.begin(), some.end())] {
      std::ranges::transform(own, std::back_inserter(*found), status_of);
    };
    objects::is_url(some[0]) ? look() : wait_for_storage<JobFailed>(some[0], look);
    std::ranges::copy(*found, &all[batch * in_batch]);
  });
  return all;
}

// Goes down one level at a time, so that the many small directories of a store are asked about
// together.
FileStamp stamp_of_directory(const std::string& root) {
  constexpr int max_depth = 16;  // symbolic links can make a cycle
  std::int64_t bytes = 0;
  std::uint64_t digest = 0;  // a sum, so that the order of a listing does not matter
  std::vector<std::string> directories{root};
  for (int depth = 0; depth < max_depth && !directories.empty(); ++depth) {
    std::vector<std::string> entries;
    for (const std::string& directory : std::exchange(directories, {})) {
      std::error_code error;
      for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
           entry.increment(error)) {
        entries.push_back(entry->path());
      }
      if (error) cannot_read(directory, error.value());
    }
    const std::vector<Status> found = stat_all(entries);
    for (std::size_t i = 0; i < entries.size(); ++i) {
      if (found[i].error != 0) cannot_read(entries[i], found[i].error);
      if (found[i].is_directory) {
        directories.push_back(entries[i]);
        continue;
      }
      bytes += found[i].stamp.bytes;
      digest += hash_of(to_bytes(entries[i].substr(root.size()), found[i].stamp)).low;
    }
  }
  return {bytes, static_cast<std::int64_t>(digest)};
}

}  // namespace

FileStamp FileStamp::of_object(std::int64_t bytes, const std::string& etag) {
  return {bytes, static_cast<std::int64_t>(hash_of(to_bytes(etag)).low >> 1)};
}

std::vector<FileStamp> FileStamp::of(std::span<const std::string> paths) {
  std::vector<FileStamp> stamps;
  for (const Status& status : stat_all(paths)) {
    const std::string& path = paths[stamps.size()];
    if (status.error != 0) cannot_read(path, status.error);
    stamps.push_back(status.is_directory ? stamp_of_directory(path) : status.stamp);
  }
  return stamps;
}

void check_inspected_input(const detail::Plan& plan) {
  if (!plan.rereadable) return;
  std::map<std::string, FileStamp> present;
  std::vector<std::string> paths;
  for (const auto& [path, stamp] : plan.rereadable->inspected) {
    if (!plan.rereadable->checks.contains(path) && present.try_emplace(path).second)
      paths.push_back(path);
  }
  std::vector<FileStamp> stamps;
  std::vector<std::function<void()>> checks{[&] { stamps = FileStamp::of(paths); }};
  for (const auto& [path, check] : plan.rereadable->checks) checks.push_back(check);
  in_parallel(checks.size(), 8, [&](std::size_t i) { checks[i](); });
  for (std::size_t i = 0; i < paths.size(); ++i) present[paths[i]] = stamps[i];
  for (const auto& [path, stamp] : plan.rereadable->inspected) {
    if (!present.contains(path) || present[path] == stamp) continue;
    throw BadInput(fmt::format("{}: changed while it was being read; start a new job", path));
  }
}

}  // namespace bw
