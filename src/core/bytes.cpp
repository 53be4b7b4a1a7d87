#include <algorithm>
#include <blockwork/bytes.hpp>
#include <memory>
#include <new>

#include "core/buffer_cache.hpp"

namespace bw {

void Bytes::allocate(std::size_t size) {
  if (size == 0) return;
  const BufferCache::Size room = BufferCache::size_for(sizeof(Buffer) + size);
  size_ = size;
  buffer_ = new (BufferCache::allocate(room)) Buffer{1, room.shelf, room.bytes - sizeof(Buffer)};
  data_ = reinterpret_cast<std::byte*>(buffer_ + 1);
}

Bytes Bytes::copy_of(std::string_view text) {
  Bytes bytes(text.size());
  if (!text.empty()) std::memcpy(bytes.data_, text.data(), text.size());
  return bytes;
}

Bytes Bytes::joined(std::span<const Bytes> parts) {
  if (parts.size() == 1) return parts[0];
  std::size_t size = 0;
  for (const Bytes& part : parts) size += part.size_;
  Bytes whole(size);
  std::byte* next = whole.data_;
  for (const Bytes& part : parts) next = std::copy_n(part.data_, part.size_, next);
  return whole;
}

std::byte* Bytes::lengthen(std::size_t more) {
  const bool fits =
      data_ == reinterpret_cast<std::byte*>(buffer_ + 1) && size_ + more <= buffer_->capacity;
  if (!fits) {
    Bytes larger(size_ + std::max(size_, more));
    if (size_ > 0) std::memcpy(larger.data_, data_, size_);
    larger.size_ = size_;
    swap(larger);
  }
  return data_ + std::exchange(size_, size_ + more);
}

void Bytes::release(Buffer* buffer) {
  // The only user of a buffer cannot race with another, so it skips the atomic decrement.
  if (buffer->users.load(std::memory_order_acquire) == 1 ||
      buffer->users.fetch_sub(1, std::memory_order_acq_rel) == 1) {
    BufferCache::free(buffer, {sizeof(Buffer) + buffer->capacity, buffer->shelf});
  }
}

}  // namespace bw
