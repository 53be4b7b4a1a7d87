#pragma once

// What TableReader needs of each format.

#include <blockwork/io/table_reader.hpp>

namespace bw::io {

class StoredTable {
 public:
  struct Wanted {
    std::size_t column;
    decltype(WantedColumn::values) values;
  };

  explicit StoredTable(std::string its_path) : path(std::move(its_path)) {}
  virtual ~StoredTable() = default;

  // Appends to the vectors. The rows exist, there is at least one, and the kinds fit.
  virtual void read(std::int64_t first, std::int64_t count, std::span<const Wanted>) const = 0;
  virtual Rereadable rereadable() const = 0;

  const std::string path;
  std::int64_t rows = 0;
  std::vector<Column> columns;
  Attributes attributes;
};

std::shared_ptr<const StoredTable> open_csv(const std::string& path);
std::shared_ptr<const StoredTable> open_parquet(const std::string& path);

// The size of a CSV's header and its first rows.
std::int64_t bytes_of_csv_rows(const std::string& path, std::int64_t rows);
std::vector<std::string> files_of_parquet(const std::string& path);  // in the order of the rows

}  // namespace bw::io
