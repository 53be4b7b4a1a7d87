#include "io/inflate/token_writer.hpp"

#include <blockwork/detail/simd.hpp>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "io/inflate/token_writer.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "io/match_copy_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace bw::io::deflate::HWY_NAMESPACE {
namespace {

using namespace io::HWY_NAMESPACE;

// Tokens in the form that copying needs. The literals between two matches are adjacent values.
struct Unpacked {
  static constexpr int words = (Lane::max_tokens + 63) / 64;
  alignas(64) std::uint8_t values[words * 64 + max_step_bytes];
  std::uint64_t is_distance[words];  // a bit for each token; also set for a stop
};

HWY_INLINE void unpack(const Token* tokens, std::size_t count, Unpacked& out) {
  constexpr hn::CappedTag<std::int16_t, 32> shorts;
  constexpr hn::Rebind<std::uint8_t, decltype(shorts)> bytes;
  for (std::size_t first = 0; first < count; first += 64) {
    std::uint64_t is_distance = 0;
    for (std::size_t i = 0; i < 64; i += hn::MaxLanes(shorts)) {
      const auto token =
          hn::LoadU(shorts, reinterpret_cast<const std::int16_t*>(tokens + first + i));
      const auto value = hn::And(hn::ShiftRight<value_shift>(token), hn::Set(shorts, 0xFF));
      hn::StoreU(hn::DemoteTo(bytes, value), bytes, out.values + first + i);
      std::uint64_t mask = 0;
      hn::StoreMaskBits(shorts, hn::TestBit(token, hn::Set(shorts, distance_flag)),
                        reinterpret_cast<std::uint8_t*>(&mask));
      is_distance |= mask << i;
    }
    out.is_distance[first / 64] = is_distance;
  }
  if (count % 64 != 0) out.is_distance[count / 64] &= (std::uint64_t{1} << count % 64) - 1;
}

// Whether the matches of any 64 tokens, and the literals that wait, would stay within the output.
HWY_INLINE bool is_far_from_the_ends(const Output& output) {
  constexpr std::ptrdiff_t max_written_bytes =
      Lane::max_tokens + 32 * max_match_bytes + max_step_bytes;
  return output.next - output.begin >= max_distance &&
         output.end - output.next >= max_written_bytes;
}

template <bool ChecksBounds>
HWY_INLINE void write_match(std::span<const std::uint8_t> literals, std::size_t distance,
                            std::size_t bytes, Output& output) {
  std::uint8_t* const to = output.next;
  const std::size_t room = output.end - to;
  const std::size_t total = literals.size() + bytes;
  if (ChecksBounds)
    decline_unless(distance <= to - output.begin + literals.size() && total <= room);
  if (ChecksBounds && total + max_step_bytes > room) {
    copy_match_exactly(distance, bytes, std::ranges::copy(literals, to).out);
  } else {
    copy_steps(literals.data(), literals.size(), to);
    copy_match(distance, bytes, to + literals.size());
  }
  output.next += total;
}

}  // namespace

int write_tokens(const Lane& lane, int first, Output& output) {
  std::size_t count = lane.size() - first;
  const Token* const tokens = &lane.tokens[first];
  const std::uint32_t* const bits = &lane.bits[first];
  Unpacked unpacked;
  unpack(tokens, count, unpacked);
  Output out = output;   // which can stay in registers
  std::size_t done = 0;  // tokens
  const auto write_matches = [&]<bool ChecksBounds>(std::size_t base) HWY_ATTR {
    for (std::uint64_t rest = unpacked.is_distance[base / 64]; rest != 0; rest &= rest - 1) {
      const std::size_t i = base + std::countr_zero(rest);
      if (HWY_UNLIKELY(tokens[i] & stop_flag)) {
        count = i;
        return;
      }
      write_match<ChecksBounds>({unpacked.values + done, i - 1 - done},
                                distance_of(tokens[i], bits[i]),
                                unpacked.values[i - 1] + std::size_t{min_match_bytes}, out);
      done = i + 1;
    }
  };
  for (std::size_t base = 0; base < count; base += 64) {
    is_far_from_the_ends(out) ? write_matches.operator()<false>(base)
                              : write_matches.operator()<true>(base);
  }
  decline_unless(count - done <= static_cast<std::size_t>(out.end - out.next));
  output.next = std::copy_n(unpacked.values + done, count - done, out.next);
  return first + static_cast<int>(count);
}

}  // namespace bw::io::deflate::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bw::io::deflate {

int write_tokens(const Lane& lane, int first, Output& output) {
  return BW_DISPATCH(write_tokens)(lane, first, output);
}

}  // namespace bw::io::deflate
#endif
