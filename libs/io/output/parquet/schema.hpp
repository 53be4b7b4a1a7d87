#pragma once

// What a table's columns are in Parquet. docs/parquet.md describes the whole layout.

#include <blockwork/io/table.hpp>

namespace bw::io::parquet {

// The values of these three are those of the format.
enum class Physical : std::uint8_t { boolean, int32, int64, float32 = 4, float64, text };
enum class TimeUnit : std::uint8_t { none, milliseconds, microseconds, nanoseconds };
enum class PageEncoding : std::uint8_t {
  plain,
  runs = 3,
  deltas = 5,
  dictionary = 8,
  byte_planes = 9
};

struct ColumnSchema {
  explicit ColumnSchema(const Column& column);  // throws BadInput for a text that is not UTF-8

  PageEncoding encoding() const;
  // The least integer stands for a missing date, as in NumPy. No other column has nulls.
  bool is_nullable() const { return time_unit != TimeUnit::none; }

  std::string name;
  ElementType given;
  Physical physical = Physical::int64;
  TimeUnit time_unit = TimeUnit::none;
  Attributes attributes;  // without those that the type has made untrue

  // A column of text has its words in the order of their bytes, and each value's index among them.
  std::vector<std::string> words;
  std::vector<std::int64_t> values;  // rising
  std::vector<std::uint32_t> word_of_value;
};

using Schema = std::vector<ColumnSchema>;

}  // namespace bw::io::parquet
