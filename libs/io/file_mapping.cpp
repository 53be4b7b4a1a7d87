#include "io/file_mapping.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <blockwork/detail/worker_context.hpp>
#include <cerrno>
#include <csetjmp>

#include "base/arithmetic.hpp"
#include "base/shared_memory.hpp"

namespace bw::io {
namespace {

// The signal handler may take no lock, so the mappings are listed in a fixed table.
std::array<std::atomic<const FileMapping*>, 1024> slots;
struct sigaction earlier_action;
// Set while this thread touches pages. The model spares the handler an allocation.
[[gnu::tls_model("initial-exec")]] thread_local sigjmp_buf* volatile on_unreadable_page = nullptr;

const std::int64_t page_bytes = sysconf(_SC_PAGESIZE);

std::int64_t page_start(std::int64_t offset) { return offset / page_bytes * page_bytes; }

void read_byte(const volatile std::byte* at) { [[maybe_unused]] const std::byte seen = *at; }

// A fault maps all of 16 neighboring pages that are in memory. Only the others need to be read too.
[[gnu::noinline]] void fault_in(std::byte* first, const std::byte* end) {
  constexpr std::int64_t pages_of_a_fault = 16;
  std::array<unsigned char, 1024> is_in_memory;
  for (std::int64_t pages = 0; first < end; first += pages * page_bytes) {
    pages = std::min<std::int64_t>(divide_up(end - first, page_bytes), is_in_memory.size());
    for (std::int64_t page = 0; page < pages; page += pages_of_a_fault)
      read_byte(first + page * page_bytes);
    read_byte(first + (pages - 1) * page_bytes);
    const bool is_known = mincore(first, pages * page_bytes, is_in_memory.data()) == 0;
    for (std::int64_t page = 0; page < pages; ++page) {
      if (!is_known || (is_in_memory[page] & 1) == 0) read_byte(first + page * page_bytes);
    }
  }
}

// A fault maps the neighboring pages too. MADV_POPULATE_READ would then look up each of them again,
// which costs as much as mapping them. Returns false if a page cannot be read.
bool touch(std::byte* first, const std::byte* end) {
  sigjmp_buf escape;
  if (sigsetjmp(escape, /*savemask=*/1) != 0) return false;
  on_unreadable_page = &escape;
  fault_in(first, end);
  on_unreadable_page = nullptr;
  return true;
}

}  // namespace

std::shared_ptr<FileMapping> FileMapping::map(const std::shared_ptr<const InputFile>& input,
                                              std::int64_t offset, std::int64_t bytes) {
  auto file = std::dynamic_pointer_cast<const LocalFile>(input);
  if (!file || file->may_be_a_copy() || file->is_on_shared_file_system()) return nullptr;
  // The system often keeps a file in huge pages, and maps each of them in one step if the mapping
  // covers all of it. But all of it then counts as this process's memory, which is too much for a
  // small range.
  constexpr auto huge = static_cast<std::int64_t>(huge_page_bytes);
  const bool is_large = bytes >= huge / 2;
  const std::int64_t begin = is_large ? offset / huge * huge : page_start(offset);
  const std::int64_t end = is_large ? divide_up(offset + bytes, huge) * huge : offset + bytes;
  void* pages = mmap(nullptr, end - begin, PROT_READ, MAP_SHARED, file->descriptor(), begin);
  if (pages == MAP_FAILED) return nullptr;
  const std::shared_ptr<FileMapping> mapping(new FileMapping());
  mapping->file_ = std::move(file);
  mapping->pages_ = {static_cast<std::byte*>(pages), static_cast<std::size_t>(end - begin)};
  mapping->data_ = &mapping->pages_[offset - begin];
  return mapping->install_guard() ? mapping : nullptr;
}

FileMapping::~FileMapping() {
  if (slot_ != nullptr) *slot_ = nullptr;
  munmap(pages_.data(), pages_.size());
}

// The blocks of a row lie in the same pages, so only
// the gaps between the stretches that are ready are populated.
bool FileMapping::prepare(std::int64_t offset, std::int64_t bytes) {
  const std::int64_t begin = offset + (data_ - pages_.data());
  Stretch joined{begin, begin + bytes};
  const auto first = std::ranges::lower_bound(ready_, joined.begin, {}, &Stretch::end);
  const auto last = std::ranges::upper_bound(ready_, joined.end, {}, &Stretch::begin);
  std::int64_t next = begin;
  for (const Stretch& ready : std::span(first, last)) {
    if (!populate({next, ready.begin})) return false;
    next = ready.end;
    joined = {std::min(joined.begin, ready.begin), std::max(joined.end, ready.end)};
  }
  if (!populate({next, joined.end})) return false;
  ready_.insert(ready_.erase(first, last), joined);
  return true;
}

bool FileMapping::populate(Stretch stretch) {
  if (stretch.begin >= stretch.end) return true;
  detail::input_counters().bytes_mapped += stretch.end - stretch.begin;
  return touch(&pages_[page_start(stretch.begin)], pages_.data() + stretch.end);
}

bool FileMapping::install_guard() {
  static const bool has_handler = [] {
    struct sigaction action {};
    action.sa_sigaction = on_bus_error;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    return sigaction(SIGBUS, &action, &earlier_action) == 0;
  }();
  for (std::size_t i = 0; has_handler && slot_ == nullptr && i < slots.size(); ++i) {
    const FileMapping* none = nullptr;
    if (slots[i] == none && slots[i].compare_exchange_strong(none, this)) slot_ = &slots[i];
  }
  return slot_ != nullptr;
}

// If the storage itself has failed, no check would follow, so the process must not go on with
// zeros.
void FileMapping::on_bus_error(int signal, siginfo_t* info, void* /*context*/) {
  if (sigjmp_buf* const escape = on_unreadable_page; escape != nullptr) {
    on_unreadable_page = nullptr;
    siglongjmp(*escape, 1);
  }
  const int saved_errno = errno;
  const auto* address = static_cast<const std::byte*>(info->si_addr);
  for (const FileMapping* mapping : slots) {
    if (mapping == nullptr) continue;
    const std::span<std::byte> pages = mapping->pages_;
    if (address < pages.data() || address >= pages.data() + pages.size()) continue;
    if (!mapping->file_->has_changed()) break;
    const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    if (mmap(pages.data(), pages.size(), PROT_READ, flags, -1, 0) == MAP_FAILED) break;
    errno = saved_errno;
    return;
  }
  sigaction(signal, &earlier_action, nullptr);
  raise(signal);
}

}  // namespace bw::io
