#pragma once

// Which variables of a file are coordinates, and whether two files have the same ones.

#include <blockwork/io/dataset.hpp>

#include "io/file_index.hpp"
#include "io/units.hpp"

namespace bw::io {

// Whether it gives the time of a file's snapshots: see `time_coordinate`.
bool may_be_time(const VariableInfo& variable);

// The variable that has the time of each step along this dimension. If that is "", the one that has
// the time of the whole file. Null if there is none.
const VariableInfo* time_coordinate(const DataFile& file, const std::string& dimension);

// Its `units` and `calendar`. The bounds of a coordinate have those of the coordinate.
TimeUnits units_of(const DataFile& file, const VariableInfo& variable);

// Whether a variable says where cells are, although it is not named after a dimension.
bool is_auxiliary_coordinate(const FileIndex& file, const VariableInfo& variable);

// For Storage::digest. It reads all the stored bytes of a small variable, and a sample of a large
// one, and decodes nothing. 0 if they cannot be read.
std::uint64_t digest_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable);

// Whether two whole variables have the same values, to the precision of float32. Axes of length 1
// do not count.
bool same_values(const Variable& a, const Variable& b);

}  // namespace bw::io
