#pragma once

#include "io/output/destination.hpp"
#include "io/tables/parquet_footer.hpp"

namespace bw::io::parquet {

// The rows that a table keeps of the one that it replaces: see succession.hpp.
struct KeptRows {
  struct Group {
    std::string file;
    StoredGroup stored;
  };

  KeptRows(const Destination& destination, const Schema& schema);  // throws BadInput

  std::vector<Group> groups;  // that are kept whole, and are not read
  std::int64_t rows_in_groups = 0;
  std::vector<std::vector<std::int64_t>> rest;  // the values of each column in the rows after those
};

}  // namespace bw::io::parquet
