// The input is a Blosc chunk. Our own decoder may take it only as Blosc's library does.

#include <blosc.h>

#include "io/blosc_lz4.hpp"
#include "target.hpp"

namespace bw::fuzz {
namespace {

constexpr std::size_t chunk_bytes = 66'000;  // which can be a block and the start of another

}  // namespace

std::vector<Bytes> seeds() {
  std::string cells;
  while (cells.size() < chunk_bytes) cells += static_cast<char>(cells.size() / 700);
  for (std::size_t i = 0; i < chunk_bytes; i += 1 + i * i % 211) cells[i] = static_cast<char>(i);
  std::vector<Bytes> inputs;
  for (const std::size_t element_bytes : {2, 4, 8}) {
    std::string out(2 * chunk_bytes, '\0');
    out.resize(blosc_compress_ctx(1, BLOSC_SHUFFLE, element_bytes, chunk_bytes, cells.data(),
                                  out.data(), out.size(), "lz4", 0, 1));
    inputs.push_back(Bytes::copy_of(out));
  }
  return inputs;
}

bool parse(const Bytes& input) {
  // A buffer of its own, so that the sanitizer sees every overrun.
  const std::vector<std::byte> stored(input.data(), input.data() + input.size());
  std::vector<std::byte> ours(chunk_bytes);
  if (!io::try_decode_blosc_lz4(stored, ours)) return false;
  std::vector<std::byte> theirs(chunk_bytes);
  BW_REQUIRE(blosc_decompress_ctx(stored.data(), theirs.data(), chunk_bytes, 1) == chunk_bytes);
  BW_REQUIRE(ours == theirs);
  return true;
}

}  // namespace bw::fuzz
