#include "io/file_mapping.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <blockwork/detail/worker_context.hpp>
#include <cerrno>

namespace bw::io {
namespace {

constexpr int populate_read = 22;  // MADV_POPULATE_READ, which Linux has from 5.14 on

// The signal handler may take no lock, so the mappings are listed in a fixed table.
std::array<std::atomic<const FileMapping*>, 1024> slots;
struct sigaction earlier_action;

std::int64_t page_start(std::int64_t offset) {
  static const std::int64_t page_bytes = sysconf(_SC_PAGESIZE);
  return offset / page_bytes * page_bytes;
}

}  // namespace

std::shared_ptr<FileMapping> FileMapping::map(std::shared_ptr<const InputFile> file,
                                              std::int64_t offset, std::int64_t bytes) {
  if (file->may_be_a_copy()) return nullptr;
  const std::int64_t skipped = offset - page_start(offset);
  void* pages =
      mmap(nullptr, skipped + bytes, PROT_READ, MAP_SHARED, file->descriptor(), offset - skipped);
  if (pages == MAP_FAILED) return nullptr;
  const std::shared_ptr<FileMapping> mapping(new FileMapping());
  mapping->file_ = std::move(file);
  mapping->pages_ = {static_cast<std::byte*>(pages), static_cast<std::size_t>(skipped + bytes)};
  mapping->data_ = &mapping->pages_[skipped];
  return mapping->install_guard() ? mapping : nullptr;
}

FileMapping::~FileMapping() {
  if (slot_ != nullptr) *slot_ = nullptr;
  munmap(pages_.data(), pages_.size());
}

bool FileMapping::prepare(std::int64_t offset, std::int64_t bytes) {
  const std::int64_t begin = offset + (data_ - pages_.data());
  const std::int64_t end = begin + bytes;
  if (begin >= prepared_begin_ && end <= prepared_end_) return true;
  // The next block of a row adds only a few bytes, and going over the rest again is not free.
  const bool extends = begin >= prepared_begin_ && begin <= prepared_end_;
  const bool precedes = end >= prepared_begin_ && end <= prepared_end_;
  const std::int64_t first = page_start(extends ? prepared_end_ : begin);
  const std::int64_t last = precedes ? prepared_begin_ : end;
  if (madvise(&pages_[first], last - first, populate_read) != 0 && errno != EINVAL) return false;

  const std::int64_t common = std::min(end, prepared_end_) - std::max(begin, prepared_begin_);
  detail::input_counters().bytes_mapped += bytes - std::max<std::int64_t>(common, 0);
  // Blocks of one row come one after another, so only the latest stretch is remembered.
  prepared_begin_ = common >= 0 ? std::min(begin, prepared_begin_) : begin;
  prepared_end_ = common >= 0 ? std::max(end, prepared_end_) : end;
  return true;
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
