#include "io/output/parquet/inner_seal.hpp"

#include <cstring>

#include "base/threads.hpp"
#include "io/output/bucket_draft.hpp"
#include "io/output/seal.hpp"

namespace bw::io::parquet {
namespace {

// The file has an Entry for each earlier part, and then the Ending, all as they are in memory.
static_assert(std::endian::native == std::endian::little);

struct Entry {
  std::uint64_t end = 0;  // the offset at which the next part begins
  Hash md5;
};

struct Ending {
  std::uint64_t entries = 0;
  std::array<char, 8> mark{'b', 'w', '-', 's', 'e', 'a', 'l', '3'};
  Hash seal{};
};

template <class Plain>
Bytes bytes_of(const Plain& value) {
  static_assert(std::has_unique_object_representations_v<Plain>);
  return Bytes::copy_of({reinterpret_cast<const char*>(&value), sizeof value});
}

Bytes read(const objects::Object& file, std::uint64_t begin, std::uint64_t end) {
  return read_excerpt(file.url, begin, end - begin).value_or(Excerpt()).bytes;
}

// Fills the values with the bytes before `end`, and moves that to their start.
template <class Plain>
bool read_backward(const objects::Object& file, std::uint64_t& end, std::span<Plain> values) {
  const std::size_t size = values.size_bytes();
  if (size == 0) return true;
  const Bytes found = size <= end ? read(file, end - size, end) : Bytes();
  if (found.size() != size) return false;
  std::memcpy(static_cast<void*>(values.data()), found.data(), size);
  end -= size;
  return true;
}

// `last_part` has zeros in the seal's place.
Hash seal_for(const Destination& destination, const Bytes& last_part) {
  return seal_of(destination, {{"", md5_of(last_part)}});
}

struct Layout {
  std::vector<Entry> entries;
  std::uint64_t last_part = 0;  // its offset
  std::uint64_t largest_part = Draft::range_bytes;
  std::uint64_t previous_part = 0;  // the size of that before the last
  std::uint64_t footer = 0;         // its offset
  Hash seal;
};

std::optional<Layout> layout_of(const objects::Object& file) {
  std::uint64_t end = file.bytes;
  std::array<std::uint32_t, 2> tail{};  // the footer's length, and Parquet's own mark
  if (!read_backward<std::uint32_t>(file, end, tail) || tail[0] > end) return std::nullopt;
  Layout layout;
  layout.footer = end -= tail[0];
  Ending ending;
  if (!read_backward<Ending>(file, end, {&ending, 1}) || ending.mark != Ending().mark ||
      ending.entries >= max_upload_parts)
    return std::nullopt;
  layout.seal = ending.seal;
  layout.entries.resize(ending.entries);
  if (!read_backward<Entry>(file, end, layout.entries)) return std::nullopt;
  for (const Entry& entry : layout.entries) {
    if (entry.end <= layout.last_part || entry.end > end) return std::nullopt;
    layout.previous_part = entry.end - layout.last_part;
    layout.largest_part = std::max(layout.largest_part, layout.previous_part);
    layout.last_part = entry.end;
  }
  if (end - layout.last_part > 2 * layout.largest_part) return std::nullopt;
  return layout;
}

bool has_listed_parts(const Destination& destination, const objects::Object& file,
                      const Layout& layout) {
  const std::vector<Entry>& entries = layout.entries;
  std::atomic<bool> matches = true;
  in_parallel(entries.size(), parts_in_memory(layout.largest_part), [&](std::size_t i) {
    const std::uint64_t begin = i == 0 ? 0 : entries[i - 1].end;
    if (matches && md5_of(read(file, begin, entries[i].end)) != entries[i].md5) matches = false;
    destination.count_progress();
  });
  return matches;
}

// The MD5s that an ETag of the file may have: an earlier release did not cut its last part. Gives
// none unless the last part, which lists all others, matches the seal.
std::vector<Hash> md5s_of_sealed_parts(const Destination& destination, const objects::Object& file,
                                       const Layout& layout) {
  const Bytes last = read(file, layout.last_part, file.bytes);
  if (layout.last_part + last.size() != static_cast<std::uint64_t>(file.bytes)) return {};
  std::vector<Hash> found;
  for (const std::vector<Bytes>& ending : {cut_last_part(last, layout.previous_part), {last}}) {
    std::vector<Hash> md5s;
    for (const Entry& entry : layout.entries) md5s.push_back(entry.md5);
    for (const Bytes& part : ending) md5s.push_back(md5_of(part));
    found.push_back(md5_of_parts(md5s));
    if (ending.size() == 1) break;
  }
  std::memset(last.data() + (layout.footer - layout.last_part - sizeof(Hash)), 0, sizeof(Hash));
  if (seal_for(destination, last) != layout.seal) return {};
  return found;
}

bool has_etag_among(const objects::Object& file, const std::vector<Hash>& md5s) {
  return std::ranges::count(md5s, md5_in_etag(file.etag)) > 0;
}

}  // namespace

Bytes sealed_last_part(const Destination& destination, std::span<const StoredPart> earlier,
                       const Bytes& rest, const Bytes& footer) {
  std::vector<Bytes> all{rest};
  for (std::uint64_t end = 0; const StoredPart& part : earlier)
    all.push_back(bytes_of(Entry{end += part.size, part.md5}));
  all.push_back(bytes_of(Ending{earlier.size()}));
  all.push_back(footer);
  Bytes last = Bytes::joined(all);
  const Hash seal = seal_for(destination, last);
  std::memcpy(last.data() + last.size() - footer.size() - sizeof seal, &seal, sizeof seal);
  return last;
}

std::vector<Bytes> cut_last_part(const Bytes& last, std::uint64_t bytes_of_previous_part) {
  const auto step = std::max<std::uint64_t>(bytes_of_previous_part, Draft::range_bytes);
  std::vector<Bytes> parts;
  for (std::uint64_t at = 0; at < last.size(); at += step)
    parts.push_back(last.slice(at, std::min<std::uint64_t>(step, last.size() - at)));
  return parts;
}

Hash seal_in_last_part(const Bytes& last, const Bytes& footer) {
  Hash seal;
  std::memcpy(static_cast<void*>(&seal), last.data() + last.size() - footer.size() - sizeof seal,
              sizeof seal);
  return seal;
}

std::optional<Hash> inner_seal_of(const objects::Object& file) {
  const std::optional<Layout> layout = layout_of(file);
  return layout ? std::optional(layout->seal) : std::nullopt;
}

bool etag_confirms_inner_seal(const Destination& destination, const objects::Object& file) {
  const std::optional<Layout> layout = layout_of(file);
  return layout && has_etag_among(file, md5s_of_sealed_parts(destination, file, *layout));
}

bool matches_inner_seal(const Destination& destination, const objects::Object& file,
                        Scrutiny scrutiny) {
  const std::optional<Layout> layout = layout_of(file);
  if (!layout) return false;
  if (may_go_by_times(scrutiny, file.bytes, 1)) return true;
  const std::vector<Hash> md5s = md5s_of_sealed_parts(destination, file, *layout);
  return !md5s.empty() &&
         (has_etag_among(file, md5s) || has_listed_parts(destination, file, *layout));
}

}  // namespace bw::io::parquet
