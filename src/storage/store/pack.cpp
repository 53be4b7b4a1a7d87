#include "storage/store/pack.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

namespace bw::storage {
namespace {

constexpr std::string_view magic = "\xb7\x77\x42lob2\n";
constexpr std::uint64_t scan_window_bytes = 16 << 10;
constexpr std::uint64_t min_direct_bytes = 32 << 10;  // smaller blobs share a write
constexpr std::uint64_t writeback_bytes = 4 << 20;

struct Header {
  std::array<char, magic.size()> mark{};
  Hash hash;
  std::uint64_t bytes = 0;
  std::uint64_t blob_checksum = 0;
  std::uint64_t checksum = 0;

  // The checksum covers the header's own offset, so that a header inside some blob's content is
  // never taken for a real one.
  std::uint64_t checksum_at(std::uint64_t offset) const {
    return XXH3_64bits_withSeed(this, offsetof(Header, checksum), offset);
  }
};
static_assert(sizeof(Header) == pack_header_bytes);

Header header_for(const Blob& blob, std::uint64_t offset) {
  Header header{.hash = blob.hash, .bytes = blob.bytes.size(), .blob_checksum = blob.checksum};
  std::ranges::copy(magic, header.mark.begin());
  header.checksum = header.checksum_at(offset);
  return header;
}

// Finds headers in `window`, which starts at `start` in the file. Returns where to look next.
std::uint64_t scan_window(std::string_view window, std::uint64_t start, std::uint64_t file_bytes,
                          std::vector<Extent>& extents) {
  const std::uint64_t last = window.size() - sizeof(Header);
  std::uint64_t at = 0;
  while (at <= last) {
    at = window.find(magic, at);
    if (at > last) return start + last + 1;
    Header header;
    std::memcpy(static_cast<void*>(&header), window.data() + at, sizeof header);
    const std::uint64_t content = start + at + sizeof header;
    if (header.checksum == header.checksum_at(start + at) && header.bytes <= file_bytes - content) {
      extents.push_back({header.hash, content, header.bytes, header.blob_checksum});
      at += sizeof header + header.bytes;
    } else {
      ++at;
    }
  }
  return start + at;
}

// Writes one extent at a time and starts its writeback, so that the disk works while the next is
// copied.
bool write_through(const File& pack, std::uint64_t& offset, std::string_view data) {
  while (!data.empty()) {
    const auto extent = data.substr(0, writeback_bytes - offset % writeback_bytes);
    if (!pack.write(offset, extent)) return false;
    offset += extent.size();
    data.remove_prefix(extent.size());
    if (offset % writeback_bytes != 0) continue;
    ::sync_file_range(pack.fd(), static_cast<off_t>(offset - writeback_bytes), writeback_bytes,
                      SYNC_FILE_RANGE_WRITE);
  }
  return true;
}

}  // namespace

std::vector<std::uint64_t> packs_in(const Path& dir) {
  return try_to_list_packs(dir).value_or(std::vector<std::uint64_t>());
}

std::optional<std::vector<std::uint64_t>> try_to_list_packs(const Path& dir) {
  const std::optional<std::vector<std::string>> names = names_in(dir);
  if (!names) return std::nullopt;
  std::vector<std::uint64_t> numbers;
  for (const auto& name : *names) {
    if (const auto number = number_in(name, pack_prefix)) numbers.push_back(*number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

std::vector<Extent> scan_pack(const File& pack, std::uint64_t start, bool* is_whole) {
  std::vector<Extent> extents;
  const auto status = pack.status();
  if (!status && is_whole != nullptr) *is_whole = false;
  if (!status || !status->regular) return extents;
  for (std::uint64_t at = start; at + sizeof(Header) <= status->bytes;) {
    const std::uint64_t size = std::min(scan_window_bytes, status->bytes - at);
    const auto window = pack.read(at, size);
    if (!window && is_whole != nullptr) *is_whole = false;
    at = window ? scan_window(window->text(), at, status->bytes, extents) : at + size;
  }
  return extents;
}

std::optional<Bytes> read_extent(const File& pack, const Extent& extent) {
  auto bytes = pack.read(extent.offset, extent.bytes);
  if (bytes && !Blob{extent.hash, *bytes, extent.checksum}.is_intact()) bytes.reset();
  return bytes;
}

static bool trial(int bit) { static const int x = getenv("BW_X") ? atoi(getenv("BW_X")) : 0; return x & bit; }
static char* bounce() {
  thread_local char* b = [] { void* p = aligned_alloc(2 << 20, 16 << 20); madvise(p, 16 << 20, MADV_HUGEPAGE); return (char*)p; }();
  return b;
}
std::optional<Bytes> read_direct(const File& pack, std::uint64_t offset, std::uint64_t size) {
  if (!trial(2) || size < (256 << 10) || size > (8 << 20)) return pack.read(offset, size);
  const std::uint64_t from = offset / 4096 * 4096, to = (offset + size + 4095) / 4096 * 4096;
  fcntl(pack.fd(), F_SETFL, O_DIRECT);
  const ssize_t n = pread(pack.fd(), bounce(), to - from, from);
  fcntl(pack.fd(), F_SETFL, 0);
  if (n < ssize_t(offset + size - from)) return std::nullopt;
  return Bytes::copy_of({bounce() + offset - from, size});
}
std::optional<std::vector<Extent>> append_to_pack(const File& pack, std::uint64_t offset,
                                                  std::span<const Blob> blobs) {
  std::vector<Extent> extents;
  std::uint64_t total = 0;
  for (const Blob& blob : blobs) total += sizeof(Header) + blob.bytes.size();
  const bool is_own = !blobs.empty() && std::uintptr_t(blobs[0].bytes.data()) % 4096 == 64;
  if (trial(is_own ? 2 : 1) && total > (512 << 10) && total < (15 << 20)) {
    offset = (offset + 4095) / 4096 * 4096;
    std::uint64_t at = -total % 4096;
    std::memset(bounce(), 0, at);
    for (const Blob& blob : blobs) {
      const Header header = header_for(blob, offset + at);
      std::memcpy(bounce() + at, &header, sizeof header);
      at += sizeof header;
      extents.push_back({blob.hash, offset + at, blob.bytes.size(), blob.checksum});
      std::memcpy(bounce() + at, blob.bytes.data(), blob.bytes.size());
      at += blob.bytes.size();
    }
    fcntl(pack.fd(), F_SETFL, O_DIRECT);
    const bool ok = pack.write(offset, {bounce(), at});
    fcntl(pack.fd(), F_SETFL, 0);
    return ok ? std::optional(extents) : std::nullopt;
  }
  if (trial(16) && total > (512 << 10)) {  // one write for the batch
    std::vector<Header> headers; headers.reserve(blobs.size());
    std::vector<iovec> parts;
    std::uint64_t at = offset;
    for (const Blob& blob : blobs) {
      parts.push_back({&headers.emplace_back(header_for(blob, at)), sizeof(Header)});
      parts.push_back({blob.bytes.data(), blob.bytes.size()});
      extents.push_back({blob.hash, at + sizeof(Header), blob.bytes.size(), blob.checksum});
      at += sizeof(Header) + blob.bytes.size();
    }
    if (trial(32)) fallocate(pack.fd(), FALLOC_FL_KEEP_SIZE, offset, total);
    if (pwritev(pack.fd(), parts.data(), parts.size(), offset) != ssize_t(total)) return std::nullopt;
    const std::uint64_t a = offset / writeback_bytes * writeback_bytes, b = at / writeback_bytes * writeback_bytes;
    if (b > a) ::sync_file_range(pack.fd(), a, b - a, SYNC_FILE_RANGE_WRITE);
    return extents;
  }
  std::string gathered;
  for (const Blob& blob : blobs) {
    const Header header = header_for(blob, offset + gathered.size());
    gathered.append(reinterpret_cast<const char*>(&header), sizeof header);
    extents.push_back({blob.hash, offset + gathered.size(), blob.bytes.size(), blob.checksum});
    const bool direct = blob.bytes.size() >= min_direct_bytes;
    if (!direct) gathered.append(blob.bytes.text());
    if (direct || gathered.size() >= 8 * min_direct_bytes || &blob == &blobs.back()) {
      if (!write_through(pack, offset, gathered)) return std::nullopt;
      gathered.clear();
    }
    if (direct && !write_through(pack, offset, blob.bytes.text())) return std::nullopt;
  }
  return extents;
}

}  // namespace bw::storage
