// The ids of the fields are those of parquet.thrift.

#include "io/tables/parquet_footer.hpp"

#include <fmt/format.h>

#include "io/data_type.hpp"
#include "io/output/parquet/footer.hpp"
#include "io/tables/thrift_cursor.hpp"

namespace bw::io::parquet {
namespace {

constexpr std::int64_t max_group_rows = std::int64_t{1} << 31;

DataType integer_type(Cursor& in) {
  std::int64_t bits = 0;
  bool is_signed = true;
  in.fields([&](auto id) {
    if (id == 1) bits = in.integer();
    if (id == 2) is_signed = in.boolean();
  });
  expect(bits == 8 || bits == 16 || bits == 32 || bits == 64, "a column has an unknown width");
  const int width = std::countr_zero(static_cast<unsigned>(bits / 8));
  return static_cast<DataType>(static_cast<int>(DataType::int8) + 2 * width + (is_signed ? 0 : 1));
}

// Thrown for what is valid Parquet, but is not read.
struct Unreadable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Returns whether the numbers mean what they say, unlike those of a decimal.
bool read_logical_type(Cursor& in, StoredColumn& column) {
  const auto read_unit = [&](auto unit) {
    expect(unit >= 1 && unit <= 3, "a column has an unknown unit of time");
    column.time_unit = static_cast<TimeUnit>(unit);
  };
  bool is_plain = true;
  in.fields([&](auto kind) {
    if (kind == 5) is_plain = false;
    if (column.physical != Physical::int32 && column.physical != Physical::int64) return;
    if (kind == 6) column.counts_days = true;
    if (kind == 10) column.type = integer_type(in);
    if (kind == 8) in.fields([&](auto id) { id == 2 ? in.fields(read_unit) : void(); });
  });
  return is_plain;
}

// The same for the older form, which is all that some writers give.
bool apply_converted_type(std::int64_t type, StoredColumn& column) {
  using enum DataType;
  constexpr std::array integers{uint8, uint16, uint32, uint64, int8, int16, int32, int64};
  if (column.physical != Physical::int32 && column.physical != Physical::int64) return type != 5;
  if (type == 6) column.counts_days = true;
  if (type == 9 || type == 10) column.time_unit = static_cast<TimeUnit>(type - 8);
  if (type >= 11 && type <= 18) column.type = integers.at(type - 11);
  return type != 5;
}

StoredColumn read_schema_element(Cursor& in, bool is_root) {
  using enum DataType;
  constexpr std::array types{int8, int32, int64, int64, float32, float64, text};
  StoredColumn column;
  bool has_type = false;
  bool is_plain = true;
  in.fields([&](auto id) {
    if (id == 1) {
      const auto type = static_cast<std::uint64_t>(in.integer());
      has_type = type < types.size();
      if (has_type) column = {.physical = static_cast<Physical>(type), .type = types.at(type)};
      if (column.physical == old_timestamp) column.time_unit = TimeUnit::nanoseconds;
    }
    if (id == 3) {
      const std::int64_t repetition = in.integer();
      column.is_nullable = repetition == 1;
      is_plain &= repetition == 0 || repetition == 1;
    }
    if (id == 4) column.name = in.text();
    if (id == 6) is_plain &= apply_converted_type(in.integer(), column);
    if (id == 10) is_plain &= read_logical_type(in, column);
  });
  if (!is_root && !(has_type && is_plain)) {
    throw Unreadable(
        fmt::format("its column '{:.40}' holds neither integers, float32, float64, dates nor text; "
                    "convert or drop that column",
                    column.name));
  }
  return column;
}

Compression compression_of(std::int64_t number) {
  if (number == 3 || number == 4) {
    throw Unreadable(fmt::format("is compressed with {}; save it with snappy, zstd, gzip or LZ4",
                                 number == 3 ? "LZO" : "Brotli"));
  }
  expect(number >= 0 && number <= 7, "a column has an unknown compression");
  return static_cast<Compression>(number);
}

StoredGroup::Chunk read_chunk(Cursor& in) {
  StoredGroup::Chunk chunk;
  const auto read_metadata = [&](auto id) {
    if (id == 4) chunk.compression = compression_of(in.integer());
    if (id == 7) chunk.bytes = in.integer();
    // A dictionary comes before the data. Some writers give 0 if there is none.
    if (const std::int64_t offset = id == 9 || id == 11 ? in.integer() : 0; offset != 0)
      chunk.offset = offset;
  };
  in.fields([&](auto id) { id == 3 ? in.fields(read_metadata) : void(); });
  return chunk;
}

StoredGroup read_group(Cursor& in) {
  StoredGroup group;
  const std::string_view start = in.rest();
  in.fields([&](auto id) {
    if (id == 1) in.elements([&] { group.chunks.push_back(read_chunk(in)); });
    if (id == 3) group.rows = in.integer();
  });
  group.entry = start.substr(0, start.size() - in.rest().size());
  return group;
}

StoredFooter parse(Cursor in) {
  StoredFooter footer;
  std::int64_t rows = 0;
  const auto read_key_value = [&] {
    std::string key;
    in.fields([&](auto id) {
      if (id == 1) key = in.text();
      if (id == 2) footer.key_values[key] = in.text();
    });
  };
  in.fields([&](auto id) {
    if (id == 2)
      in.elements(
          [&] { footer.columns.push_back(read_schema_element(in, footer.columns.empty())); });
    if (id == 3) rows = in.integer();
    if (id == 4) in.elements([&] { footer.groups.push_back(read_group(in)); });
    if (id == 5) in.elements(read_key_value);
    if (id == 6) footer.author = in.text();
  });
  expect(footer.columns.size() > 1, "it has no columns");
  footer.columns.erase(footer.columns.begin());  // the root of the schema
  std::erase_if(footer.groups, [](const StoredGroup& group) { return group.rows == 0; });
  std::int64_t rows_of_groups = 0;
  for (StoredGroup& group : footer.groups) {
    for (StoredGroup::Chunk& chunk : group.chunks) chunk.is_ours = footer.is_ours();
    expect(group.chunks.size() == footer.columns.size(), "a row group lacks a column");
    expect(group.rows > 0 && group.rows < max_group_rows, "a row group has an impossible length");
    rows_of_groups += group.rows;
  }
  expect(rows == rows_of_groups, "its row groups do not add up");
  return footer;
}

}  // namespace

StoredFooter read_footer(const InputFile& file) try {
  constexpr std::int64_t trailer_bytes = 8;
  const std::int64_t end = file.size() - trailer_bytes;
  const std::string trailer = end < 4 ? "" : file.read(end, trailer_bytes);
  expect(trailer.ends_with(magic), "it is not Parquet, or is cut short");
  const auto size = static_cast<std::int64_t>(little_endian(trailer.substr(0, 4)));
  const std::string bytes = file.read(end - size, size);
  StoredFooter footer = parse(Cursor(bytes));
  for (const StoredGroup& group : footer.groups) {
    for (const StoredGroup::Chunk& chunk : group.chunks)
      file.check_range(chunk.offset, chunk.bytes);
  }
  return footer;
} catch (const Damaged& damage) {
  file.damaged(damage.what());
} catch (const Unreadable& reason) {
  refuse(file.path(), reason.what());
}

}  // namespace bw::io::parquet
