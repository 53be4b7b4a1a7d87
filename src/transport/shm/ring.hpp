#pragma once

// A stream of bytes from one process to another, through a ring buffer in memory that they share.
// There are no locks. The writer copies bytes in and only then publishes them with one store, so
// the reader never sees a write that was cut short, and either process may die at any moment.

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/require.hpp"

namespace bw {

// Positions count bytes since the stream began. Zeroed memory is an empty ring. Each end writes to
// its own pair of cache lines, since processors fetch lines in pairs.
struct RingHeader {
  alignas(128) std::atomic<std::uint64_t> written;
  std::atomic<std::uint64_t> origin;    // the position that lies at the start of the buffer
  std::atomic<bool> writer_wants_room;  // the reader should wake the writer when it frees some
  alignas(128) std::atomic<std::uint64_t> read;
};

struct Ring {
  RingHeader* header = nullptr;
  std::span<std::byte> buffer;  // its size is a power of two

  // The buffer from `position` on, up to `max_bytes` or to its end, whichever comes first.
  std::span<std::byte> at(std::uint64_t position, std::uint64_t max_bytes) const {
    const std::uint64_t origin = header->origin.load(std::memory_order_relaxed);
    const std::span<std::byte> rest = buffer.subspan((position - origin) & (buffer.size() - 1));
    return rest.first(std::min<std::uint64_t>(rest.size(), max_bytes));
  }
};

class RingWriter {
 public:
  explicit RingWriter(Ring ring) : ring_(ring) {}

  // Where to put the next bytes, at most `max_bytes` of them. It is empty if the ring is full.
  std::span<std::byte> room(std::uint64_t max_bytes) {
    // The reader's position is a cache miss, so it is looked up only when it can matter.
    const bool is_far_in = written_ - origin_ >= rewind_after_bytes;
    if (is_far_in || free_bytes() < max_bytes) read_ = ring_.header->read.load();
    if (is_far_in && read_ == written_) rewind();
    return ring_.at(written_, std::min(free_bytes(), max_bytes));
  }

  // Hands the first `bytes` of the last room() to the reader.
  void publish(std::uint64_t bytes) { ring_.header->written.store(written_ += bytes); }

  void set_wants_room(bool wants) const { ring_.header->writer_wants_room.store(wants); }

 private:
  static constexpr std::uint64_t rewind_after_bytes = 16 << 10;

  std::uint64_t free_bytes() const { return ring_.buffer.size() - (written_ - read_); }

  // An empty ring starts again at the beginning of its buffer. So a ring takes only as many pages,
  // and as much of the cache, as its longest backlog. The reader does not use the origin while the
  // ring is empty.
  void rewind() { ring_.header->origin.store(origin_ = written_, std::memory_order_relaxed); }

  Ring ring_;
  std::uint64_t written_ = 0;
  std::uint64_t origin_ = 0;
  std::uint64_t read_ = 0;  // when it was last looked up
};

class RingReader {
 public:
  explicit RingReader(Ring ring) : ring_(ring) {}

  // The next bytes, at most `max_bytes` of them. They stay valid until they are released.
  std::span<const std::byte> peek(std::uint64_t max_bytes) const {
    const std::uint64_t unread = ring_.header->written.load() - read_;
    if (unread == 0) return {};
    BW_REQUIRE(unread <= ring_.buffer.size());
    return ring_.at(read_, std::min(unread, max_bytes));
  }

  // Gives the first `bytes` of the last peek() back to the writer.
  void release(std::uint64_t bytes) { ring_.header->read.store(read_ += bytes); }

  bool writer_wants_room() const { return ring_.header->writer_wants_room.load(); }

 private:
  Ring ring_;
  std::uint64_t read_ = 0;
};

}  // namespace bw
