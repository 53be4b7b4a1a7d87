#pragma once

#include "io/file_index.hpp"

namespace bw::io {

// Asks the HDF5 library how each variable of a NetCDF-4 file is stored. Throws BadInput.
// `image` is the file in memory, or null if the library can open it by its path.
std::vector<Storage> inspect_hdf5_storage(const InputFile& file, void* image,
                                          std::span<const VariableInfo> variables);

// For a file that we have written, which has no user block. Nothing if the variable has no chunk,
// or another kind of index. Throws BadInput.
std::optional<Hdf5BTree> find_hdf5_btree(const InputFile& file, const std::string& variable);

// Nothing unless the variable holds strings of one width, for which NetCDF 4.9.0 would make too
// little room. 0 if they cannot be read.
std::optional<std::uint64_t> digest_of_fixed_width_labels(const InputFile& file, void* image,
                                                          const std::string& variable);

// Says so if a variable is in a newer format than this HDF5 can open, and otherwise returns.
void refuse_newer_hdf5(const InputFile& file, void* image);

}  // namespace bw::io
