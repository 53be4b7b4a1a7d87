#include <algorithm>
#include <blockwork/bytes.hpp>
#include <new>

#include "core/buffer_cache.hpp"

namespace bw {

Bytes::Bytes(std::size_t size) : size_(size) {
  if (size == 0) return;
  std::size_t bytes = sizeof(Buffer) + size;
  void* memory = BufferCache::allocate(bytes);
  buffer_ = new (memory) Buffer{1, bytes - sizeof(Buffer)};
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

std::byte* Bytes::extend(std::size_t more) {
  const bool fits = buffer_ != nullptr && data_ == reinterpret_cast<std::byte*>(buffer_ + 1) &&
                    size_ + more <= buffer_->capacity;
  if (!fits) {
    Bytes larger(size_ + std::max(size_, more));
    if (size_ > 0) std::memcpy(larger.data_, data_, size_);
    larger.size_ = size_;
    swap(larger);
  }
  return data_ + std::exchange(size_, size_ + more);
}

void Bytes::release(Buffer* buffer) {
  // A sole user has nobody to race with, and so skips the locked instruction.
  if (buffer->users.load(std::memory_order_acquire) == 1 ||
      buffer->users.fetch_sub(1, std::memory_order_acq_rel) == 1) {
    BufferCache::free(buffer, sizeof(Buffer) + buffer->capacity);
  }
}

}  // namespace bw
