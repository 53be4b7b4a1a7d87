// A Parquet file. Its pages have checksums, so the input is also decoded as the body of a page.

#include "input_target.hpp"
#include "io/output/parquet/footer.hpp"
#include "io/tables/parquet_pages.hpp"
#include "io/tables/snappy.hpp"
#include "io/tables/stored_table.hpp"
#include "io/tables/thrift_cursor.hpp"

namespace bw::fuzz {
namespace {

using namespace io::parquet;

void decode_as_pages(std::string_view input) {
  using enum Physical;
  if (input.empty()) return;
  const std::size_t count = 1 + static_cast<std::uint8_t>(input[0]);
  const auto attempt = [](const auto& decode) {
    try {
      decode();
    } catch (const Damaged&) {  // NOLINT(bugprone-empty-catch)
    }
  };
  attempt([&] { BW_REQUIRE(decode_snappy(input.substr(1), count).size() == count); });
  for (const Physical physical : {boolean, int32, old_timestamp, float32, float64, text}) {
    const StoredColumn column{.physical = physical};
    for (int encoding = 0; encoding <= 9; ++encoding) {
      attempt([&] {
        std::vector<std::string> words;
        const Cursor body(input.substr(1));
        BW_REQUIRE(read_values(body, encoding, column, count, {4, 5}, words).size() == count);
      });
    }
    attempt([&] {
      const StoredColumn nullable{.physical = physical, .is_nullable = true};
      BW_REQUIRE(decode_pages(input.substr(1), nullable, {}, 1, 9).values.size() == 9);
    });
  }
}

void read_last_rows(const io::StoredTable& table) {
  const std::int64_t count = std::min<std::int64_t>(table.rows, 1000);
  for (std::size_t i = 0; count > 0 && i < table.columns.size(); ++i) {
    std::vector<double> numbers;
    std::vector<std::string> words;
    io::StoredTable::Wanted wanted{i, &numbers};
    if (!is_number(table.columns[i].type)) wanted.values = &words;
    table.read(table.rows - count, count, {&wanted, 1});
    BW_REQUIRE(std::ssize(numbers) + std::ssize(words) == count);
  }
}

}  // namespace

std::vector<Bytes> seeds() {
  const Attributes of_dates{{"units", text_attribute("milliseconds since 1970-01-01")}};
  const Schema schema{ColumnSchema({"id", DataType::int64}), ColumnSchema({"x", DataType::float32}),
                      ColumnSchema({"small", DataType::uint16}),
                      ColumnSchema({"date", DataType::int64, {of_dates}}),
                      ColumnSchema({"word", DataType::int8, {.labels = {{0, "no"}, {1, "yes"}}}})};
  std::vector<std::int64_t> values(200);
  for (std::size_t i = 0; i < values.size(); i += 3) values[i] = 0x0101;
  const std::vector<const void*> columns(schema.size(), values.data());
  const EncodedRows rows = encode_rows(schema, columns, values.size());
  return {empty_file(schema, {}),
          file_of_one_group(schema, join_into_group(schema, std::vector{rows, rows}))};
}

bool parse(const Bytes& input) {
  decode_as_pages(input.text());
  return is_taken([&] { read_last_rows(*io::open_parquet(file_with(input.text()))); });
}

}  // namespace bw::fuzz
