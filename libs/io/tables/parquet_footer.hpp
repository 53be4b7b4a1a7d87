#pragma once

// Reads what output/parquet/footer.hpp writes.

#include "io/input_file.hpp"
#include "io/output/parquet/schema.hpp"

namespace bw::io::parquet {

struct StoredColumn {
  std::string name;
  Physical physical = Physical::int64;
  DataType type = DataType::int64;
  TimeUnit time_unit = TimeUnit::none;
  bool is_nullable = false;
  friend bool operator==(const StoredColumn&, const StoredColumn&) = default;
};

struct StoredGroup {
  struct Chunk {
    std::int64_t offset = 0;
    std::int64_t bytes = 0;
  };
  std::int64_t rows = 0;
  std::vector<Chunk> chunks;  // one for each column
  std::string entry;          // all that the footer says of the group, as it is encoded

  std::int64_t end() const { return chunks.back().offset + chunks.back().bytes; }  // in the file
};

struct StoredFooter {
  std::vector<StoredColumn> columns;
  std::vector<StoredGroup> groups;
  std::map<std::string, std::string> key_values;
};

// Throws BadInput if the file is damaged, or if another program has written it.
StoredFooter read_footer(const InputFile& file);

}  // namespace bw::io::parquet
