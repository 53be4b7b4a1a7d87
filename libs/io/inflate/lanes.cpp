#include "io/inflate/lanes.hpp"

#include <blockwork/kernel.hpp>

namespace bw::io::deflate {
namespace {

constexpr std::uint32_t undecoded = UINT32_MAX;  // as the end of a group

Token token_before(const Lane& lane, std::size_t i) { return i > 0 ? lane.tokens[i - 1] : 0; }

// Returns after the first group in which some lane needs more than one peek, or has a token that
// is too long for the table. Returns the number of the next group.
//
// It does not branch on the kind of a token, which no processor could predict. A marker above the
// peeked bits moves down with them, and so counts those that a group has used.
template <int Count>
BW_KERNEL std::size_t decode_quickly(Lanes& all, const std::byte* in, std::size_t group,
                                     std::size_t groups) {
  constexpr std::uint64_t marker = std::uint64_t{1} << 63;
  std::uint64_t last[Count];
  for (int k = 0; k < Count; ++k) last[k] = token_before(all.lanes[k], group * Lane::group_tokens);
  for (; group < groups; ++group) {
    std::uint64_t bits[Count];
    if constexpr (Count > 1) {
      __builtin_prefetch(reinterpret_cast<const void*>(all.next_input + group * 32), 0, 2);
      __builtin_prefetch(reinterpret_cast<const void*>(all.next_output + group * 64), 0, 2);
    }
#pragma GCC unroll 8
    for (int k = 0; k < Count; ++k) bits[k] = peek_bits(in, all.lanes[k].positions[group]) | marker;
#pragma GCC unroll 32
    for (int step = 0; step < Lane::group_tokens * Count; ++step) {
      const int k = step % Count;
      const std::size_t i = group * Lane::group_tokens + step / Count;
      last[k] = all.table.look_up(bits[k], last[k]);
      all.lanes[k].tokens[i] = last[k];
      all.lanes[k].bits[i] = bits[k];
      bits[k] >>= last[k] & width_mask;
    }
    int failures = 0;
#pragma GCC unroll 8
    for (int k = 0; k < Count; ++k) {
      std::uint32_t* position = &all.lanes[k].positions[group];
      if (bits[k] >= marker >> peeked_bits) [[likely]] {
        position[1] = position[0] + __builtin_clzll(bits[k]);
      } else {
        position[1] = undecoded;
        ++failures;
      }
    }
    if (failures > 0) return group + 1;
  }
  return group;
}

void decode_slowly(const TokenTable& table, const std::byte* in, Lane& lane, std::size_t group) {
  std::uint32_t position = lane.positions[group];
  for (std::size_t i = group * Lane::group_tokens; i < (group + 1) * Lane::group_tokens; ++i) {
    lane.bits[i] = peek_bits(in, position);
    lane.tokens[i] = table.decode(lane.bits[i], token_before(lane, i));
    position += width_of(lane.tokens[i]);
  }
  lane.positions[group + 1] = position;
}

template <int Count>
void decode(Lanes& all, const std::byte* in, std::size_t groups) {
  for (std::size_t done = 0; done < groups;) {
    done = decode_quickly<Count>(all, in, done, groups);
    for (Lane& lane : std::span(all.lanes).first(Count)) {
      if (lane.positions[done] == undecoded) decode_slowly(all.table, in, lane, done - 1);
    }
  }
}

}  // namespace

std::uint32_t Lane::position_of(int token) const {
  std::uint32_t position = positions[token / group_tokens];
  for (int i = token - token % group_tokens; i < token; ++i) position += width_of(tokens[i]);
  return position;
}

std::optional<int> Lane::find(std::uint32_t position) const {
  if (position < positions[0]) return std::nullopt;
  int group = 0;
  for (int count = groups; count > 1; count -= count / 2) {  // a binary search without branches
    group += positions[group + count / 2] <= position ? count / 2 : 0;
  }
  int token = group * group_tokens;
  std::uint32_t start = positions[group];
  while (start < position) start += width_of(tokens[token++]);
  if (start != position || (token > 0 && is_length(tokens[token - 1]))) return std::nullopt;
  return token;
}

void Lanes::decode_all(const std::byte* in, std::uint32_t start, std::uint32_t spacing,
                       int groups) {
  for (int k = 0; k < count; ++k) {
    lanes[k].positions[0] = start + k * spacing;
    lanes[k].groups = groups;
  }
  decode<count>(*this, in, groups);
}

void Lanes::decode_first(const std::byte* in, std::uint32_t start, int groups) {
  lanes[0].positions[0] = start;
  lanes[0].groups = groups;
  decode<1>(*this, in, groups);
}

}  // namespace bw::io::deflate
