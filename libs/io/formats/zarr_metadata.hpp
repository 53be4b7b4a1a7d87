#pragma once

// Zarr's JSON documents, of versions 2 and 3, with the conventions that xarray adds to them.
// These functions throw Malformed or a nlohmann::json::exception if a document is not valid.

#include "io/formats/zarr_arrays.hpp"

namespace bw::io {

// Turns NaN and Infinity, which Python writes, into strings, and refuses deep nesting.
std::string as_strict_json(std::string text);
Json parse_zarr_json(std::string_view text);

// Whether the attributes of a store say that the NetCDF library has written it.
bool names_netcdf(const Attributes& of_store);

// These add an array to the index. `directory` is where its chunks are.
void add_zarr2_array(FileIndex& index, const std::string& name, const std::string& directory,
                     const Json& array, const Json& attributes, bool is_in_netcdf_store);
void add_zarr3_array(FileIndex& index, const std::string& name, const std::string& directory,
                     const Json& array);

}  // namespace bw::io
