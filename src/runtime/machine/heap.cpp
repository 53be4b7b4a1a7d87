#include "runtime/machine/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace bw {
namespace {

// The heap grows in long strides, so that most of it is advised before it is touched.
constexpr int stride_bytes = 64 << 20;
constexpr int most_idle_bytes = 1 << 30;
constexpr int least_mapped_bytes = 32 << 20;  // the most that glibc allows

char* end_of_heap() {
  char* end = static_cast<char*>(sbrk(0));
  return end - reinterpret_cast<std::uintptr_t>(end) % getpagesize();
}

}  // namespace

Heap::Heap() : advised_end_(end_of_heap()) {
  mallopt(M_TOP_PAD, stride_bytes);
  mallopt(M_TRIM_THRESHOLD, most_idle_bytes);
  mallopt(M_MMAP_THRESHOLD, least_mapped_bytes);
}

void Heap::advise() {
  char* end = end_of_heap();
  // Only advice: a kernel without huge pages refuses it, and nothing is lost.
  if (end > advised_end_) madvise(advised_end_, end - advised_end_, MADV_HUGEPAGE);
  advised_end_ = end;
}

}  // namespace bw
