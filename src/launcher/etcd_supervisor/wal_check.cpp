#include "launcher/etcd_supervisor/wal_check.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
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
std::vector<std::uint64_t> frames_in(const File& segment, std::uint64_t from) {
  std::vector<std::uint64_t> frames;
  for (std::uint64_t at = from;;) {
    const auto word = segment.read(at, 8);
    const std::uint64_t length = word ? from_bytes<std::uint64_t>(*word) << 8 >> 8 : 0;
    if (length == 0) return frames;
    frames.push_back(std::exchange(at, at + 8 + (length + 7) / 8 * 8));
  }
}

std::uint64_t last_frame_in(const Path& segment, std::uint64_t from) {
  const std::vector<std::uint64_t> frames = frames_in(File(segment, O_RDONLY), from);
  return frames.empty() ? from : frames.back();
}

// A frame is a protocol buffer that begins with its type, a checksum and the length of its data.
// The data of an entry begin with its kind, its term and its index. Each is a tag and a varint.
std::optional<std::pair<std::uint64_t, std::uint64_t>> entry_at(const File& segment,
                                                                std::uint64_t frame) {
  constexpr std::uint64_t type_of_entries = 2;
  constexpr std::array<char, 6> tags{0x08, 0x10, 0x1a, 0x08, 0x10, 0x18};
  const Bytes head = segment.read(frame + 8, 64).value_or(Bytes());
  std::string_view text = head.text();
  std::array<std::uint64_t, tags.size()> numbers{};
  for (std::size_t field = 0; field < tags.size(); ++field) {
    if (!text.starts_with(tags[field])) return std::nullopt;
    text.remove_prefix(1);
    for (int shift = 0, more = 1; more != 0 && shift < 64 && !text.empty(); shift += 7) {
      numbers[field] |= static_cast<std::uint64_t>(text.front() & 0x7f) << shift;
      more = text.front() & 0x80;
      text.remove_prefix(1);
    }
  }
  if (numbers[0] != type_of_entries) return std::nullopt;
  return std::pair(numbers[4], numbers[5]);
}

}  // namespace

std::pair<std::uint64_t, std::uint64_t> end_of_log(const Path& data_dir) {
  std::vector<std::string> names = names_in(log_in(data_dir)).value_or(std::vector<std::string>{});
  std::ranges::sort(names, std::greater());
  for (const std::string& name : names) {
    if (!name.ends_with(".wal")) continue;
    const File segment(log_in(data_dir) / name, O_RDONLY);
    for (std::vector<std::uint64_t> frames = frames_in(segment, 0); !frames.empty();
         frames.pop_back()) {
      if (const auto entry = entry_at(segment, frames.back())) return *entry;
    }
  }
  return {};
}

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
