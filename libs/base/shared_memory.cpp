#include "base/shared_memory.hpp"

#include <sys/mman.h>

#include <algorithm>

namespace bw {

// A huge page needs an aligned address as well as an aligned offset, so the memory is put inside a
// larger range that only reserves addresses.
std::shared_ptr<void> try_map_shared(std::size_t bytes) {
  bytes = std::max<std::size_t>(bytes, 1);
  const std::size_t alignment = bytes >= huge_page_bytes ? huge_page_bytes : 1;
  std::size_t room = bytes + alignment - 1;
  void* start = mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return nullptr;
  const std::shared_ptr<void> range(start, [room](void* all) { munmap(all, room); });
  std::align(alignment, bytes, start, room);
  constexpr int flags = MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED;
  if (mmap(start, bytes, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED) return nullptr;
  madvise(start, bytes, MADV_DONTDUMP);  // a core dump would allocate every page
  return {range, start};
}

}  // namespace bw
