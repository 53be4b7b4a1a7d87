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

void read_logical_type(Cursor& in, StoredColumn& column) {
  const auto read_unit = [&](auto unit) {
    expect(unit >= 1 && unit <= 3, "a column has an unknown unit of time");
    column.time_unit = static_cast<TimeUnit>(unit);
  };
  in.fields([&](auto kind) {
    if (kind == 10) column.type = integer_type(in);
    if (kind == 8) in.fields([&](auto id) { id == 2 ? in.fields(read_unit) : void(); });
  });
}

StoredColumn read_schema_element(Cursor& in) {
  using enum DataType;
  static const std::map<std::int64_t, DataType> types{{0, int8},    {1, int32},   {2, int64},
                                                      {4, float32}, {5, float64}, {6, text}};
  StoredColumn column;
  in.fields([&](auto id) {
    if (id == 1) {
      const auto found = types.find(in.integer());
      expect(found != types.end(), "a column has an unknown type");
      column.physical = static_cast<Physical>(found->first);
      column.type = found->second;
    }
    if (id == 3) column.is_nullable = in.integer() != 0;
    if (id == 4) column.name = in.text();
    const bool is_integer =
        column.physical == Physical::int32 || column.physical == Physical::int64;
    if (id == 10 && is_integer) read_logical_type(in, column);
  });
  return column;
}

StoredGroup::Chunk read_chunk(Cursor& in) {
  StoredGroup::Chunk chunk;
  const auto read_metadata = [&](auto id) {
    if (id == 7) chunk.bytes = in.integer();
    if (id == 9 || id == 11) chunk.offset = in.integer();  // a dictionary comes before the data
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

std::string_view author_of(Cursor in) {
  std::string_view author;
  in.fields([&](auto id) { author = id == 6 ? in.text() : author; });
  return author;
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
    if (id == 2) in.elements([&] { footer.columns.push_back(read_schema_element(in)); });
    if (id == 3) rows = in.integer();
    if (id == 4) in.elements([&] { footer.groups.push_back(read_group(in)); });
    if (id == 5) in.elements(read_key_value);
  });
  expect(footer.columns.size() > 1, "it has no columns");
  footer.columns.erase(footer.columns.begin());  // the root of the schema
  std::int64_t rows_of_groups = 0;
  for (const StoredGroup& group : footer.groups) {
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
  if (const auto author = author_of(Cursor(bytes)); !author.starts_with("blockwork ")) {
    refuse(file.path(), fmt::format("was written by '{}', and Blockwork reads only the Parquet "
                                    "that it writes; save it as CSV or NetCDF",
                                    author.substr(0, 60)));
  }
  StoredFooter footer = parse(Cursor(bytes));
  for (const StoredGroup& group : footer.groups) {
    for (const StoredGroup::Chunk& chunk : group.chunks)
      file.check_range(chunk.offset, chunk.bytes);
  }
  return footer;
} catch (const Damaged& damage) {
  file.damaged(damage.what());
}

}  // namespace bw::io::parquet
