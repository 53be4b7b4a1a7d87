#pragma once

// A row group holds the pages of some rows, one column after another. It does not depend on its
// place in a file either.

#include "io/output/parquet/pages.hpp"

namespace bw::io::parquet {

struct RowsSummary {
  std::int64_t count = 0;
  std::vector<PagesSummary> columns{};

  std::uint64_t bytes() const;
};

struct EncodedRows {
  RowsSummary summary;
  Bytes pages;
};

// `columns` points to `count` adjacent values for each. The result lacks the dictionaries.
EncodedRows encode_rows(const Schema& schema, std::span<const void* const> columns,
                        std::size_t count);

// Puts the pages of consecutive results of encode_rows() in order, and decodes none.
EncodedRows join_into_group(const Schema& schema, std::span<const EncodedRows> runs);

}  // namespace bw::io::parquet
