#include "io/zstd/literals.hpp"

#include <blockwork/kernel.hpp>

#include "io/bit_reader.hpp"
#include "io/zstd/literal_code.hpp"

namespace bw::io::zstd {
namespace {

constexpr int block_streams = 4;
constexpr std::int64_t group_words = 5;  // that come from one peek
constexpr std::int64_t max_groups = 64;

// A stream is read backward. Its position is that of its next bit in the frame, less this many, so
// the bit is in the highest of the 8 bytes that begin there.
constexpr std::int64_t position_bias = 56;

struct Stream {
  std::int64_t position;
  std::int64_t last_position;  // once it has been read
  std::span<std::byte> out;    // what is still to be filled
};

// Gives 57 bits from the highest place down. The marker below them counts those that are used.
[[gnu::always_inline]] inline std::uint64_t peek(const std::byte* frame, std::uint64_t position) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, frame + position / 8, sizeof bits);
  return bits << ~position % 8 | 1;
}

// Has two seats, each for a block.
struct Decoder {
  std::array<Stream, 2UL * block_streams> streams;
  const std::byte* frame;
  std::uintptr_t next_output;  // is prefetched, since decoding leaves the memory idle
  std::array<LiteralTable, 2> tables;
  // The entries of the tables, as they were looked up.
  alignas(64) std::uint16_t entries[2 * block_streams][max_groups * group_words];

  std::span<Stream> streams_in(std::size_t seat) {
    return std::span(streams).subspan(seat * block_streams, block_streams);
  }
};

template <int Count>
BW_KERNEL void decode_groups(Decoder& all, std::int64_t groups) {
  std::uint64_t shift = 64 - max_word_bits;
  asm("" : "+r"(shift));  // On x86, only a shift by a register spares a copy.
  std::uint64_t bits[Count];
#pragma GCC unroll 8
  for (int k = 0; k < Count; ++k) bits[k] = peek(all.frame, all.streams[k].position);
  for (std::size_t first = 0; first < std::size_t(groups * group_words); first += group_words) {
    asm("" : "+r"(first));  // Or GCC would give each of its uses a register.
    const Stream& in_turn = all.streams[first % Count];
    __builtin_prefetch(all.frame + (in_turn.position >> 3) - 256);
    __builtin_prefetch(in_turn.out.data() + first);
    __builtin_prefetch(reinterpret_cast<const void*>(all.next_output + first * Count));
#pragma GCC unroll 40
    for (int step = 0; step < group_words * Count; ++step) {
      const int k = step % Count;
      const std::uint64_t entry = all.tables[k / block_streams][bits[k] >> shift];
      all.entries[k][first + step / Count] = entry;
      bits[k] <<= entry % 64;
      if (step / Count + 1 == group_words)
        bits[k] = peek(all.frame, all.streams[k].position -= __builtin_ctzll(bits[k]));
      asm volatile("" : "+r"(bits[k]) : : "memory");  // Any other order needs too many registers.
    }
  }
  all.next_output += groups * group_words * Count;
  for (int k = 0; k < Count; ++k) {
    std::byte* __restrict const out = all.streams[k].out.data();
    for (std::int64_t i = 0; i < groups * group_words; ++i)
      out[i] = static_cast<std::byte>(all.entries[k][i] >> 8);
    all.streams[k].out = all.streams[k].out.subspan(groups * group_words);
  }
}

void start(const std::byte* frame, const CodedLiterals& block, std::span<Stream> streams) {
  BitReader sizes(block.streams);
  BitReader rest = sizes;
  rest.skip(16UL * (block_streams - 1));
  const std::size_t share = (block.out.size() + block_streams - 1) / block_streams;
  for (std::size_t k = 0; k < block_streams; ++k) {
    const bool is_last = k + 1 == block_streams;
    const std::byte* const begin = rest.rest().data();
    rest.skip(8 * (is_last ? rest.rest().size() : sizes.take(16)));
    const std::byte* const last = rest.rest().data() - 1;  // Its highest bit is a marker.
    decline_unless(last >= begin && *last != std::byte());
    streams[k] = {
        8 * (last - frame) + std::bit_width(static_cast<std::uint8_t>(*last)) - 2 - position_bias,
        8 * (begin - frame) - 1 - position_bias,
        block.out.subspan(k * share, is_last ? std::dynamic_extent : share)};
  }
}

// How many groups fit in the output, and keep even a damaged stream within the frame.
std::int64_t safe_groups(std::span<const Stream> streams) {
  std::int64_t words = max_groups * group_words;
  for (const Stream& stream : streams)
    words = std::min({words, std::ssize(stream.out), stream.position / max_word_bits});
  return words / group_words;
}

void finish(const std::byte* frame, const LiteralTable& table, std::span<const Stream> streams) {
  for (auto [position, last_position, out] : streams) {
    for (std::byte& literal : out) {
      decline_unless(position >= 0);
      const std::uint16_t entry = table[peek(frame, position) >> (64 - max_word_bits)];
      literal = static_cast<std::byte>(entry >> 8);
      position -= entry % 64;
    }
    decline_unless(position == last_position);
  }
}

}  // namespace

void decode_literals(std::span<const std::byte> frame, std::span<const CodedLiterals> blocks,
                     const std::byte* destination) {
  Decoder decoder;
  decoder.frame = frame.data();
  decoder.next_output = reinterpret_cast<std::uintptr_t>(destination);
  for (std::size_t taken = 0; taken > 0 || !blocks.empty();) {
    for (; taken < 2 && !blocks.empty(); ++taken, blocks = blocks.subspan(1)) {
      build_table(blocks[0].code, decoder.tables[taken]);
      start(frame.data(), blocks[0], decoder.streams_in(taken));
    }
    const auto busy = std::span(decoder.streams).first(taken * block_streams);
    for (std::int64_t groups = 0; (groups = safe_groups(busy)) > 0;) {
      taken == 2 ? decode_groups<2 * block_streams>(decoder, groups)
                 : decode_groups<block_streams>(decoder, groups);
    }
    const std::size_t seat = safe_groups(decoder.streams_in(0)) > 0 ? 1 : 0;
    finish(frame.data(), decoder.tables[seat], decoder.streams_in(seat));
    if (--taken == seat) continue;
    decoder.tables[0] = decoder.tables[1];
    std::ranges::copy(decoder.streams_in(1), decoder.streams.begin());
  }
}

}  // namespace bw::io::zstd
