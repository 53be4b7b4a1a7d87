#pragma once

#include <optional>

#include "io/inflate/token_table.hpp"

namespace bw::io::deflate {

// The tokens that follow from some position in a block, if a literal or a length begins there. It
// goes on past a stop, since that may be false. Positions count bits.
struct Lane {
  static constexpr int group_tokens = 5;  // that come from one peek
  static constexpr int max_groups = 700;
  static constexpr int max_tokens = max_groups * group_tokens;
  static constexpr int padding = 64;  // for loads of whole vectors

  std::array<Token, max_tokens + padding> tokens{};
  std::array<std::uint32_t, max_tokens + padding> bits{};  // with which each token begins
  std::array<std::uint32_t, max_groups + 1> positions{};   // of each group, and of the end
  int groups = 0;

  // The number of tokens, without a last length whose distance is missing.
  int size() const {
    const int count = groups * group_tokens;
    return is_length(tokens[count - 1]) ? count - 1 : count;
  }
  std::uint32_t position_of(int token) const;
  // The token that begins at a position before the end, unless there is none or it is a distance.
  std::optional<int> find(std::uint32_t position) const;
};

// Decodes at several positions of one block at once. A decoder spends most of its time in waiting
// for its table, since each word tells where the next begins. Here those waits overlap.
struct Lanes {
  static constexpr int count = 5;

  // Decoding this many groups reads no more bytes than this, from the byte of a lane's start on.
  static constexpr std::size_t reach_bytes(int groups) {
    return static_cast<std::size_t>(groups) * Lane::group_tokens * max_token_bits / 8 + 16;
  }

  TokenTable table;
  // The addresses from which decode_all() prefetches, since it leaves the memory idle.
  std::uintptr_t next_input = 0;
  std::uintptr_t next_output = 0;
  std::array<Lane, count> lanes;

  // Positions count from `in`. The lanes begin `spacing` bits apart.
  void decode_all(const std::byte* in, std::uint32_t start, std::uint32_t spacing, int groups);
  void decode_first(const std::byte* in, std::uint32_t start, int groups);
};

}  // namespace bw::io::deflate
