#include <sys/mman.h>
#include <unistd.h>

#include <blockwork/array.hpp>
#include <memory>

namespace bw {

// From this size on, malloc never reuses memory, so every array would be faulted in by the 4 KB.
void detail::prefer_huge_pages(void* memory, std::size_t bytes) {
  constexpr std::size_t min_bytes = 32 << 20;
  if (bytes < min_bytes) return;
  const auto page_bytes = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  std::align(page_bytes, page_bytes, memory, bytes);
  madvise(memory, bytes, MADV_HUGEPAGE);
}

}  // namespace bw
