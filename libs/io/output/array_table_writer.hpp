#pragma once

#include "io/output/array_writer.hpp"
#include "io/output/table_base.hpp"

namespace bw::io {

// The launcher's side of a table in NetCDF or Zarr. It puts finished chunks in their places, and
// makes the others itself. The table must outlive it.
std::unique_ptr<OutputWriter> open_array_table_writer(TableBase& table, const std::string& attempt,
                                                      DatasetDescription description);

}  // namespace bw::io
