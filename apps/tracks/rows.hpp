#pragma once

// Looks up single rows of a sorted table.

#include <blockwork/io/table_reader.hpp>

namespace tracks {

template <class T>
T value_at(const bw::TableReader& table, const std::string& column, std::int64_t row) {
  std::vector<T> values;
  table.read(row, 1, {{column, &values}});
  return values.at(0);
}

// The first row whose value is above `limit`, or the number of rows if there is none.
template <class T>
std::int64_t first_row_above(const bw::TableReader& table, const std::string& column,
                             const T& limit) {
  constexpr std::int64_t rows_at_once = 4096;  // these cost about as much to read as one
  std::int64_t first = 0;
  std::int64_t end = table.row_count();
  while (end - first > rows_at_once) {
    const std::int64_t middle = first + (end - first) / 2;
    (value_at<T>(table, column, middle) > limit ? end : first) = middle;
  }
  std::vector<T> values;
  table.read(first, end - first, {{column, &values}});
  return first + std::ranges::count_if(values, [&](const T& value) { return value <= limit; });
}

}  // namespace tracks
