#include "census/input/mapped_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cstring>

namespace census {
namespace {

// What stays mapped counts as the worker's memory, so it is kept to a share of what the worker
// uses.
constexpr std::int64_t least_budget_bytes = 8 << 20;
constexpr std::int64_t most_budget_bytes = 512 << 20;
constexpr std::int64_t overhead_bytes = 64 << 10;  // for each mapping, which bounds their number

[[noreturn]] void cannot_read(const std::string& path, int error) {
  throw bw::BadInput(fmt::format("{}: cannot be read: {}", path, std::strerror(error)));
}

std::shared_ptr<const std::byte> map_stretch(const std::string& path, std::int64_t offset,
                                             std::int64_t bytes) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) cannot_read(path, errno);
  const std::int64_t lead = offset % sysconf(_SC_PAGESIZE);
  const std::size_t length = lead + bytes;
  void* const start = mmap(nullptr, length, PROT_READ, MAP_PRIVATE, descriptor, offset - lead);
  const int error = errno;
  close(descriptor);
  if (start == MAP_FAILED) cannot_read(path, error);
  std::shared_ptr<const std::byte> stretch(static_cast<const std::byte*>(start) + lead,
                                           [=](const std::byte*) { munmap(start, length); });
  // A failed read shows here as an error rather than later as a signal. Older kernels refuse the
  // advice, and read each page as it is touched.
  if (madvise(start, length, MADV_POPULATE_READ) != 0 && errno == EFAULT) cannot_read(path, EIO);
  return stretch;
}

}  // namespace

FileStamp FileStamp::of(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) cannot_read(path, errno);
  return {status.st_size, status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

std::shared_ptr<const std::byte> Mappings::map(const std::string& path, std::int64_t offset,
                                               std::int64_t bytes, std::int64_t used_bytes) {
  used_bytes_ += used_bytes;
  const Stretch stretch{offset, bytes, path};
  if (const auto known = mapped_.find(stretch); known != mapped_.end()) return known->second;

  std::shared_ptr<const std::byte> cells = map_stretch(path, offset, bytes);
  if (used_bytes == bytes) return cells;  // no other block wants it
  mapped_.emplace(stretch, cells);
  oldest_first_.push_back(stretch);
  mapped_bytes_ += bytes + overhead_bytes;
  // Each cell is mapped twice, for the rim and for the sweep: a quarter of that is half the input.
  while (mapped_bytes_ > std::min(least_budget_bytes + used_bytes_ / 4, most_budget_bytes)) {
    mapped_bytes_ -= oldest_first_.front().bytes + overhead_bytes;
    mapped_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return cells;
}

}  // namespace census
