#include "io/inflate/byte_runs.hpp"

#include <blockwork/detail/simd.hpp>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "io/inflate/byte_runs.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "io/match_copy_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace bw::io::deflate::HWY_NAMESPACE {
namespace {

using namespace io::HWY_NAMESPACE;
using Literals = std::span<const HuffmanCode::Word>;

#if HWY_TARGET == HWY_SCALAR

bool inflate_runs(Literals, const TokenTable&, BitReader&, Output&) { return false; }

#else

constexpr hn::CappedTag<std::uint8_t, 64> bytes;
constexpr std::size_t run_bytes = hn::MaxLanes(bytes);
using Run = hn::Vec<decltype(bytes)>;

// The literal for which each byte of the stream stands, if it is one of these words.
struct LiteralTable {
  explicit LiteralTable(Literals words) : count(words.size()) {
    for (const HuffmanCode::Word& word : words) literals[word.bits] = word.symbol;
    constexpr std::array reversed{0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15};
    const int first = reversed[words[0].bits % 16] * 16 + reversed[words[0].bits / 16];
    for (int i = 0; i < 16; ++i) {
      ranks[0][i] = reversed[i] * 16;
      ranks[1][i] = reversed[i] - first + INT8_MIN;
    }
  }

  // A bit for each byte that is not. The next run waits for this, so it does not look them up.
  HWY_INLINE std::uint64_t others_in(Run run) const {
    constexpr hn::RebindToSigned<decltype(bytes)> signed_bytes;
    const Run rank =
        hn::TableLookupBytes(hn::LoadDup128(bytes, ranks[0]), hn::And(run, hn::Set(bytes, 15))) +
        hn::TableLookupBytes(hn::LoadDup128(bytes, ranks[1]), hn::ShiftRight<4>(run));
    const auto last = hn::Set(signed_bytes, static_cast<std::int8_t>(INT8_MIN + count - 1));
    std::uint64_t others = 0;
    hn::StoreMaskBits(signed_bytes, hn::Gt(hn::BitCast(signed_bytes, rank), last),
                      reinterpret_cast<std::uint8_t*>(&others));
    return others;
  }

  alignas(64) std::uint8_t literals[256]{};
  // With their bits reversed, the words are consecutive numbers. So the rank of a byte among them,
  // counted from INT8_MIN, is the sum of an entry for each of its halves.
  alignas(16) std::uint8_t ranks[2][16];
  std::uint8_t count;
};

// A shuffle looks up four bits, and each higher one chooses between two results.
template <int Size>
HWY_INLINE Run look_up(const std::uint8_t* table, Run indices) {
  if constexpr (Size == 16) {
    return hn::TableLookupBytes(hn::LoadDup128(bytes, table), hn::And(indices, hn::Set(bytes, 15)));
  } else {
    return hn::IfThenElse(hn::TestBit(indices, hn::Set(bytes, Size / 2)),
                          look_up<Size / 2>(table + Size / 2, indices),
                          look_up<Size / 2>(table, indices));
  }
}

// The two loads agree in the bits that both have.
HWY_INLINE Run peek_run(const std::byte* stream, std::size_t position) {
  constexpr hn::Repartition<std::uint64_t, decltype(bytes)> words;
  const auto* first = reinterpret_cast<const std::uint8_t*>(stream) + position / 8;
  const int shift = static_cast<int>(position % 8);
  return hn::BitCast(
      bytes, hn::Or(hn::ShiftRightSame(hn::BitCast(words, hn::LoadU(bytes, first)), shift),
                    hn::ShiftLeftSame(hn::BitCast(words, hn::LoadU(bytes, first + 1)), 8 - shift)));
}

// Each turn of the loop takes a run, and then one literal or match of any kind.
bool inflate_runs(Literals words, const TokenTable& table, BitReader& in, Output& out) {
  constexpr std::size_t max_read_bytes = run_bytes + 16;
  constexpr std::ptrdiff_t max_written_bytes = run_bytes + max_match_bytes + max_step_bytes;
  const LiteralTable known(words);
  const std::span<const std::byte> stream = in.rest();
  const std::size_t start = in.position() % 8;
  std::size_t position = start;
  auto [begin, next, end] = out;
  Token token = 0;
  while (position / 8 + max_read_bytes <= stream.size() && end - next >= max_written_bytes) {
    __builtin_prefetch(stream.data() + position / 8 + 1024);
    __builtin_prefetch(next + 1024);
    const Run run = peek_run(stream.data(), position);
    const std::uint64_t others = known.others_in(run);
    hn::StoreU(look_up<256>(known.literals, run), bytes, next);
    const std::size_t count = std::countr_zero(others | ~(UINT64_MAX >> (64 - run_bytes)));
    next += count;
    const std::uint64_t bits = peek_bits(stream.data() + count, position);
    token = table.decode(bits, 0);
    position += 8 * count + width_of(token);
    if (is_length(token)) {
      const std::size_t length = (token >> value_shift & 0xFF) + min_match_bytes;
      const std::uint64_t following = bits >> width_of(token);
      token = table.decode(following, token);
      position += width_of(token);
      decline_unless((token & stop_flag) == 0);
      const std::ptrdiff_t distance = distance_of(token, following);
      decline_unless(distance <= next - begin);
      copy_match(distance, length, next);
      next += length;
    } else if (HWY_UNLIKELY(token & distance_flag)) {
      decline_unless((token & ~width_mask) == end_of_block);
      break;
    } else {
      *next++ = token >> value_shift;
    }
  }
  in.skip(position - start);
  out.next = next;
  return (token & ~width_mask) == end_of_block;
}

#endif

}  // namespace
}  // namespace bw::io::deflate::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bw::io::deflate {

// Each word of 8 bits stands for about one token in 256. With all 256, a block could not end.
bool inflate_byte_runs(const HuffmanCode& code, const TokenTable& table, BitReader& in,
                       Output& out) {
  constexpr std::size_t min_literals = 240;
  std::span<const HuffmanCode::Word> words = code.words_of_length(8);
  while (!words.empty() && words.back().symbol > UINT8_MAX) words = words.first(words.size() - 1);
  return words.size() >= min_literals && words.size() < 256 &&
         BW_DISPATCH(inflate_runs)(words, table, in, out);
}

}  // namespace bw::io::deflate
#endif
