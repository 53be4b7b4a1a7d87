#include "storage/spill_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace bw::storage {
namespace {

// A write that begins or ends inside a page has to read that page first.
std::uint64_t whole_pages(std::uint64_t bytes) {
  constexpr std::uint64_t page_bytes = 4096;
  return std::max((bytes + page_bytes - 1) / page_bytes * page_bytes, page_bytes);
}

File open_unnamed(const Path& dir) {
  const Path path = scratch_name(dir / "spill");
  File file(path, O_RDWR | O_CREAT | O_EXCL);
  if (file) unlink(through_held(path).c_str());
  return file;
}

}  // namespace

SpillExtent SpillFile::write(const Bytes& bytes) {
  if (!file_) file_ = open_unnamed(dir_);
  if (!file_) fail("spill to", errno);
  const SpillExtent extent = allocate(bytes.size());
  if (file_.write(extent.offset, bytes.text())) return extent;
  const int error = errno;
  release(extent);
  file_.truncate(end_);  // the store shares the disk, and has better use for the rest of it
  fail("spill to", error);
}

Bytes SpillFile::read(SpillExtent extent) const {
  errno = EIO;  // if the file is too short
  std::optional<Bytes> bytes = file_.read(extent.offset, extent.bytes);
  if (!bytes) fail("read back what was spilled to", errno);
  return std::move(*bytes);
}

// Takes the smallest gap that will do.
SpillExtent SpillFile::allocate(std::uint64_t bytes) {
  const std::uint64_t room = whole_pages(bytes);
  const auto gap = gaps_by_size_.lower_bound({room, 0});
  if (gap == gaps_by_size_.end()) return {std::exchange(end_, end_ + room), bytes};
  const auto [size, offset] = *gap;
  remove_gap(offset);
  if (size > room) release({offset + room, size - room});
  return {offset, bytes};
}

void SpillFile::release(SpillExtent extent) {
  std::uint64_t begin = extent.offset;
  std::uint64_t end = begin + whole_pages(extent.bytes);
  if (const auto after = gaps_.find(end); after != gaps_.end()) {
    end += after->second;
    remove_gap(after->first);
  }
  if (auto before = gaps_.lower_bound(begin); before != gaps_.begin()) {
    --before;
    if (before->first + before->second == begin) remove_gap(begin = before->first);
  }
  if (end == end_) {
    end_ = begin;
  } else {
    gaps_[begin] = end - begin;
    gaps_by_size_.emplace(end - begin, begin);
  }
}

void SpillFile::remove_gap(std::uint64_t offset) {
  gaps_by_size_.erase({gaps_.extract(offset).mapped(), offset});
}

void SpillFile::fail(std::string_view action, int error) const {
  throw SpillFailed(fmt::format("cannot {} {}: {}", action, dir_.string(), std::strerror(error)));
}

}  // namespace bw::storage
