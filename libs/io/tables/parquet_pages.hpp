#pragma once

// Decodes what output/parquet/pages.hpp writes.

#include "io/tables/parquet_footer.hpp"

namespace bw::io::parquet {

struct DecodedValues {
  // An integer, the bits of a real number, or an index into the words. A null is the least integer.
  std::vector<std::int64_t> values;
  std::vector<std::string> words;
};

// `count` values from `first` on, out of the pages of one column of a row group. Only the pages
// that have them are decoded. Throws Damaged.
DecodedValues decode_pages(std::string_view pages, const StoredColumn& column, std::int64_t first,
                           std::int64_t count);

// The same for all the values of one page, which has been decompressed.
std::vector<std::int64_t> decode_page(std::string_view body, const StoredColumn& column,
                                      std::size_t count);

}  // namespace bw::io::parquet
