#include "io/inflate/huffman_code.hpp"

namespace bw::io::deflate {
namespace {

// Reverses the lowest `max_length` bits.
std::uint32_t reversed(std::uint64_t bits) {
  static constexpr auto reversed_bytes = [] {
    std::array<std::uint8_t, 256> bytes{};
    for (int i = 1; i < 256; ++i) bytes[i] = bytes[i / 2] / 2 | i % 2 << 7;
    return bytes;
  }();
  return reversed_bytes[bits & 0xFF] << 7 | reversed_bytes[bits >> 8 & 0x7F] >> 1;
}

// The code in which a block's header gives the lengths of the words of its other two.
HuffmanCode read_code_of_lengths(BitReader& header) {
  constexpr std::array<std::uint8_t, 19> order{16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                               11, 4,  12, 3, 13, 2, 14, 1, 15};
  std::array<std::uint8_t, order.size()> lengths{};
  for (const int symbol : std::span(order).first(header.take(4) + 4)) {
    lengths[symbol] = header.take(3);
  }
  return HuffmanCode(lengths);
}

void read_lengths(BitReader& header, std::span<std::uint8_t> lengths) {
  constexpr int longest = 7;
  const HuffmanCode code = read_code_of_lengths(header);
  std::array<HuffmanCode::Word, 1 << longest> table{};
  for (int length = 1; length <= longest; ++length) {
    for (const HuffmanCode::Word& word : code.words_of_length(length)) {
      for (std::size_t i = word.bits; i < table.size(); i += 1 << length) table[i] = word;
    }
  }
  for (std::size_t done = 0; done < lengths.size();) {
    const HuffmanCode::Word& word = table[header.peek() % table.size()];
    header.skip(word.length);
    if (word.symbol <= HuffmanCode::max_length) {
      lengths[done++] = word.symbol;
      continue;
    }
    const bool repeats_last = word.symbol == 16;  // The other two give zeros.
    const std::size_t count = repeats_last        ? 3 + header.take(2)
                              : word.symbol == 17 ? 3 + header.take(3)
                                                  : 11 + header.take(7);
    decline_unless(count <= lengths.size() - done && (done > 0 || !repeats_last));
    std::ranges::fill(lengths.subspan(done, count), repeats_last ? +lengths[done - 1] : 0);
    done += count;
  }
}

}  // namespace

HuffmanCode::HuffmanCode(std::span<const std::uint8_t> lengths) : starts_{}, limits_{} {
  std::array<int, max_length + 1> counts{};
  for (const int length : lengths) ++counts[length];
  for (int length = 1; length <= max_length; ++length) {
    starts_[length + 1] = starts_[length] + counts[length];
    const int limit = limits_[length - 1] + (counts[length] << (max_length - length));
    decline_unless(limit <= 1 << max_length);
    limits_[length] = limit;
  }
  decline_unless(limits_[max_length] == 1 << max_length);
  counts = {};
  for (std::size_t symbol = 0; symbol < lengths.size(); ++symbol) {
    const std::uint16_t length = lengths[symbol];
    if (length == 0) continue;
    const int rank = counts[length]++;
    const std::uint32_t bits = reversed(limits_[length - 1] + (rank << (max_length - length)));
    words_[starts_[length] + rank] = {static_cast<std::uint16_t>(symbol), length,
                                      static_cast<std::uint16_t>(bits)};
  }
}

const HuffmanCode::Word& HuffmanCode::decode(std::uint64_t bits) const {
  const std::uint16_t value = reversed(bits);
  std::uint16_t length = 0;
  for (const std::uint16_t limit : limits_) length += limit <= value ? 1 : 0;
  return words_[starts_[length] + ((value - limits_[length - 1]) >> (max_length - length))];
}

BlockCodes BlockCodes::fixed() {
  std::array<std::uint8_t, 288> main{};
  for (int symbol = 0; symbol < 288; ++symbol) {
    main[symbol] = symbol < 144 ? 8 : symbol < 256 ? 9 : symbol < 280 ? 7 : 8;
  }
  std::array<std::uint8_t, 32> distances{};
  distances.fill(5);
  return {HuffmanCode(main), HuffmanCode(distances)};
}

BlockCodes BlockCodes::read(BitReader& header) {
  constexpr std::size_t max_main_count = 286;
  constexpr std::size_t max_distance_count = 30;
  const std::size_t main_count = header.take(5) + 257;
  const std::size_t distance_count = header.take(5) + 1;
  decline_unless(main_count <= max_main_count && distance_count <= max_distance_count);
  std::array<std::uint8_t, max_main_count + max_distance_count> room{};
  const std::span lengths = std::span(room).first(main_count + distance_count);
  read_lengths(header, lengths);
  return {HuffmanCode(lengths.first(main_count)), HuffmanCode(lengths.last(distance_count))};
}

}  // namespace bw::io::deflate
