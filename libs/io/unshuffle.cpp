#include "io/unshuffle.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <queue>
#include <utility>
#include <vector>

#include "io/interleave.hpp"

namespace bw::io {
namespace {

// A buffer that is being overwritten from its start, while its old bytes are still being taken, in
// any order. They are kept in pages, and a page that is in the way moves to the place of one that
// has been taken.
class OverwrittenBuffer {
 public:
  static constexpr std::size_t page_bytes = 64 << 10;

  explicit OverwrittenBuffer(std::span<std::byte> bytes) : bytes_(bytes) {
    for (std::size_t first = 0; first < bytes.size(); first += page_bytes) {
      occupants_.push_back(pages_.size());
      pages_.push_back({pages_.size(), std::min(page_bytes, bytes.size() - first)});
    }
    // The last place may be too short for another page.
    move_out(pages_.size() - 1);
  }

  // The old bytes from this offset to the end of their page. Valid until overwrite() is called.
  std::span<const std::byte> old_bytes(std::size_t offset) const {
    const std::size_t skipped = offset % page_bytes;
    return {address_of(pages_[offset / page_bytes].place) + skipped,
            std::min(page_bytes - skipped, bytes_.size() - offset)};
  }

  // Says that some of those are no longer needed. Each may be taken once.
  void take(std::size_t offset, std::size_t bytes) {
    Page& page = pages_[offset / page_bytes];
    page.bytes_left -= bytes;
    if (page.bytes_left > 0) return;
    occupants_[page.place] = nobody;
    free_places_.push(page.place);
  }

  // The next bytes of the buffer, for the caller to overwrite.
  std::span<std::byte> overwrite(std::size_t bytes) {
    std::size_t place = cleared_places();
    written_bytes_ += bytes;
    for (; place < cleared_places(); ++place) move_out(place);
    return bytes_.subspan(written_bytes_ - bytes, bytes);
  }

 private:
  static constexpr std::size_t nobody = SIZE_MAX;
  struct Page {
    std::size_t place;  // those beyond the buffer's own are spare ones
    std::size_t bytes_left;
  };

  std::size_t cleared_places() const { return (written_bytes_ + page_bytes - 1) / page_bytes; }
  std::byte* address_of(std::size_t place) const {
    return place < pages_.size() ? &bytes_[place * page_bytes]
                                 : spare_[place - pages_.size()].get();
  }

  void move_out(std::size_t place) {
    const std::size_t page = std::exchange(occupants_[place], nobody);
    if (page == nobody) return;
    const std::size_t target = take_free_place();
    std::memcpy(address_of(target), address_of(place),
                std::min(page_bytes, bytes_.size() - page * page_bytes));
    occupants_[target] = page;
    pages_[page].place = target;
  }

  // Takes the last free place, since that is the last to be overwritten.
  std::size_t take_free_place() {
    if (free_places_.empty() || free_places_.top() < std::min(cleared_places(), pages_.size())) {
      spare_.push_back(std::make_unique_for_overwrite<std::byte[]>(page_bytes));
      occupants_.push_back(nobody);
      return occupants_.size() - 1;
    }
    const std::size_t place = free_places_.top();
    free_places_.pop();
    return place;
  }

  std::span<std::byte> bytes_;
  std::size_t written_bytes_ = 0;
  std::vector<Page> pages_;
  std::vector<std::size_t> occupants_;  // the page in each place
  std::priority_queue<std::size_t> free_places_;
  std::vector<std::unique_ptr<std::byte[]>> spare_;
};

}  // namespace

void unshuffle(std::span<const std::byte> in, std::size_t element_bytes, std::span<std::byte> out) {
  const std::size_t count = element_bytes > 1 ? in.size() / element_bytes : 0;
  std::vector<const std::byte*> planes(count > 0 ? element_bytes : 0);
  for (std::size_t byte = 0; byte < planes.size(); ++byte) planes[byte] = &in[byte * count];
  interleave(planes, count, out.data(), in.size() >= min_cold_bytes);
  // What does not make a whole element is stored as it is.
  std::ranges::copy(in.subspan(count * element_bytes), out.data() + count * element_bytes);
}

void unshuffle_in_place(std::span<std::byte> bytes, std::size_t element_bytes) {
  const std::size_t count = element_bytes > 1 ? bytes.size() / element_bytes : 0;
  if (count == 0) return;
  OverwrittenBuffer buffer(bytes.first(count * element_bytes));
  std::vector<const std::byte*> planes(element_bytes);
  for (std::size_t first = 0; first < count;) {
    std::size_t step = count - first;  // elements whose bytes lie in one page of each plane
    for (std::size_t byte = 0; byte < element_bytes; ++byte) {
      step = std::min(step, buffer.old_bytes(byte * count + first).size());
    }
    const std::span<std::byte> out = buffer.overwrite(step * element_bytes);
    for (std::size_t byte = 0; byte < element_bytes; ++byte) {
      planes[byte] = buffer.old_bytes(byte * count + first).data();
    }
    interleave(planes, step, out.data());
    for (std::size_t byte = 0; byte < element_bytes; ++byte)
      buffer.take(byte * count + first, step);
    first += step;
  }
}

}  // namespace bw::io
