#include "io/output/parquet/pages.hpp"

#include <fmt/format.h>
#include <libdeflate.h>

#include <algorithm>
#include <blockwork/kernel.hpp>
#include <cmath>
#include <cstring>

#include "io/output/compression.hpp"
#include "io/output/parquet/encodings.hpp"
#include "io/output/parquet/thrift.hpp"

namespace bw::io::parquet {
namespace {

constexpr std::size_t max_page_rows = 1 << 16;

enum class PageType : std::uint8_t { data, dictionary = 2 };

std::string bytes_of(auto value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }

// Turns a value's bits into its rank, or its rank into its bits.
struct Ranking {
  explicit Ranking(const ColumnSchema& column)
      : if_negative(column.given.kind != ElementType::Kind::real ? 0
                    : column.given.bytes == 4                    ? INT32_MAX
                                                                 : INT64_MAX),
        always(column.physical == Physical::int64 &&
                       column.given.kind == ElementType::Kind::unsigned_integer
                   ? INT64_MIN
                   : 0) {}

  std::int64_t operator()(std::int64_t bits) const {
    return bits ^ (bits >> 63 & if_negative) ^ always;
  }

  std::int64_t if_negative;  // the bits to flip
  std::int64_t always;
};

template <class Signed>
[[gnu::always_inline]] inline void widen(const void* values, bool is_unsigned,
                                         std::span<std::int64_t> out) {
  if (is_unsigned) {
    std::copy_n(static_cast<const std::make_unsigned_t<Signed>*>(values), out.size(), out.data());
    return;
  }
  for (std::size_t i = 0; i < out.size(); ++i) {
    Signed value;
    std::memcpy(&value, static_cast<const char*>(values) + i * sizeof value, sizeof value);
    out[i] = +value;
  }
}

// A real number is taken as the signed integer that has its bits.
BW_KERNEL void widen(const void* values, ElementType type, std::span<std::int64_t> out) {
  const bool is_unsigned = type.kind == ElementType::Kind::unsigned_integer;
  if (type.bytes == 1) widen<std::int8_t>(values, is_unsigned, out);
  if (type.bytes == 2) widen<std::int16_t>(values, is_unsigned, out);
  if (type.bytes == 4) widen<std::int32_t>(values, is_unsigned, out);
  if (type.bytes == 8) widen<std::int64_t>(values, is_unsigned, out);
}

BW_KERNEL void find_bounds(Integers values, Ranking rank, PagesSummary& page) {
  std::int64_t least = INT64_MAX;
  std::int64_t greatest = INT64_MIN;
  for (const std::int64_t value : values) {
    least = std::min(least, rank(value));
    greatest = std::max(greatest, rank(value));
  }
  page.least = least;
  page.greatest = greatest;
}

void look_up_words(const ColumnSchema& column, std::span<std::int64_t> values) {
  const std::span<const std::int64_t> known = column.values;
  for (std::int64_t& value : values) {
    // The values that have words are mostly consecutive.
    std::size_t index = static_cast<std::size_t>(value) - static_cast<std::size_t>(known.front());
    if (index >= known.size() || known[index] != value) {
      index = std::ranges::lower_bound(known, value) - known.begin();
      if (index == known.size() || known[index] != value) {
        throw std::out_of_range(
            fmt::format("the column {} has no label for {}", column.name, value));
      }
    }
    value = column.word_of_value[index];
  }
}

// Says which values are present, and removes the others. Returns how many those were.
std::int64_t add_definition_levels(std::string& body, std::vector<std::int64_t>& values) {
  thread_local std::vector<std::int64_t> is_present;
  is_present.resize(values.size());
  std::ranges::transform(values, is_present.begin(), [](auto value) { return value != INT64_MIN; });
  std::string levels;
  add_run(levels, is_present, 1);
  body += bytes_of(static_cast<std::uint32_t>(levels.size())) + levels;
  return static_cast<std::int64_t>(std::erase(values, INT64_MIN));
}

// `details` is the part of the header that depends on the page's type.
void add_page(std::string& out, PageType type, const Struct& details, std::size_t body_bytes,
              std::string_view compressed, PagesSummary& page) {
  const auto crc =
      static_cast<std::int32_t>(libdeflate_crc32(0, compressed.data(), compressed.size()));
  const std::string header = Struct()
                                 .i32(1, type)
                                 .i32(2, body_bytes)
                                 .i32(3, compressed.size())
                                 .i32(4, crc)
                                 .nested(type == PageType::data ? 5 : 7, details)
                                 .encoded();
  out.append(header).append(compressed);
  page.bytes = header.size() + compressed.size();
  page.uncompressed_bytes = header.size() + body_bytes;
}

void add_integers(std::string& body, const ColumnSchema& column, Integers values) {
  if (column.physical == Physical::boolean) return add_bit_packed(body, values, 1);
  if (column.physical != Physical::text) {
    return add_deltas(body, values, column.physical == Physical::int32 ? 32 : 64);
  }
  const auto bits = static_cast<int>(std::bit_width((column.words.size() - 1) | 1));
  add_run(body += static_cast<char>(bits), values, bits);
}

PagesSummary add_data_page(std::string& out, const ColumnSchema& column, const char* given,
                           std::size_t count) {
  thread_local std::vector<std::int64_t> values;
  thread_local std::string encoded;
  values.resize(count);
  encoded.clear();
  PagesSummary page;
  widen(given, column.given, values);
  if (column.physical == Physical::text) look_up_words(column, values);
  if (column.physical == Physical::boolean) {
    for (std::int64_t& value : values) value = value != 0 ? 1 : 0;
  }
  if (column.is_nullable()) page.nulls = add_definition_levels(encoded, values);
  find_bounds(values, Ranking(column), page);

  const bool is_real = column.encoding() == PageEncoding::byte_planes;
  if (!is_real) add_integers(encoded, column, values);
  const std::string_view body =
      is_real ? std::string_view(given, count * column.given.bytes) : encoded;
  const Struct details = Struct()
                             .i32(1, count)
                             .i32(2, column.encoding())
                             .i32(3, PageEncoding::runs)
                             .i32(4, PageEncoding::runs);
  add_page(out, PageType::data, details, body.size(),
           shuffle_and_compress(body, is_real ? column.given.bytes : 1), page);
  return page;
}

// A zero may have either sign, so the format asks for bounds that take in both.
template <class Real>
std::optional<std::array<std::string, 2>> real_bounds(Real least, Real greatest) {
  if (std::isnan(least) || std::isnan(greatest)) return std::nullopt;
  return {{bytes_of(least == 0 ? -Real() : least), bytes_of(greatest == 0 ? Real() : greatest)}};
}

}  // namespace

void PagesSummary::append(const PagesSummary& next) {
  bytes += next.bytes;
  uncompressed_bytes += next.uncompressed_bytes;
  nulls += next.nulls;
  least = std::min(least, next.least);
  greatest = std::max(greatest, next.greatest);
}

PagesSummary add_data_pages(std::string& out, const ColumnSchema& column, const void* values,
                            std::size_t count) {
  PagesSummary pages;
  for (std::size_t first = 0; first < count; first += max_page_rows) {
    const char* const given = static_cast<const char*>(values) + first * column.given.bytes;
    pages.append(add_data_page(out, column, given, std::min(max_page_rows, count - first)));
  }
  return pages;
}

PagesSummary add_dictionary_page(std::string& out, const ColumnSchema& column) {
  std::string body;
  for (const std::string& word : column.words) {
    body.append(bytes_of(static_cast<std::uint32_t>(word.size()))).append(word);
  }
  PagesSummary page;
  add_page(out, PageType::dictionary,
           Struct().i32(1, column.words.size()).i32(2, PageEncoding::plain), body.size(),
           shuffle_and_compress(body, 1), page);
  page.dictionary_bytes = page.bytes;
  return page;
}

std::optional<std::array<std::string, 2>> bounds_of(const ColumnSchema& column,
                                                    const PagesSummary& pages) {
  if (pages.least > pages.greatest) return std::nullopt;
  const Ranking bits_of(column);
  const std::array wide{bits_of(pages.least), bits_of(pages.greatest)};
  const std::array narrow{static_cast<std::int32_t>(wide[0]), static_cast<std::int32_t>(wide[1])};
  switch (column.physical) {
    case Physical::boolean:
      return {{bytes_of(wide[0] != 0), bytes_of(wide[1] != 0)}};
    case Physical::int32:
      return {{bytes_of(narrow[0]), bytes_of(narrow[1])}};
    case Physical::int64:
      return {{bytes_of(wide[0]), bytes_of(wide[1])}};
    case Physical::float32:
      return real_bounds(std::bit_cast<float>(narrow[0]), std::bit_cast<float>(narrow[1]));
    case Physical::float64:
      return real_bounds(std::bit_cast<double>(wide[0]), std::bit_cast<double>(wide[1]));
    case Physical::text:
      return {{column.words.at(wide[0]), column.words.at(wide[1])}};
  }
  return std::nullopt;
}

}  // namespace bw::io::parquet
