#pragma once

// A page is some values of one column, encoded and compressed. It depends neither on other pages
// nor on its place in a file, so pages that different machines have made can simply be joined.

#include "io/output/parquet/schema.hpp"

namespace bw::io::parquet {

// What the footer must know of some pages of one column.
struct PagesSummary {
  std::uint64_t bytes = 0;
  std::uint64_t uncompressed_bytes = 0;
  std::uint64_t dictionary_bytes = 0;  // of the first page, if that is a dictionary
  std::int64_t nulls = 0;
  // These are ranks: integers that are ordered as the values are, whatever their type.
  std::int64_t least = INT64_MAX;
  std::int64_t greatest = INT64_MIN;

  void append(const PagesSummary& next);
};

// Both append pages to `out`. The first throws std::out_of_range for a value that has no word.
PagesSummary add_data_pages(std::string& out, const ColumnSchema& column, const void* values,
                            std::size_t count);
PagesSummary add_dictionary_page(std::string& out, const ColumnSchema& column);

// The least and the greatest value, as the footer holds them. There are none if all values are
// null, or if any is a NaN, since readers disagree on where that belongs.
std::optional<std::array<std::string, 2>> bounds_of(const ColumnSchema& column,
                                                    const PagesSummary& pages);

}  // namespace bw::io::parquet
