#include "runtime/machine/staging_area.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

#include "base/shared_memory.hpp"

namespace bw {
namespace {

// Each state is preceded by one of these.
struct alignas(64) Header {
  std::atomic<bool> is_dropped;
};

Header& header_at(std::byte* memory, std::uint64_t offset) {
  return *reinterpret_cast<Header*>(memory + offset);
}

// Extents are whole pages, so that freeing one leaves its neighbors alone.
std::uint64_t room_for(std::uint64_t bytes) {
  static const std::uint64_t page = sysconf(_SC_PAGESIZE);
  return (sizeof(Header) + bytes + page - 1) / page * page;
}

std::uint64_t end_of(StagingArea::Extent extent) { return extent.offset + room_for(extent.bytes); }

// Frees an extent's pages, except for that of its header. This is done in steps, since the node's
// other threads cannot map memory during one.
void free_pages(std::byte* memory, StagingArea::Extent extent) {
  constexpr std::uint64_t step = StagingArea::resident_bytes;
  const std::uint64_t end = end_of(extent);
  for (std::uint64_t at = std::max(extent.offset + room_for(0), step); at < end; at += step) {
    madvise(memory + at, std::min(step, end - at), MADV_REMOVE);
  }
}

}  // namespace

StagingArea::StagingArea(std::size_t capacity_bytes)
    : memory_(std::static_pointer_cast<std::byte>(try_map_shared(capacity_bytes))) {
  if (memory_) capacity_bytes_ = capacity_bytes;
}

std::optional<Bytes> StagingArea::reserve(std::size_t bytes) {
  while (!published_.empty() && header_at(memory_.get(), published_.front().offset).is_dropped) {
    published_.pop_front();
  }
  reserved_.reset();
  const std::optional<std::uint64_t> offset = find_room(room_for(bytes));
  if (!offset) return std::nullopt;
  reserved_ = {*offset, bytes};
  return Bytes::adopt({memory_.get() + *offset + sizeof(Header), bytes}, [] {});
}

// The area is a ring that wraps around as early as it can, so that the same few pages are used
// again.
std::optional<std::uint64_t> StagingArea::find_room(std::uint64_t bytes) const {
  std::uint64_t begin = 0;
  std::uint64_t limit = capacity_bytes_;
  if (!published_.empty()) {
    const Extent oldest = published_.front();
    const Extent newest = published_.back();
    const bool has_wrapped = newest.offset < oldest.offset;
    if (!has_wrapped && end_of(newest) + bytes > resident_bytes && bytes <= oldest.offset) return 0;
    begin = end_of(newest);
    if (has_wrapped) limit = oldest.offset;
  }
  return begin + bytes <= limit ? std::optional(begin) : std::nullopt;
}

std::optional<StagingArea::Extent> StagingArea::publish(const Bytes& state) {
  if (!reserved_ || state.data() != memory_.get() + reserved_->offset + sizeof(Header)) {
    return std::nullopt;
  }
  header_at(memory_.get(), reserved_->offset).is_dropped = false;
  published_.push_back(*reserved_);
  return std::exchange(reserved_, std::nullopt);
}

void StagingArea::stop_inheriting() const {
  if (memory_) madvise(memory_.get(), capacity_bytes_, MADV_DONTFORK);
}

void StagingArea::unmap_in_child() const {
  if (memory_) munmap(memory_.get(), capacity_bytes_);
}

Bytes StagingArea::take(Extent extent) const {
  if (extent.offset >= capacity_bytes_ || extent.bytes >= capacity_bytes_ ||
      end_of(extent) > capacity_bytes_ || extent.offset % room_for(0) != 0) {
    throw Malformed("a saved state lies outside the staging area");
  }
  return Bytes::adopt({memory_.get() + extent.offset + sizeof(Header), extent.bytes},
                      [memory = memory_, extent] {
                        free_pages(memory.get(), extent);
                        header_at(memory.get(), extent.offset).is_dropped = true;
                      });
}

}  // namespace bw
