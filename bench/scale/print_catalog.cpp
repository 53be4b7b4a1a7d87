// Prints a Zarr or NetCDF catalog of a made-up ocean exactly as the census would have written it as
// a CSV, so that one known digest checks all three formats.
//
//   print_catalog CATALOG T Z Y X

#include <blockwork/io/dataset.hpp>
#include <cstdio>

#include "base/require.hpp"
#include "census/input/synthetic.hpp"
#include "census/output/catalog_table.hpp"
#include "io/output/csv_printer.hpp"

int main(int argc, char** argv) {
  BW_REQUIRE(argc == 6);
  const bw::Coords shape{std::stol(argv[2]), std::stol(argv[3]), std::stol(argv[4]),
                         std::stol(argv[5])};
  const auto table = std::dynamic_pointer_cast<bw::TableFile>(
      census::declare_catalog("unwritten.csv", census::make_synthetic(shape, 1)->axes()).output());
  const bw::Dataset catalog({argv[1]});
  bw::io::CsvPrinter printer;
  std::vector<bw::Variable> columns;
  for (const bw::Column& column : table->columns()) {
    printer.add_column(column);
    columns.push_back(catalog.variable(column.name == "date" ? "snapshot" : column.name));
  }
  std::fputs(printer.header().c_str(), stdout);

  const std::int64_t all_rows = columns[0].shape()[0];
  const std::int64_t chunk_rows = columns[0].chunk_shape()[0];
  std::vector<char> text(chunk_rows * printer.max_row_chars());
  for (std::int64_t first = 0; first < all_rows; first += chunk_rows) {
    const bw::Box rows{{first}, {std::min(first + chunk_rows, all_rows)}};
    std::vector<bw::ChunkView> chunks;
    std::vector<const void*> values;
    for (const bw::Variable& column : columns) {
      values.push_back(chunks.emplace_back(column.view(rows).at(0)).first);
      BW_REQUIRE(chunks.back().box == rows);
    }
    const char* end = printer.print(values, rows.cells(), text.data());
    std::fwrite(text.data(), 1, end - text.data(), stdout);
    for (const bw::Variable& column : columns) column.release(rows);
  }
}
