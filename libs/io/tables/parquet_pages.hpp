#pragma once

// Decodes the pages of a column, as output/parquet/pages.hpp or another program has written them.

#include "io/tables/parquet_values.hpp"

namespace bw::io::parquet {

struct DecodedValues {
  Values values;  // A null is the least integer.
  std::vector<bool> is_null;
  std::vector<std::string> words;
};

// `count` values from `first` on, out of the pages of one column of a row group. Only the pages
// that have them are decoded. Throws Damaged.
DecodedValues decode_pages(std::string_view pages, const StoredColumn& column,
                           const StoredGroup::Chunk& chunk, std::int64_t first, std::int64_t count);

}  // namespace bw::io::parquet
