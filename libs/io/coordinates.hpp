#pragma once

// Which variables of a file are coordinates, and whether two files have the same ones.

#include <blockwork/io/dataset.hpp>

#include "io/file_index.hpp"
#include "io/units.hpp"

namespace bw::io {

// Whether it gives the time of a file's snapshots: see `time_coordinate`.
bool may_be_time(const FileIndex& file, const VariableInfo& variable);

// The variable that has the time of each step along this dimension. If that is "", the one that has
// the time of the whole file. Null if there is none.
const VariableInfo* time_coordinate(const DataFile& file, const std::string& dimension);

// Its `units` and `calendar`. The bounds of a coordinate have those of the coordinate.
TimeUnits units_of(const DataFile& file, const VariableInfo& variable);

// Which of them a coordinate is, by its units or its name.
enum class Angle : std::uint8_t { longitude, latitude };
std::optional<Angle> angle_of(const VariableInfo& variable);

// Whether a variable says where cells are, although it is not named after a dimension.
bool is_auxiliary_coordinate(const FileIndex& file, const VariableInfo& variable);

// For Storage::digest, in one of so many files. It decodes nothing, and covers all the stored bytes
// unless reading those of every file would delay the job. Then it is of a sample. 0 if they cannot
// be read, or there is no other file.
std::uint64_t digest_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable,
                        std::size_t files);

// Whether two whole variables have the same values, to the precision of float32. Axes of length 1
// do not count, nor does a whole turn in a map of longitudes.
bool same_values(const Variable& a, const Variable& b);

}  // namespace bw::io
