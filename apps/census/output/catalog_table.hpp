#pragma once

#include <blockwork/io/table.hpp>

#include "census/catalog_in_memory.hpp"
#include "census/input/source.hpp"

namespace census {

// The catalog's columns, for the format that `path` ends in: a CSV as census.md defines it, or CF
// point data. Throws bw::BadInput.
bw::TableOutput<Row> declare_catalog(const std::string& path, const Axes& axes,
                                     std::span<const MeasuredField> measured = {},
                                     std::int64_t first_snapshot = 0,
                                     bool has_dates_as_text = false);
// With the columns of a CSV.
CatalogInMemory declare_catalog(const Axes& axes, std::span<const MeasuredField> measured);

}  // namespace census
