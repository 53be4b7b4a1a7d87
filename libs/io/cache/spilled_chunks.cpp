#include "io/cache/spilled_chunks.hpp"

#include <isa-l/crc.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/require.hpp"

namespace bw::io {
namespace {

// A chunk's cells are followed by the checksums of their pages.
constexpr std::size_t page_bytes = 4096;
using Checksum = std::uint32_t;

// One call moves no more than this, so that the bytes are still in the processor's cache for their
// checksums.
constexpr std::size_t step_bytes = 64 * page_bytes;

std::size_t pages_in(std::size_t bytes) { return (bytes + page_bytes - 1) / page_bytes; }

Checksum checksum_of(std::span<const std::byte> bytes, Checksum so_far) {
  return crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data())),
                     static_cast<int>(bytes.size()), so_far);
}

Checksum seed_of(const SpilledChunks::Place& place, std::size_t page) {
  constexpr Checksum odd = 0x9e3779b1;
  return (place.seed * odd + static_cast<Checksum>(page)) | 1U << 31;  // zeros must not pass
}

}  // namespace

std::size_t SpilledChunks::room_for(std::size_t chunk_bytes) {
  return pages_in(chunk_bytes + pages_in(chunk_bytes) * sizeof(Checksum)) * page_bytes;
}

bool SpilledChunks::write(const Place& place, std::span<const std::byte> cells) const {
  BW_REQUIRE(cells.size() == place.chunk_bytes);  // or it would overwrite the next chunk
  const auto put = [&](std::size_t offset, std::span<const std::byte> bytes) {
    return pwrite(descriptor_, bytes.data(), bytes.size(), place.offset + offset) ==
           std::ssize(bytes);
  };
  std::vector<Checksum> checksums;
  for (std::size_t first = 0; first < cells.size(); first += step_bytes) {
    const std::span step = cells.subspan(first, std::min(step_bytes, cells.size() - first));
    for (std::size_t at = 0; at < step.size(); at += page_bytes) {
      const std::span page = step.subspan(at, std::min(page_bytes, step.size() - at));
      checksums.push_back(checksum_of(page, seed_of(place, checksums.size())));
    }
    if (!put(first, step)) return false;
  }
  return put(cells.size(), std::as_bytes(std::span(checksums)));
}

bool SpilledChunks::read(const Place& place, std::size_t first_byte,
                         std::span<std::byte> out) const {
  const std::size_t end_byte = first_byte + out.size();
  BW_REQUIRE(end_byte <= place.chunk_bytes);
  const std::size_t first_page = first_byte / page_bytes;
  std::vector<Checksum> expected(pages_in(end_byte) - first_page);
  const std::span checksums = std::as_writable_bytes(std::span(expected));
  const std::size_t of_checksums = place.chunk_bytes + first_page * sizeof(Checksum);
  if (pread(descriptor_, checksums.data(), checksums.size(), place.offset + of_checksums) !=
      std::ssize(checksums)) {
    return false;
  }

  // The first and the last page are read whole, to be checked.
  std::array<std::byte, page_bytes> before;
  std::array<std::byte, page_bytes> after;
  const std::size_t end_of_pages = std::min(pages_in(end_byte) * page_bytes, place.chunk_bytes);
  const std::array<std::span<std::byte>, 3> buffers{
      std::span(before).first(first_byte % page_bytes), out,
      std::span(after).first(end_of_pages - end_byte)};
  std::array<iovec, 3> vectors{};
  std::ranges::transform(buffers, vectors.begin(), [](std::span<std::byte> one) {
    return iovec{one.data(), one.size()};
  });
  std::size_t at = first_page * page_bytes;
  if (preadv(descriptor_, vectors.data(), vectors.size(), place.offset + at) !=
      static_cast<ssize_t>(end_of_pages - at)) {
    return false;
  }

  Checksum checksum = 0;
  for (std::span<std::byte> rest : buffers) {
    while (!rest.empty()) {
      const std::size_t page = at / page_bytes;
      const std::size_t count = std::min(rest.size(), page_bytes - at % page_bytes);
      checksum =
          checksum_of(rest.first(count), at % page_bytes == 0 ? seed_of(place, page) : checksum);
      rest = rest.subspan(count);
      at += count;
      const bool ends_page = at % page_bytes == 0 || at == end_of_pages;
      if (ends_page && checksum != expected[page - first_page]) return false;
    }
  }
  return true;
}

}  // namespace bw::io
