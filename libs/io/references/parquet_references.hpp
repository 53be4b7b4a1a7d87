#pragma once

#include "io/references/reference_set.hpp"

namespace bw::io {

// The references of one array in a folder of Parquet. Row N of its files, which have `record_size`
// rows each, is that of chunk N. It adds those files to `sources`. Throws BadInput.
ReferencedChunks read_parquet_references(const std::string& folder, std::int64_t chunks,
                                         std::int64_t record_size, ReferenceSet& references,
                                         decltype(Storage::metadata)& sources);

}  // namespace bw::io
