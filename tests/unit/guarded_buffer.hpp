#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <span>

// Memory that ends where a forbidden page begins, so that any overrun crashes, in any build.
class GuardedBuffer {
 public:
  explicit GuardedBuffer(std::size_t max_bytes) : bytes_((max_bytes / page_ + 1) * page_) {
    mprotect(first_ + bytes_, page_, PROT_NONE);
  }
  GuardedBuffer(const GuardedBuffer&) = delete;
  ~GuardedBuffer() { munmap(first_, bytes_ + page_); }

  std::span<std::byte> last(std::size_t bytes) const { return {first_ + bytes_ - bytes, bytes}; }
  std::span<std::byte> copy_of(std::span<const std::byte> bytes) const {
    std::ranges::copy(bytes, last(bytes.size()).begin());
    return last(bytes.size());
  }

 private:
  std::size_t page_ = sysconf(_SC_PAGESIZE);
  std::size_t bytes_;
  std::byte* first_ = static_cast<std::byte*>(
      mmap(nullptr, bytes_ + page_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
};
