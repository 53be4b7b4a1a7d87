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
  if (file) unlink(path.c_str());
  return file;
}

}  // namespace

SpillExtent SpillFile::write(const Bytes& bytes) {
  if (!file_) file_ = open_unnamed(dir_);
  if (!file_) fail("spill to", errno);
  const std::uint64_t room = whole_pages(bytes.size());
  const std::optional<std::size_t> gap = ranges_.reuse(room);
  const SpillExtent extent{gap ? *gap : ranges_.grow(room).value(), bytes.size()};
  if (file_.write(extent.offset, bytes.text())) return extent;
  const int error = errno;
  release(extent);
  file_.truncate(size());  // the store shares the disk, and has better use for the rest of it
  fail("spill to", error);
}

Bytes SpillFile::read(SpillExtent extent) const {
  errno = EIO;  // if the file is too short
  std::optional<Bytes> bytes = file_.read(extent.offset, extent.bytes);
  if (!bytes) fail("read back what was spilled to", errno);
  return std::move(*bytes);
}

void SpillFile::release(SpillExtent extent) {
  ranges_.free(extent.offset, whole_pages(extent.bytes));
  ranges_.shrink();
}

void SpillFile::fail(std::string_view action, int error) const {
  throw SpillFailed(fmt::format("cannot {} {}: {}", action, dir_.string(), std::strerror(error)));
}

}  // namespace bw::storage
