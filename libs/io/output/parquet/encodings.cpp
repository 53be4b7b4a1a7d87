#include "io/output/parquet/encodings.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "io/output/parquet/thrift.hpp"

namespace bw::io::parquet {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t block_values = 128;     // which share their least delta
constexpr std::size_t miniblock_values = 32;  // which share a width

// It wraps around, as the reader's sums do.
template <class Signed>
Signed difference(std::int64_t one, std::int64_t other) {
  return static_cast<Signed>(static_cast<std::uint64_t>(one) - static_cast<std::uint64_t>(other));
}

// `values` begins with the one before the block.
template <class Signed>
void add_block(std::string& out, Integers values) {
  const std::size_t count = values.size() - 1;
  std::array<std::int64_t, block_values> deltas{};
  std::int64_t least = INT64_MAX;
  for (std::size_t i = 0; i < count; ++i) {
    deltas[i] = difference<Signed>(values[i + 1], values[i]);
    least = std::min(least, deltas[i]);
  }
  for (std::size_t i = 0; i < count; ++i) deltas[i] = difference<std::int64_t>(deltas[i], least);
  add_zigzag(out, least);
  const std::size_t widths = out.size();
  out.append(block_values / miniblock_values, '\0');
  for (std::size_t first = 0; first < count; first += miniblock_values) {
    const Integers miniblock(deltas.data() + first, miniblock_values);
    std::uint64_t all = 0;
    for (const std::int64_t delta : miniblock) all |= delta;
    const auto bits = static_cast<int>(std::bit_width(all));
    out[widths + first / miniblock_values] = static_cast<char>(bits);
    add_bit_packed(out, miniblock, bits);
  }
}

}  // namespace

void add_bit_packed(std::string& out, Integers values, int bits) {
  if (bits == 0) return;
  const std::size_t start = out.size();
  out.resize(start + (values.size() + 7) / 8 * bits);
  char* next = out.data() + start;
  std::uint64_t word = 0;
  int filled = 0;
  for (const std::uint64_t value : values) {
    word |= value << filled;
    filled += bits;
    if (filled < 64) continue;
    std::memcpy(next, &word, sizeof word);
    next += sizeof word;
    filled -= 64;
    word = filled == 0 ? 0 : value >> (bits - filled);
  }
  std::memcpy(next, &word, (filled + 7) / 8);
}

void add_run(std::string& out, Integers values, int bits) {
  if (std::ranges::adjacent_find(values, std::not_equal_to()) == values.end()) {
    add_varint(out, values.size() << 1);
    out.append(reinterpret_cast<const char*>(values.data()), (bits + 7) / 8);
  } else {
    add_varint(out, (values.size() + 7) / 8 << 1 | 1);
    add_bit_packed(out, values, bits);
  }
}

void add_deltas(std::string& out, Integers values, int column_bits) {
  add_varint(out, block_values);
  add_varint(out, block_values / miniblock_values);
  add_varint(out, values.size());
  add_zigzag(out, values.empty()      ? 0
                  : column_bits == 32 ? static_cast<std::int32_t>(values[0])
                                      : values[0]);
  for (std::size_t before = 0; before + 1 < values.size(); before += block_values) {
    const Integers block =
        values.subspan(before, std::min(block_values + 1, values.size() - before));
    column_bits == 32 ? add_block<std::int32_t>(out, block) : add_block<std::int64_t>(out, block);
  }
}

}  // namespace bw::io::parquet
