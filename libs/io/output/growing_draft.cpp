#include "io/output/growing_draft.hpp"

#include <fcntl.h>

#include "io/output/file_checksum.hpp"

namespace bw::io {

GrowingDraft::GrowingDraft(const Destination& destination, fs::path path,
                           std::uint64_t max_cached_bytes)
    : destination_(destination),
      path_(std::move(path)),
      max_cached_bytes_(max_cached_bytes),
      file_(destination, path_, O_WRONLY | O_CREAT | O_EXCL),
      watch_(destination, path_),
      reads_behind_(watch_.would_see_any_writer(file_)) {}

void GrowingDraft::write(std::uint64_t offset, std::string_view text, const Checksum& checksum) {
  if (text.empty()) return;
  watch_.expect(offset, checksum);
  if (max_cached_bytes_ == 0) {
    direct_.write(offset, text);
  } else {
    file_.write(offset, text);
    file_.keep_disk_near(offset, max_cached_bytes_);
  }
  read_behind(offset, offset + text.size());
}

// A file can be cut short by its name, without being opened. That puts a zero in place of what was
// then the last byte of its text, so the last byte is never read here.
void GrowingDraft::read_behind(std::uint64_t offset, std::uint64_t end) {
  std::unique_lock lock(mutex_);
  beyond_[offset] = end;
  while (const auto next = beyond_.extract(whole_bytes_)) whole_bytes_ = next.mapped();
  while (reads_behind_ && claimed_bytes_ + checked_range_bytes + max_cached_bytes_ < whole_bytes_) {
    const std::uint64_t first = std::exchange(claimed_bytes_, claimed_bytes_ + checked_range_bytes);
    lock.unlock();
    const auto found =
        checksums_of_files(destination_, std::array{FileToRead{path_, checked_range_bytes, first}});
    lock.lock();
    if (!found || found->front().size != checked_range_bytes) {
      reads_behind_ = false;  // finish() will tell why
      return;
    }
    found_beyond_[first] = found->front();
    while (const auto next = found_beyond_.extract(found_.size)) found_.append(next.mapped());
  }
}

CheckedFile GrowingDraft::finish(std::uint64_t size) {
  file_.sync();
  const std::lock_guard lock(mutex_);
  return watch_.check_whole(file_, size, found_);
}

}  // namespace bw::io
