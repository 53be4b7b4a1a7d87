#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "io/bit_reader.hpp"

namespace bw::io::deflate {

// A canonical Huffman code, as in section 3.2.2 of RFC 1951.
class HuffmanCode {
 public:
  static constexpr int max_length = 15;
  static constexpr int max_symbols = 288;

  struct Word {
    std::uint16_t symbol;
    std::uint16_t length;
    std::uint16_t bits;  // the first in the lowest place, as in the stream
  };

  // Takes the length of each symbol's word, or 0 if it has none. Declines a code that is not
  // complete, so any bits begin with exactly one word.
  explicit HuffmanCode(std::span<const std::uint8_t> lengths);

  std::span<const Word> words_of_length(int length) const {
    return std::span(words_).subspan(starts_[length], starts_[length + 1] - starts_[length]);
  }

  // The word with which the bits begin. This is slow.
  const Word& decode(std::uint64_t bits) const;

 private:
  std::array<Word, max_symbols> words_;               // the shortest first
  std::array<std::uint16_t, max_length + 2> starts_;  // of the words of each length
  // For each length, the lowest value that is no word of that length or less. Here words are
  // numbers of `max_length` bits, with their first bit in the highest place.
  std::array<std::uint16_t, max_length + 1> limits_;
};

// The codes of one compressed block.
struct BlockCodes {
  HuffmanCode main;  // of literals, lengths and the end of the block
  HuffmanCode distances;

  static BlockCodes fixed();
  static BlockCodes read(BitReader& header);
};

}  // namespace bw::io::deflate
