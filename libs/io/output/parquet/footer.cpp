// The ids of the fields are those of parquet.thrift, whose names for the structs are given here.

#include "io/output/parquet/footer.hpp"

#include <fmt/format.h>

#include "io/output/zarr_metadata.hpp"

namespace bw::io::parquet {
namespace {

using nlohmann::json;

constexpr int zstandard = 6;

// Older readers know only these, so each is given beside the logical type.
enum ConvertedType : std::uint8_t { utf8 = 0, uint_8 = 11, int_8 = 15 };

Struct schema_element(const ColumnSchema& column) {
  Struct element;
  element.i32(1, column.physical).i32(3, column.is_nullable()).text(4, column.name);
  if (column.physical == Physical::text) {
    element.i32(6, utf8).nested(10, Struct().nested(1, {}));
  } else if (column.time_unit != TimeUnit::none) {
    // It has no time zone, like the dates of NumPy and xarray, with which it will be compared.
    const Struct unit = Struct().nested(static_cast<int>(column.time_unit), {});
    element.nested(10, Struct().nested(8, Struct().boolean(1, false).nested(2, unit)));
  } else if (column.encoding() == PageEncoding::deltas) {
    const bool is_signed = column.given.kind == ElementType::Kind::integer;
    const int bits = static_cast<int>(8 * column.given.bytes);
    element.i32(6, (is_signed ? int_8 : uint_8) + std::countr_zero(column.given.bytes))
        .nested(10, Struct().nested(10, Struct().i8(1, bits).boolean(2, is_signed)));
  }
  return element;
}

Struct statistics(const ColumnSchema& column, const PagesSummary& pages) {
  Struct all = Struct().i64(3, pages.nulls);
  if (const auto bounds = bounds_of(column, pages)) {
    all.text(5, (*bounds)[1]).text(6, (*bounds)[0]).boolean(7, true).boolean(8, true);  // exact
  }
  return all;
}

Struct column_chunk(const ColumnSchema& column, const PagesSummary& pages, std::int64_t rows,
                    std::uint64_t offset) {
  std::vector encodings{PageEncoding::runs, column.encoding()};
  if (pages.dictionary_bytes > 0) encodings.push_back(PageEncoding::plain);
  Struct metadata;
  metadata.i32(1, column.physical)
      .i32_list(2, encodings)
      .list_of_one_text(3, column.name)
      .i32(4, zstandard)
      .i64(5, rows)
      .i64(6, pages.uncompressed_bytes)
      .i64(7, pages.bytes)
      .i64(9, offset + pages.dictionary_bytes);
  if (pages.dictionary_bytes > 0) metadata.i64(11, offset);
  return Struct().i64(2, 0).nested(3, metadata.nested(12, statistics(column, pages)));
}

// Going through JSON replaces whatever is not UTF-8, such as the name of some input.
std::string as_text(const json& value) {
  const std::string dumped = value.dump(-1, ' ', false, json::error_handler_t::replace);
  return value.is_string() ? json::parse(dumped).get<std::string>() : dumped;
}

std::vector<Struct> key_values(const Schema& schema, const Attributes& attributes) {
  json all = attributes_as_json(attributes);
  json& columns = all["blockwork_columns"] = json::object();
  for (const ColumnSchema& one : schema) columns[one.name] = attributes_as_json(one.attributes);
  std::vector<Struct> pairs;
  for (const auto& [key, value] : all.items()) {
    pairs.push_back(Struct().text(1, as_text(key)).text(2, as_text(value)));
  }
  return pairs;
}

}  // namespace

std::string name_of_part(std::int64_t number) { return fmt::format("part-{:08}.parquet", number); }

void Footer::add(const RowsSummary& group) {
  const std::uint64_t start = offset_;
  std::uint64_t uncompressed_bytes = 0;
  std::vector<Struct> chunks;
  for (const PagesSummary& pages : group.columns) {
    chunks.push_back(column_chunk(schema_.at(chunks.size()), pages, group.count, offset_));
    offset_ += pages.bytes;
    uncompressed_bytes += pages.uncompressed_bytes;
  }
  groups_.push_back(Struct()
                        .list(1, chunks)
                        .i64(2, uncompressed_bytes)
                        .i64(3, group.count)
                        .i64(5, start)
                        .i64(6, offset_ - start));
  rows_ += group.count;
}

void Footer::add(std::string_view entry, std::int64_t rows, std::uint64_t end) {
  groups_.push_back(Struct::from_encoded(entry));
  rows_ += rows;
  offset_ = end;
}

Bytes Footer::encoded(const Attributes& attributes) const {
  std::vector elements{Struct().i32(3, 0).text(4, "schema").i32(5, schema_.size())};
  for (const ColumnSchema& column : schema_) elements.push_back(schema_element(column));
  // Readers trust the statistics only if each column says that it has its type's own order.
  const std::vector column_orders(schema_.size(), Struct().nested(1, {}));
  std::string text = Struct()
                         .i32(1, 2)
                         .list(2, elements)
                         .i64(3, rows_)
                         .list(4, groups_)
                         .list(5, key_values(schema_, attributes))
                         .text(6, "blockwork version " BLOCKWORK_VERSION)
                         .list(7, column_orders)
                         .encoded();
  const auto size = static_cast<std::uint32_t>(text.size());
  return Bytes::copy_of(
      text.append(reinterpret_cast<const char*>(&size), sizeof size).append(magic));
}

Bytes empty_file(const Schema& schema, const Attributes& attributes) {
  return Bytes::joined(std::vector{Bytes::copy_of(magic), Footer(schema).encoded(attributes)});
}

Bytes file_of_one_group(const Schema& schema, const EncodedRows& group,
                        const Attributes& attributes) {
  Footer footer(schema);
  footer.add(group.summary);
  return Bytes::joined(std::vector{Bytes::copy_of(magic), group.pages, footer.encoded(attributes)});
}

}  // namespace bw::io::parquet
