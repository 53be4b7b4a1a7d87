#pragma once

// The zarr.json files of a store (Zarr 3), with the conventions by which xarray reads them.

#include <nlohmann/json.hpp>

#include "io/output/array_writer.hpp"

namespace bw::io {

nlohmann::json attributes_as_json(const Attributes& attributes);
// `array.chunk` must be set.
nlohmann::json array_metadata(const ArrayDescription& array);

// With that of the arrays, by name, so that a reader needs only this file.
nlohmann::json group_metadata(const Attributes& attributes, nlohmann::json arrays);

// The values of a text array as its one chunk holds them before compression.
Bytes text_chunk(const ArrayDescription& array);

}  // namespace bw::io
