#include "io/inflate/token_table.hpp"

// Section 3.2.5 of RFC 1951 says what the symbols mean.

namespace bw::io::deflate {
namespace {

using Word = HuffmanCode::Word;

constexpr int end_symbol = 256;
constexpr int longest_symbol = 285;  // of a match of 258 bytes
constexpr int farthest_symbol = 29;

int extra_bits_of_main(int symbol) {
  return symbol >= 265 && symbol < longest_symbol ? (symbol - 261) / 4 : 0;
}

// `following` are the bits after the word.
Token main_token(const Word& word, std::uint64_t following) {
  if (word.symbol < end_symbol) return word.symbol << value_shift | word.length;
  if (word.symbol == end_symbol) return end_of_block | word.length;
  if (word.symbol > longest_symbol) return bad_symbol | word.length;
  const int extra_bits = extra_bits_of_main(word.symbol);
  const int rank = word.symbol - end_symbol - 1;
  const int base = word.symbol == longest_symbol ? 255
                   : extra_bits == 0             ? rank
                                                 : (4 + rank % 4) << extra_bits;
  const int value = base + static_cast<int>(following & ((1U << extra_bits) - 1));
  return 1 << length_shift | value << value_shift | (word.length + extra_bits);
}

Token distance_token(const Word& word) {
  if (word.symbol > farthest_symbol) return bad_symbol | word.length;
  const int extra_bits = std::max(word.symbol / 2 - 1, 0);
  const int top = word.symbol < 2 ? word.symbol : 2 + word.symbol % 2;
  return distance_flag | (top << 4 | word.length) << value_shift | (word.length + extra_bits);
}

}  // namespace

// A table for one more bit is two copies of the table so far, and the words of that length.
void TokenTable::build(const BlockCodes& codes) {
  codes_ = &codes;
  tokens_[0] = tokens_[1] = too_long;
  for (int length = 1; length <= index_bits; ++length) {
    std::copy_n(tokens_.begin(), 1 << length, tokens_.begin() + (1 << length));
    for (const Word& word : codes.main.words_of_length(length)) {
      if (extra_bits_of_main(word.symbol) == 0) tokens_[2UL * word.bits] = main_token(word, 0);
    }
    for (const Word& word : codes.distances.words_of_length(length)) {
      tokens_[2UL * word.bits + 1] = distance_token(word);
    }
  }
  // A length's extra bits are part of its index. Its symbol comes after all literals.
  for (int length = 1; length < index_bits; ++length) {
    const std::span<const Word> words = codes.main.words_of_length(length);
    for (auto word = words.rbegin(); word != words.rend() && word->symbol > end_symbol; ++word) {
      const int extra_bits = extra_bits_of_main(word->symbol);
      if (extra_bits == 0 || length + extra_bits > index_bits) continue;
      for (std::size_t following = 0; following < 1U << (index_bits - length); ++following) {
        tokens_[2 * (word->bits | following << length)] = main_token(*word, following);
      }
    }
  }
}

Token TokenTable::decode_long(std::uint64_t bits, Token before) const {
  if (is_length(before)) return distance_token(codes_->distances.decode(bits));
  const Word& word = codes_->main.decode(bits);
  return main_token(word, bits >> word.length);
}

}  // namespace bw::io::deflate
