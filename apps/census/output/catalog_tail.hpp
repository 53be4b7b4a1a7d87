#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace census {

inline constexpr std::array mapped_columns{"track", "snapshot", "rotation", "x", "y", "radius"};
using MappedEddy = std::array<double, mapped_columns.size()>;

// Those columns of up to `max_rows` of the last rows of a finished catalog, in any of its formats.
// The work does not depend on the catalog's length. Throws bw::JobFailed or bw::BadInput.
std::vector<MappedEddy> read_catalog_tail(const std::string& path, std::int64_t max_rows);

}  // namespace census
