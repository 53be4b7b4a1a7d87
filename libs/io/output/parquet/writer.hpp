#pragma once

// The launcher's side of a Parquet table.
//
// The rows of one call become row groups of their own if they are many, and the worker then does
// all of the work. The writer joins the rows of consecutive smaller calls. So where row groups end
// follows from the calls' numbers of rows alone, and nobody needs to know an offset.

#include "io/output/parquet/row_group.hpp"
#include "io/output/table_base.hpp"

namespace bw::io::parquet {

// What the one part of a piece holds.
enum class Form : std::uint8_t {
  values,  // a list with the values of each column, as they were given
  pages,   // a result of encode_rows()
  group,   // a row group; or for a folder, a whole file with that one group
};

struct PieceHeader {
  Form form = Form::values;
  RowsSummary rows;
};

// These decide the layout of the output, and are in docs/parquet.md.
struct RowLimits {
  explicit RowLimits(const Schema& schema);

  static constexpr std::size_t min_for_pages = 128;
  std::size_t min_for_group;
  std::size_t in_joined_group;  // the writer ends one as soon as it has so many
  std::size_t max_in_piece;
};

// The table and the schema must outlive it. `attributes` are those of the whole table.
std::unique_ptr<OutputWriter> open_writer(TableBase& table, const Schema& schema,
                                          const Attributes& attributes, const std::string& attempt);

}  // namespace bw::io::parquet
