#include "io/tables/parquet_pages.hpp"

#include <libdeflate.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "io/data_type.hpp"
#include "io/tables/thrift_cursor.hpp"

namespace bw::io::parquet {
namespace {

using Values = std::vector<std::int64_t>;

constexpr std::int64_t max_page_values = 1 << 20;
constexpr std::int64_t max_page_bytes = 48 << 20;

// Appends the first `count` values. `packed` has room for them.
void unpack_bits(std::string_view packed, std::size_t bits, std::size_t count, Values& out) {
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

// The writer makes one run of all the values of a page.
Values read_run(Cursor in, std::size_t bits, std::size_t count) {
  expect(bits <= 32, "a page has values that are too wide");
  const std::uint64_t head = in.varint();
  const bool is_packed = head % 2 == 1;
  expect(head / 2 == (is_packed ? (count + 7) / 8 : count), "a run has the wrong length");
  Values values;
  if (is_packed) {
    unpack_bits(in.take(head / 2 * bits), bits, count, values);
  } else {
    values.assign(count, static_cast<std::int64_t>(little_endian(in.take((bits + 7) / 8))));
  }
  return values;
}

Values read_deltas(Cursor in, std::size_t count) {
  constexpr std::size_t miniblocks = 4;
  constexpr std::size_t miniblock_values = 32;
  expect(in.varint() == miniblocks * miniblock_values && in.varint() == miniblocks &&
             in.varint() == count,
         "a page of integers has the wrong length");
  Values values{in.zigzag()};
  values.reserve(count);
  while (values.size() < count) {
    const auto least = static_cast<std::uint64_t>(in.zigzag());
    const std::size_t start = values.size();
    for (const std::uint8_t bits : in.take(miniblocks)) {
      const std::size_t wanted = std::min(miniblock_values, count - values.size());
      if (wanted == 0) break;
      expect(bits <= 64, "a page has values that are too wide");
      unpack_bits(in.take(miniblock_values / 8 * bits), bits, wanted, values);
    }
    for (std::size_t i = start; i < values.size(); ++i) {
      values[i] = static_cast<std::int64_t>(least + values[i] + values[i - 1]);  // it wraps around
    }
  }
  values.resize(count);
  return values;
}

Values read_present(Cursor in, Physical physical, std::size_t count) {
  if (physical == Physical::int32 || physical == Physical::int64) return read_deltas(in, count);
  if (physical == Physical::text) {
    const std::size_t bits = in.byte();
    return read_run(in, bits, count);
  }
  Values values;
  if (physical == Physical::boolean) {
    unpack_bits(in.take((count + 7) / 8), 1, count, values);
    return values;
  }
  values.resize(count);
  for (int shift = 0; shift < (physical == Physical::float32 ? 32 : 64); shift += 8) {
    const std::string_view plane = in.take(count);
    for (std::size_t i = 0; i < count; ++i) {
      values[i] |= std::int64_t{static_cast<std::uint8_t>(plane[i])} << shift;
    }
  }
  return values;
}

struct Page {
  explicit Page(Cursor& in) {
    std::int64_t compressed_bytes = 0;
    in.fields([&](auto id) {
      if (id == 1) is_dictionary = in.integer() == 2;
      if (id == 2) bytes = in.integer();
      if (id == 3) compressed_bytes = in.integer();
      if (id == 4) crc = static_cast<std::uint32_t>(in.integer());
      if (id == 5 || id == 7) in.fields([&](auto of) { count = of == 1 ? in.integer() : count; });
    });
    expect(count > 0 && count <= max_page_values && bytes >= 0 && bytes <= max_page_bytes,
           "a page has an impossible size");
    compressed = in.take(compressed_bytes);
  }

  std::string body() const {
    expect(libdeflate_crc32(0, compressed.data(), compressed.size()) == crc,
           "a page does not match its checksum");
    std::string text(bytes, '\0');
    expect(ZSTD_decompress(text.data(), text.size(), compressed.data(), compressed.size()) ==
               text.size(),
           "a page cannot be decompressed");
    return text;
  }

  bool is_dictionary = false;
  std::int64_t count = 0;
  std::int64_t bytes = 0;
  std::uint32_t crc = 0;
  std::string_view compressed;
};

std::vector<std::string> words_in(std::string_view body) {
  std::vector<std::string> words;
  for (Cursor in(body); !in.rest().empty();) words.emplace_back(in.take(little_endian(in.take(4))));
  return words;
}

}  // namespace

Values decode_page(std::string_view body, const StoredColumn& column, std::size_t count) {
  Cursor in(body);
  if (!column.is_nullable) return read_present(in, column.physical, count);
  Values values = read_run(Cursor(in.take(little_endian(in.take(4)))), 1, count);
  const Values present = read_present(in, column.physical, count - std::ranges::count(values, 0));
  for (auto next = present.begin(); std::int64_t & value : values) {
    value = value == 0 ? INT64_MIN : *next++;
  }
  return values;
}

DecodedValues decode_pages(std::string_view pages, const StoredColumn& column, std::int64_t first,
                           std::int64_t count) {
  DecodedValues decoded;
  for (Cursor in(pages); std::ssize(decoded.values) < count;) {
    const Page page(in);
    if (page.is_dictionary) {
      decoded.words = words_in(page.body());
    } else if (first >= page.count) {
      first -= page.count;
    } else {
      const Values values = decode_page(page.body(), column, page.count);
      const std::int64_t end = std::min(page.count, first + count - std::ssize(decoded.values));
      decoded.values.insert(decoded.values.end(), values.begin() + first, values.begin() + end);
      first = 0;
    }
  }
  const auto has_word = [&](std::uint64_t index) { return index < decoded.words.size(); };
  expect(column.physical != Physical::text || std::ranges::all_of(decoded.values, has_word),
         "a value is not in its dictionary");
  return decoded;
}

}  // namespace bw::io::parquet
