#include "io/output/file_checksum.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/threads.hpp"
#include "io/huge_pages.hpp"
#include "io/output/direct_file.hpp"

namespace bw::io {
namespace {

constexpr std::uint64_t cached_step_bytes = 256 << 10;  // which stay in the processor's cache

struct Range {
  std::size_t file = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  Checksum found{};
};

// Whether the page cache has the page in the middle of a full range. The ends say less, since a
// neighbor's read-ahead may have brought them in.
bool is_cached(const Fd& file, const Range& range) {
  const auto middle = static_cast<off_t>(range.offset + checked_range_bytes / 2);
  void* const page = ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.get(), middle);
  if (page == MAP_FAILED) return true;
  unsigned char state = 1;
  ::mincore(page, 1, &state);
  ::munmap(page, 1);
  return (state & 1) != 0;
}

// The kernel pins a buffer for each direct read, which is far cheaper with huge pages.
char* page_aligned_buffer(std::size_t bytes) {
  thread_local Bytes room;
  if (room.size() < bytes + page_bytes) {
    room = Bytes(bytes + page_bytes);
    advise_huge_pages({room.data(), room.size()});
  }
  return align_for_direct({reinterpret_cast<char*>(room.data()), room.size()}, 0, bytes).data();
}

// It goes on from what has been found already. On failure errno says why.
bool read_rest(const Fd& file, Range& range, std::uint64_t step_bytes) {
  step_bytes = std::min(step_bytes, range.size);
  char* const buffer = page_aligned_buffer(step_bytes);
  while (range.found.size < range.size) {
    const ssize_t count =
        ::pread(file.get(), buffer, std::min(step_bytes, range.size - range.found.size),
                static_cast<off_t>(range.offset + range.found.size));
    if (count == 0) break;
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) range.found.append(checksum_of({buffer, static_cast<std::size_t>(count)}));
  }
  return true;
}

// Filling the page cache would cost the processor several times as much as the checksum does. A
// direct read that fails is repeated in the ordinary way, which reports a lasting error.
bool read(const fs::path& path, Range& range) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file) return false;
  if (range.size == checked_range_bytes && !is_cached(file, range) &&
      ::fcntl(file.get(), F_SETFL, O_DIRECT) == 0) {
    if (read_rest(file, range, checked_range_bytes)) return true;
    ::fcntl(file.get(), F_SETFL, 0);
  }
  return read_rest(file, range, cached_step_bytes);
}

}  // namespace

std::optional<std::vector<Checksum>> checksums_of_files(const Destination& destination,
                                                        std::span<const FileToRead> files) {
  std::vector<Range> ranges;
  for (std::size_t file = 0; file < files.size(); ++file) {
    for (std::uint64_t at = 0; at < files[file].size; at += checked_range_bytes) {
      ranges.push_back(
          {file, files[file].offset + at, std::min(checked_range_bytes, files[file].size - at)});
    }
  }
  std::atomic<int> error = 0;
  in_parallel(ranges.size(), destination.area().threads(), [&](std::size_t i) {
    if (error == 0 && !read(files[ranges[i].file].path, ranges[i])) error = errno;
    destination.count_progress();
  });
  if (error != 0) {
    errno = error;
    return std::nullopt;
  }
  std::vector<Checksum> checksums(files.size());
  for (const Range& range : ranges) checksums[range.file].append(range.found);
  return checksums;
}

std::string size_and_time(const fs::path& file) {
  struct stat about {};
  return ::lstat(file.c_str(), &about) == 0 ? size_and_time(about) : "";
}

std::string size_and_time(const struct stat& about) {
  return size_and_time(about.st_size, about.st_mtim);
}

std::string size_and_time(std::uint64_t size, const timespec& modified) {
  return fmt::format("{} {}.{}", size, modified.tv_sec, modified.tv_nsec);
}

}  // namespace bw::io
