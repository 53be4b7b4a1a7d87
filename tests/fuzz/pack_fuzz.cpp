#include <fcntl.h>
#include <sys/mman.h>
#include <xxhash.h>

#include "storage/store/pack.hpp"
#include "target.hpp"

namespace bw::fuzz {
namespace {

using namespace storage;

File file_in_memory(std::string_view content) {
  static const Path path = "/proc/self/fd/" + std::to_string(::memfd_create("pack", 0));
  File file(path, O_RDWR | O_TRUNC);
  BW_REQUIRE(file && file.write(0, content));
  return file;
}

// Gives every header a good checksum, which the fuzzer alone would never get past.
std::string with_forged_headers(std::string pack) {
  static const std::string magic(seeds().front().text().substr(0, 8));
  constexpr std::size_t covered = pack_header_bytes - 8;
  for (auto at = pack.find(magic); at != std::string::npos; at = pack.find(magic, at + 1)) {
    if (at + pack_header_bytes > pack.size()) break;
    const std::uint64_t checksum = XXH3_64bits_withSeed(&pack[at], covered, at);
    std::memcpy(&pack[at + covered], &checksum, 8);
  }
  return pack;
}

std::size_t count_sound_blobs(std::string_view content) {
  const File pack = file_in_memory(content);
  std::size_t count = 0;
  std::uint64_t end = 0;
  for (const Extent& extent : scan_pack(pack)) {
    BW_REQUIRE(extent.offset >= end + pack_header_bytes && extent.offset <= content.size());
    BW_REQUIRE(extent.bytes <= content.size() - extent.offset);
    end = extent.offset + extent.bytes;
    const Bytes there = Bytes::copy_of(content.substr(extent.offset, extent.bytes));
    const bool sound = Blob{extent.hash, there}.checksum == extent.checksum;
    BW_REQUIRE(read_extent(pack, extent) == (sound ? std::optional(there) : std::nullopt));
    count += sound ? 1 : 0;
  }
  return count;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> packs;
  std::vector<Blob> blobs;
  // The fourth ends near the edge of the scanner's window.
  for (const std::size_t size : {5, 0, 100, 16'100, 7}) {
    const Bytes bytes = Bytes::copy_of(std::string(size, 'b'));
    blobs.push_back({hash_of(bytes), bytes});
    const File pack = file_in_memory("");
    BW_REQUIRE(append_to_pack(pack, 0, blobs));
    packs.push_back(*pack.read_whole(1 << 20));
  }
  return packs;
}

bool parse(const Bytes& input) {
  const bool taken = count_sound_blobs(input.text()) > 0;
  return count_sound_blobs(with_forged_headers(std::string(input.text()))) > 0 && taken;
}

}  // namespace bw::fuzz
