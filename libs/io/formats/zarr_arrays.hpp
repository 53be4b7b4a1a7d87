#pragma once

// What the cells of a Zarr array mean, with the conventions that xarray and the NetCDF library add.
// zarr_metadata.hpp finds how they are stored.

#include "io/formats/zarr_json.hpp"

namespace bw::io {

// An attribute that is null is left out.
Attributes zarr_attributes(const Json& attributes);

namespace zarr {

// A type as NumPy or version 3 names it. Dates and durations are int64.
struct NumberType {
  DataType type;
  bool swapped;

  static NumberType of(const Json& name);
};

struct Array {
  VariableInfo variable;
  bool swapped = false;
  bool is_from_netcdf = false;
  // The NetCDF library stores a scalar as an array of one cell.
  bool is_padded_scalar = false;
  // Dates that count months or years are turned into days as they are decoded.
  std::uint32_t months_in_a_step = 0;
  // A fill value of 0, which is Zarr's default, on a coordinate or beside a `_FillValue`.
  std::optional<Attribute> unheeded_fill;
};

// `is_in_netcdf_store` is whether the attributes of its store name the NetCDF library.
Array describe_version2(const std::string& name, const Json& array, const Json& attributes,
                        bool is_in_netcdf_store);
Array describe_version3(const std::string& name, const Json& array);

}  // namespace zarr
}  // namespace bw::io
