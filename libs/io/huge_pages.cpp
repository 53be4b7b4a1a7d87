#include "io/huge_pages.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "base/shared_memory.hpp"

namespace bw::io {
namespace {

// An older Linux refuses these.
constexpr int populate_read = 22;  // MADV_POPULATE_READ, from 5.14 on
constexpr int collapse = 25;       // MADV_COLLAPSE, from 6.1 on

bool ends_in_memory(std::span<std::byte> pages) {
  const std::span<std::byte> last = pages.last(sysconf(_SC_PAGESIZE));
  unsigned char is_resident = 0;
  return mincore(last.data(), last.size(), &is_resident) == 0 && (is_resident & 1) != 0;
}

}  // namespace

void advise_huge_pages(std::span<std::byte> buffer) {
  void* first = buffer.data();
  std::size_t bytes = buffer.size();
  if (std::align(huge_page_bytes, huge_page_bytes, first, bytes) == nullptr) return;
  madvise(first, bytes / huge_page_bytes * huge_page_bytes, MADV_HUGEPAGE);
}

HugePageMapper::HugePageMapper(std::span<std::byte> memory, std::size_t small_bytes)
    : memory_(memory), small_bytes_(small_bytes), prepared_(memory.size() / huge_page_bytes) {}

// Each call to collapse waits for every processor, under a lock of the whole system. So neighboring
// pages go in one call, and those that another process has made are left to the page fault.
void HugePageMapper::prepare(std::span<std::byte> buffer, std::uint32_t generation) {
  const std::size_t begin = buffer.data() - memory_.data();
  const std::size_t end = std::min(begin + buffer.size(), prepared_.size() * huge_page_bytes);
  std::span<std::byte> run;
  const auto finish_run = [&] {
    if (!run.empty()) madvise(run.data(), run.size(), collapse);
    run = {};
  };
  for (std::size_t page = std::max(begin, small_bytes_) / huge_page_bytes;
       page * huge_page_bytes < end; ++page) {
    const std::span<std::byte> bytes = memory_.subspan(page * huge_page_bytes, huge_page_bytes);
    if (prepared_[page].exchange(generation + 1) == generation + 1 || ends_in_memory(bytes)) {
      finish_run();
      continue;
    }
    madvise(bytes.data(), 1, populate_read);  // a range with no page at all is not collapsed
    run = {run.empty() ? bytes.data() : run.data(), run.size() + huge_page_bytes};
  }
  finish_run();
}

}  // namespace bw::io
