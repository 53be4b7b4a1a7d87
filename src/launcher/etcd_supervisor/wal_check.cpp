#include "launcher/etcd_supervisor/wal_check.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <blockwork/serialize.hpp>

namespace bw::storage {
namespace {

Path log_in(const Path& data_dir) { return data_dir / "member" / "wal"; }

// Segments are named by rising numbers of a fixed width.
std::string newest_segment(const Path& log) {
  std::string newest;
  for (const auto& name : names_in(log).value_or(std::vector<std::string>{})) {
    if (name.ends_with(".wal")) newest = std::max(newest, name);
  }
  return newest;
}

// Finds how far a segment of etcd's log has been written. A segment is allocated whole, so its size
// does not tell. It holds frames, then zeros. A frame is 8 bytes whose low 56 bits are a length,
// and that many bytes padded to a multiple of 8.
std::uint64_t last_frame_in(const Path& segment, std::uint64_t from) {
  const File file(segment, O_RDONLY);
  std::uint64_t last = from;
  for (std::uint64_t at = from;;) {
    const auto word = file.read(at, 8);
    const std::uint64_t length = word ? from_bytes<std::uint64_t>(*word) << 8 >> 8 : 0;
    if (length == 0) return last;
    last = std::exchange(at, at + 8 + (length + 7) / 8 * 8);
  }
}

}  // namespace

std::string identity_of(const Path& path) {
  struct statx found {};
  if (::statx(AT_FDCWD, through_held(path).c_str(), 0, STATX_INO | STATX_BTIME, &found) != 0)
    return {};
  if ((found.stx_mask & STATX_BTIME) == 0) found.stx_btime = {};
  return fmt::format("{}@{}.{}", found.stx_ino, found.stx_btime.tv_sec, found.stx_btime.tv_nsec);
}

void WalCheck::observe(const Path& data_dir) {
  const Path log = log_in(data_dir);
  if (file_identity.empty()) file_identity = identity_of(log);
  if (auto newest = newest_segment(log); newest > segment_) {
    segment_ = std::move(newest);
    last_frame_ = 0;
  }
  if (!segment_.empty()) last_frame_ = last_frame_in(log / segment_, last_frame_);
}

bool WalCheck::is_same_log(const Path& data_dir) const {
  return !file_identity.empty() && file_identity == identity_of(log_in(data_dir));
}

bool WalCheck::is_intact(const Path& data_dir) const {
  if (!is_same_log(data_dir)) return false;
  const std::string newest = newest_segment(log_in(data_dir));
  if (newest.empty() || newest < segment_) return false;
  return newest > segment_ || last_frame_in(log_in(data_dir) / newest, 0) >= last_frame_;
}

}  // namespace bw::storage
