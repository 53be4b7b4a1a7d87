#pragma once

// The encodings of the values in a page of Parquet. These functions throw Damaged.

#include "io/tables/parquet_footer.hpp"
#include "io/tables/thrift_cursor.hpp"

namespace bw::io::parquet {

// Each is an integer, the bits of a real number, or an index into some words.
using Values = std::vector<std::int64_t>;

// Runs of one repeated value, and of packed ones, in any order.
Values read_runs(Cursor in, std::size_t bits, std::size_t count);

// Values of text are added to `words`.
Values read_values(Cursor in, std::int64_t encoding, const StoredColumn& column, std::size_t count,
                   const Values& dictionary, std::vector<std::string>& words);

}  // namespace bw::io::parquet
