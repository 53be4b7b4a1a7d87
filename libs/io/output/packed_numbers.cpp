// A batch is the width of its numbers, their least, and their bits. The numbers are dealt out in
// turn to eight lanes, so that one vector reads eight of them with the same shift. The lanes' whole
// words come first, side by side, and then the odd bytes of one lane after another.

#include "io/output/packed_numbers.hpp"

#include <algorithm>
#include <bit>
#include <blockwork/kernel.hpp>
#include <blockwork/serialize.hpp>

#include "base/require.hpp"

namespace bw::io {
namespace {

constexpr std::size_t lanes = 8;
constexpr std::size_t word_bits = 64;
// The processor does not foresee the next batch, since many columns are read in turn.
constexpr std::size_t prefetch_bytes = 512;
using Words = std::array<std::uint64_t, PackedNumbers::batch_size + lanes>;

struct Shape {
  Shape(std::size_t count, std::size_t width)
      : turns((count + lanes - 1) / lanes),
        width(width),
        whole_words(turns * width / word_bits * lanes),
        odd_bytes((turns * width % word_bits + 7) / 8) {}

  std::size_t odd_bytes_of(std::size_t lane) const { return 8 * whole_words + lane * odd_bytes; }
  std::size_t bytes() const { return odd_bytes_of(lanes); }

  std::size_t turns;  // numbers in each lane
  std::size_t width;
  std::size_t whole_words;  // of all lanes
  std::size_t odd_bytes;    // of each
};

[[gnu::always_inline]] inline std::uint64_t word_at(const std::byte* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

constexpr std::uint64_t mask_of(std::size_t width) { return (std::uint64_t{1} << width) - 1; }

BW_KERNEL std::pair<std::uint64_t, std::uint64_t> range_of(std::span<const std::uint64_t> numbers) {
  std::uint64_t least = UINT64_MAX;
  std::uint64_t most = 0;
  for (const std::uint64_t number : numbers) {
    least = std::min(least, number);
    most = std::max(most, number);
  }
  return {least, most};
}

// It may write a word beyond the batch.
BW_KERNEL void write_bits(const std::uint64_t* numbers, std::uint64_t least, Shape shape,
                          std::byte* out) {
  alignas(64) Words words;
  std::fill_n(words.begin(), lanes, 0);
  for (std::size_t turn = 0; turn < shape.turns; ++turn, numbers += lanes) {
    std::uint64_t* const word = &words[turn * shape.width / word_bits * lanes];
    const std::uint64_t shift = turn * shape.width % word_bits;
#pragma GCC unroll 1
    for (std::size_t lane = 0; lane < lanes; ++lane) {
      const std::uint64_t number = numbers[lane] - least;
      word[lane] |= number << shift;
      word[lanes + lane] = number >> 1 >> (word_bits - 1 - shift);
    }
  }
  std::memcpy(out, words.data(), 8 * shape.whole_words);
  for (std::size_t lane = 0; lane < lanes; ++lane)
    std::memcpy(out + shape.odd_bytes_of(lane), &words[shape.whole_words + lane], 8);
}

BW_KERNEL void read_bits(const std::byte* bits, std::uint64_t least, Shape shape,
                         std::uint64_t* __restrict out) {
  alignas(64) std::array<std::uint64_t, lanes> odd;
  for (std::size_t lane = 0; lane < lanes; ++lane)
    odd[lane] = word_at(bits + shape.odd_bytes_of(lane));
  const auto words_from = [&](std::size_t first) {
    return first < shape.whole_words ? bits + 8 * first : std::as_bytes(std::span(odd)).data();
  };
  const std::uint64_t mask = mask_of(shape.width);
  for (std::size_t turn = 0; turn < shape.turns; ++turn, out += lanes) {
    const std::size_t first = turn * shape.width / word_bits * lanes;
    const std::byte* const low = words_from(first);
    __builtin_prefetch(bits + 8 * first + prefetch_bytes);
    const std::byte* const high = words_from(first + lanes);
    const std::uint64_t shift = turn * shape.width % word_bits;
#pragma GCC unroll 1
    for (std::size_t lane = 0; lane < lanes; ++lane) {
      const std::uint64_t rest = word_at(high + 8 * lane) << 1 << (word_bits - 1 - shift);
      out[lane] = least + ((word_at(low + 8 * lane) >> shift | rest) & mask);
    }
  }
}

}  // namespace

void refuse_damaged_rows() { throw Malformed("the rows in a piece of the output are damaged"); }

PackedNumbers PackedNumbers::append(std::span<const std::uint64_t> numbers, Bytes& bits) {
  const PackedNumbers added{static_cast<std::uint32_t>(bits.size()),
                            static_cast<std::uint8_t>(std::bit_width(range_of(numbers).second))};
  if (added.width == 0) return added;
  BW_REQUIRE(added.width <= max_width);
  const std::size_t header_bytes = 1 + (added.width + 7) / 8;
  const std::size_t max_batch_bytes = header_bytes + Shape(batch_size, added.width).bytes();
  std::byte* out = bits.extend((numbers.size() / batch_size + 1) * max_batch_bytes + padding_bytes);
  for (std::size_t first = 0; first < numbers.size(); first += batch_size) {
    auto batch = numbers.subspan(first, std::min(batch_size, numbers.size() - first));
    const auto [least, most] = range_of(batch);
    const Shape shape(batch.size(), std::bit_width(most - least));
    Batch padded;
    if (batch.size() % lanes != 0) {
      std::fill(std::ranges::copy(batch, padded.begin()).out, padded.end(), least);
      batch = padded;
    }
    const std::uint64_t header = least << 8 | shape.width;
    std::memcpy(out, &header, sizeof header);
    write_bits(batch.data(), least, shape, out + header_bytes);
    out += header_bytes + shape.bytes();
  }
  bits = bits.slice(0, out - bits.data());
  return added;
}

std::span<std::uint64_t> PackedNumbers::take_batch(const Bytes& bits, std::size_t count,
                                                   Batch& out) {
  const std::span numbers(out.data(), Shape(count, 0).turns * lanes);
  if (width == 0) {
    std::ranges::fill(numbers, 0);
    return numbers;
  }
  if (width > max_width || offset + padding_bytes > bits.size()) refuse_damaged_rows();
  const std::uint64_t header = word_at(bits.data() + offset);
  const std::size_t begin = offset + 1 + (width + 7UL) / 8;
  const Shape shape(count, header & mask_of(8));
  if (shape.width > width || begin + shape.bytes() + padding_bytes > bits.size())
    refuse_damaged_rows();
  read_bits(bits.data() + begin, header >> 8 & mask_of(width), shape, out.data());
  offset = begin + shape.bytes();
  return numbers;
}

}  // namespace bw::io
