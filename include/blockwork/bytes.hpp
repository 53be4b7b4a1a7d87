#pragma once

#include <atomic>
#include <cstddef>
#include <cstring>
#include <functional>
#include <span>
#include <string_view>
#include <utility>

namespace bw {

// A view of a shared buffer: copying and slicing cost a reference count. Its maker fills it, and
// nobody writes to it once it has been handed on. Copies may live on different threads.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::size_t size) { allocate(size); }  // not zeroed; aligned to 16
  // These make a new buffer, and throw std::bad_alloc if there is no memory for it.
  static Bytes copy_of(std::string_view text);
  static Bytes joined(std::span<const Bytes> parts);  // a lone part is not copied

  Bytes(const Bytes& other) : buffer_(other.buffer_), data_(other.data_), size_(other.size_) {
    if (buffer_ != nullptr) buffer_->users.fetch_add(1, std::memory_order_relaxed);
  }
  Bytes(Bytes&& other) noexcept { swap(other); }
  Bytes& operator=(Bytes other) noexcept {
    swap(other);
    return *this;
  }
  ~Bytes() {
    if (buffer_ != nullptr) release(buffer_);
  }

  // The pointer and the text are valid while any copy or slice of this lives.
  std::byte* data() const { return data_; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data_), size_}; }

  // Whether another Bytes refers to the same buffer.
  bool is_shared() const {
    return buffer_ != nullptr && buffer_->users.load(std::memory_order_acquire) > 1;
  }

  // A part of the same buffer, which keeps all of it alive. The range is not checked.
  Bytes slice(std::size_t offset, std::size_t size) const {
    Bytes part = *this;
    part.data_ += offset;
    part.size_ = size;
    return part;
  }

  // Lengthens a buffer that is still being filled, and returns the new part. May move the rest.
  std::byte* extend(std::size_t more) {
    if (buffer_ != nullptr) return lengthen(more);
    allocate(more);
    return data_;
  }

  friend bool operator==(const Bytes& a, const Bytes& b) { return a.text() == b.text(); }

 private:
  struct alignas(16) Buffer {
    std::atomic<std::uint32_t> users;
    std::uint32_t shelf;  // in the cache of buffers
    std::size_t capacity;
  };
  void allocate(std::size_t size);
  std::byte* lengthen(std::size_t more);
  static void release(Buffer* buffer);

  void swap(Bytes& other) noexcept {
    std::swap(buffer_, other.buffer_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  Buffer* buffer_ = nullptr;
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace bw
