#pragma once

// Reads the footer of a flat table, as output/parquet/footer.hpp or another program has written it.

#include "io/input_file.hpp"
#include "io/output/parquet/schema.hpp"

namespace bw::io::parquet {

// The values are those of the format. We write only zstd.
enum class Compression : std::uint8_t { none, snappy, gzip, old_lz4 = 5, zstd, lz4 };
inline constexpr auto old_timestamp = static_cast<Physical>(3);  // INT96, which Spark still writes

struct StoredColumn {
  std::string name;
  Physical physical = Physical::int64;
  DataType type = DataType::int64;
  TimeUnit time_unit = TimeUnit::none;
  bool is_nullable = false;
  bool counts_days = false;  // since 1970
  friend bool operator==(const StoredColumn&, const StoredColumn&) = default;
};

struct StoredGroup {
  struct Chunk {
    std::int64_t offset = 0;
    std::int64_t bytes = 0;
    Compression compression = Compression::none;
    bool is_ours = false;  // Blockwork has written it, so each page must have a checksum.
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
  std::string author;

  bool is_ours() const { return author.starts_with("blockwork "); }
};

// Throws BadInput if the file is damaged, or has a type or a compression that is not read.
StoredFooter read_footer(const InputFile& file);

}  // namespace bw::io::parquet
