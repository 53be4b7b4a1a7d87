#pragma once

// A Parquet file is the magic word, its row groups, and a footer that says where those are.

#include "io/output/parquet/row_group.hpp"
#include "io/output/parquet/thrift.hpp"

namespace bw::io::parquet {

inline constexpr std::string_view magic = "PAR1";

std::string name_of_part(std::int64_t number);  // of a table that is a folder

class Footer {
 public:
  explicit Footer(const Schema& schema) : schema_(schema) {}  // which must outlive it

  void add(const RowsSummary& group);  // it follows the one before in the file
  // The same for a group of an earlier file, which keeps its place and its encoded entry.
  void add(std::string_view entry, std::int64_t rows, std::uint64_t end);
  Bytes encoded(const Attributes& attributes) const;  // all that follows the last group

 private:
  const Schema& schema_;
  std::vector<Struct> groups_;
  std::uint64_t offset_ = magic.size();
  std::int64_t rows_ = 0;
};

Bytes empty_file(const Schema& schema, const Attributes& attributes);
Bytes file_of_one_group(const Schema& schema, const EncodedRows& group,
                        const Attributes& attributes = {});

}  // namespace bw::io::parquet
