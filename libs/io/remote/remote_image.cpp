#include "io/remote/remote_image.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "base/arithmetic.hpp"
#include "base/require.hpp"

namespace bw::io {
namespace {

const std::int64_t page_bytes = std::max(getpagesize(), 16 << 10);

const RemoteImage* current = nullptr;

}  // namespace

RemoteImage::RemoteImage(const InputFile& file) : file_(file) {
  BW_REQUIRE(current == nullptr);
  const std::size_t bytes = divide_up(file.size(), page_bytes) * page_bytes;
  void* pages = mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (pages == MAP_FAILED) refuse(file.path(), "is larger than the address space; raise ulimit -v");
  pages_ = {static_cast<std::byte*>(pages), bytes};
  current = this;
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &action, &earlier_action_);
}

RemoteImage::~RemoteImage() {
  sigaction(SIGSEGV, &earlier_action_, nullptr);
  current = nullptr;
  munmap(pages_.data(), pages_.size());
}

// The fault comes from a copy within those libraries, so this thread holds no lock of the allocator
// and may ask for the page.
void RemoteImage::on_fault(int signal, siginfo_t* info, void* /*context*/) try {
  const auto* address = static_cast<const std::byte*>(info->si_addr);
  const std::span<std::byte> pages = current->pages_;
  if (address < pages.data() || address >= pages.data() + pages.size()) {  // a real crash
    sigaction(signal, &current->earlier_action_, nullptr);
    return;
  }
  const std::int64_t first = (address - pages.data()) / page_bytes * page_bytes;
  const std::string page =
      current->file_.read(first, std::min(page_bytes, current->file_.size() - first));
  if (mprotect(&pages[first], page_bytes, PROT_READ | PROT_WRITE) != 0) throw std::bad_alloc();
  std::memcpy(&pages[first], page.data(), page.size());
} catch (...) {
  std::terminate();
}

}  // namespace bw::io
