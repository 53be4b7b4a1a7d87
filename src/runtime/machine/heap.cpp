#include "runtime/machine/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include "core/buffer_cache.hpp"
#include "core/linux.hpp"

namespace bw {
namespace {

constexpr int stride_bytes = 64 << 20;
constexpr int max_idle_bytes = 1 << 30;
constexpr std::uint64_t max_idle_bytes_in_node = 256 << 20;
constexpr int min_mapped_bytes = 32 << 20;  // the most that glibc allows

constexpr Round min_rounds(16);
constexpr Clock::duration min_age = std::chrono::milliseconds(100);
constexpr std::ptrdiff_t max_moved_bytes = 48 << 20;
constexpr int collapse = 25;  // MADV_COLLAPSE, which Linux has from 6.1 on

constexpr Clock::duration max_spare_age = std::chrono::milliseconds(20);
constexpr std::size_t min_large_spare_bytes = 4 << 10;

char* end_of_heap() { return static_cast<char*>(sbrk(0)); }
char* end_of_use() { return end_of_heap() - free_bytes_at_end_of_heap(); }

char* next_huge_page(char* address) {
  return address + (huge_page_bytes - reinterpret_cast<std::uintptr_t>(address) % huge_page_bytes);
}

}  // namespace

Heap::Heap() : begin_(next_huge_page(end_of_use())), advised_(begin_) {
  mallopt(M_TOP_PAD, stride_bytes);
  mallopt(M_TRIM_THRESHOLD, max_idle_bytes);
  mallopt(M_MMAP_THRESHOLD, min_mapped_bytes);
}

// Errors are ignored, since these calls only make the worker faster.
void Heap::on_round(Round finished) {
  if (pages_ == Pages::undecided) {
    if (finished < min_rounds || Clock::now() < began_at_ + min_age) return;
    const char* end = end_of_use();
    const bool suits = end >= begin_ + 2 * huge_page_bytes && end - begin_ <= max_moved_bytes;
    pages_ = suits ? Pages::huge : Pages::small;
    for (char* page = begin_; suits && page < end; page += huge_page_bytes) {
      madvise(page, huge_page_bytes, collapse);
    }
  }
  if (pages_ == Pages::huge && end_of_heap() > advised_) {
    advised_ = end_of_heap();
    madvise(begin_, advised_ - begin_, MADV_HUGEPAGE);
  }
}

void Heap::on_turn(Clock::time_point now) {
  if (now - spares_freed_at_ < max_spare_age) return;
  spares_freed_at_ = now;
  BufferCache::free_spares(min_large_spare_bytes);
}

void Heap::shrink() {
  if (std::exchange(pages_, Pages::small) == Pages::huge)
    madvise(begin_, advised_ - begin_, MADV_NOHUGEPAGE);
  BufferCache::free_spares();
  malloc_trim(0);
}

void keep_freed_blobs(std::uint64_t machine_memory_bytes) {
  const auto idle_bytes = std::min(machine_memory_bytes / 64, max_idle_bytes_in_node);
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(idle_bytes));
  mallopt(M_MMAP_THRESHOLD, std::min(static_cast<int>(idle_bytes), min_mapped_bytes));
}

}  // namespace bw
