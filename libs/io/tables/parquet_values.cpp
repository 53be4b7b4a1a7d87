#include "io/tables/parquet_values.hpp"

#include <algorithm>
#include <cstring>

#include "io/data_type.hpp"

namespace bw::io::parquet {
namespace {

using Words = std::vector<std::string>;

enum Encoding : std::uint8_t {
  plain,
  old_dictionary = 2,
  runs,
  deltas = 5,
  delta_lengths,
  delta_prefixes,
  by_dictionary,
  byte_planes
};

// Appends the first `count` values.
void unpack_bits(std::string_view packed, std::size_t bits, std::size_t count, Values& out) {
  expect(count * bits <= packed.size() * 8, "a part of it is cut short");
  const std::uint64_t mask = bits == 64 ? UINT64_MAX : (std::uint64_t{1} << bits) - 1;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t byte = i * bits / 8;
    __uint128_t wide = 0;
    if (packed.size() - byte >= sizeof wide) {
      std::memcpy(&wide, packed.data() + byte, sizeof wide);  // of a fixed size, so it is inlined
    } else {
      std::memcpy(&wide, packed.data() + byte, packed.size() - byte);
    }
    out.push_back(static_cast<std::int64_t>(wide >> i * bits % 8 & mask));
  }
}

// Some writers do not pad the last of the packed values.
std::string_view take_at_most(Cursor& in, std::uint64_t bytes) {
  return in.take(std::min<std::uint64_t>(bytes, in.rest().size()));
}

Values read_deltas(Cursor& in, std::size_t count) {
  const std::uint64_t block_values = in.varint();
  const std::uint64_t miniblocks = in.varint();
  expect(block_values > 0 && block_values <= 1 << 20 && miniblocks > 0 &&
             miniblocks <= block_values && block_values % (miniblocks * 8) == 0 &&
             in.varint() == count,
         "a page of integers has the wrong length");
  const std::size_t miniblock_values = block_values / miniblocks;
  Values values{in.zigzag()};
  values.reserve(count);
  while (values.size() < count) {
    const auto least = static_cast<std::uint64_t>(in.zigzag());
    const std::size_t start = values.size();
    for (const std::uint8_t bits : in.take(miniblocks)) {
      const std::size_t wanted = std::min(miniblock_values, count - values.size());
      if (wanted == 0) break;
      expect(bits <= 64, "a page has values that are too wide");
      unpack_bits(take_at_most(in, miniblock_values / 8 * bits), bits, wanted, values);
    }
    for (std::size_t i = start; i < values.size(); ++i) {
      values[i] = static_cast<std::int64_t>(least + values[i] + values[i - 1]);  // it wraps around
    }
  }
  values.resize(count);
  return values;
}

Values read_words(Cursor in, std::int64_t encoding, std::size_t count, Words& words) {
  constexpr std::size_t max_repeated_bytes = 32 << 20;
  expect(encoding == plain || encoding == delta_lengths || encoding == delta_prefixes,
         "a page has an unknown encoding");
  const Values shared = encoding == delta_prefixes ? read_deltas(in, count) : Values();
  const Values lengths = encoding == plain ? Values() : read_deltas(in, count);
  Values places;
  std::size_t repeated_bytes = 0;
  for (std::size_t i = 0; i < count; ++i) {
    std::string word;
    if (const std::uint32_t bytes = shared.empty() ? 0 : shared[i]; bytes > 0) {
      expect(i > 0 && bytes <= words.back().size() &&
                 (repeated_bytes += bytes) <= max_repeated_bytes + 256 * count,
             "a text begins with more than the one before it");
      word = words.back().substr(0, bytes);
    }
    word += in.take(lengths.empty() ? little_endian(in.take(4)) : std::uint32_t(lengths[i]));
    if (i == 0 || word != words.back()) words.push_back(std::move(word));
    places.push_back(std::ssize(words) - 1);
  }
  return places;
}

// The nanoseconds of the day, and then the Julian day.
std::int64_t nanoseconds_of_old_timestamp(std::string_view stored) {
  constexpr std::int64_t julian_day_of_1970 = 2'440'588;
  const auto days = static_cast<std::int64_t>(little_endian(stored.substr(8))) - julian_day_of_1970;
  expect(std::abs(days) < 106'000, "a date lies beyond the years that nanoseconds can count");
  return static_cast<std::int64_t>(days * 86'400'000'000'000 + little_endian(stored.substr(0, 8)));
}

Values read_numbers(Cursor in, std::int64_t encoding, const StoredColumn& column,
                    std::size_t count) {
  const Physical physical = column.physical;
  if (encoding == deltas && (physical == Physical::int32 || physical == Physical::int64))
    return read_deltas(in, count);
  if (encoding == runs && physical == Physical::boolean)
    return read_runs(Cursor(in.take(little_endian(in.take(4)))), 1, count);
  const std::size_t bytes = physical == Physical::int32 || physical == Physical::float32 ? 4 : 8;
  Values values;
  if (encoding == plain && physical == old_timestamp) {
    while (values.size() < count) values.push_back(nanoseconds_of_old_timestamp(in.take(12)));
    return values;
  }
  if (encoding == plain) {
    unpack_bits(in.rest(), physical == Physical::boolean ? 1 : 8 * bytes, count, values);
    return values;
  }
  expect(encoding == byte_planes, "a page has an unknown encoding");
  values.resize(count);
  for (std::size_t shift = 0; shift < 8 * bytes; shift += 8) {
    const std::string_view plane = in.take(count);
    for (std::size_t i = 0; i < count; ++i) {
      values[i] |= std::int64_t{static_cast<std::uint8_t>(plane[i])} << shift;
    }
  }
  return values;
}

}  // namespace

Values read_runs(Cursor in, std::size_t bits, std::size_t count) {
  expect(bits <= 32, "a page has values that are too wide");
  Values values;
  values.reserve(count);
  while (values.size() < count) {
    const std::uint64_t head = in.varint();
    const std::size_t left = count - values.size();
    const std::size_t length = std::min<std::uint64_t>(head / 2, left);
    if (head % 2 == 1) {
      unpack_bits(take_at_most(in, length * bits), bits, std::min(8 * length, left), values);
    } else {
      const auto value = static_cast<std::int64_t>(little_endian(in.take((bits + 7) / 8)));
      values.insert(values.end(), length, value);
    }
  }
  return values;
}

Values read_values(Cursor in, std::int64_t encoding, const StoredColumn& column, std::size_t count,
                   const Values& dictionary, Words& words) {
  if (count == 0) return {};
  if (encoding != by_dictionary && encoding != old_dictionary) {
    return column.physical == Physical::text ? read_words(in, encoding, count, words)
                                             : read_numbers(in, encoding, column, count);
  }
  const std::size_t bits = in.byte();
  Values values = read_runs(in, bits, count);
  for (std::int64_t& value : values) {
    expect(value < std::ssize(dictionary), "a value is not in its dictionary");
    value = dictionary[value];
  }
  return values;
}

}  // namespace bw::io::parquet
