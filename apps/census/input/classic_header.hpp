#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace census {

// Where the variables of a classic, 64-bit offset or CDF-5 file lie. The NetCDF library does not
// tell, and reads what is cut off such a file as zeros.
struct ClassicHeader {
  struct Variable {
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;  // of one record, if it has records
    bool has_records = false;
  };

  std::vector<Variable> variables;  // by NetCDF's variable id
  std::uint64_t record_bytes = 0;   // from one record of a variable to its next

  // Nothing for a file in another format. Throws bw::BadInput if it is missing or truncated.
  static std::optional<ClassicHeader> read(const std::string& path);
};

}  // namespace census
