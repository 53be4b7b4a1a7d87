#pragma once

// Which variables of a file are coordinates, and whether two files have the same ones.

#include <blockwork/io/dataset.hpp>
#include <blockwork/io/description.hpp>

#include "io/file_index.hpp"
#include "io/units.hpp"

namespace bw::io {

// Whether one of the variables has it in its attribute `coordinates`.
bool is_named_as_coordinate(std::span<const VariableInfo> variables, const std::string& name);

// Whether it gives the time of a file's snapshots: see `time_coordinate`.
bool may_be_time(std::span<const VariableInfo> file, const VariableInfo& variable);

// The variable that has the time of each step along this dimension. If that is "", the one that has
// the time of the whole file. Null if there is none.
const VariableInfo* time_coordinate(std::span<const VariableInfo> file,
                                    const std::string& dimension);

// The variable that would be the `time_coordinate`, but holds text or some other type that cannot
// be read. Null if there is none.
const VariableInfo* unreadable_time(std::span<const VariableInfo> file,
                                    const std::string& dimension);

// Its `units` and `calendar`, as CF spells them. The bounds of a coordinate have those of the
// coordinate.
TimeUnits units_of(std::span<const VariableInfo> file, const VariableInfo& variable);

// Whether a variable says where cells are, although it is not named after a dimension.
bool is_auxiliary_coordinate(const FileIndex& file, const VariableInfo& variable);

// For Storage::digest, in one of so many files. It decodes nothing, and covers all the stored
// bytes. 0 if they cannot be read, vary in time, or there is no other file.
std::uint64_t digest_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable,
                        std::size_t files);

// Whether it is a coordinate of text, such as the names of basins.
bool holds_labels(const FileIndex& file, const VariableInfo& variable);

// For Storage::digest, of labels that are each padded to this width.
std::uint64_t digest_of_labels(std::string_view cells, std::size_t width);

// The same in any format. Zarr's text is not decoded, so there it is of the chunks as they are
// stored.
std::uint64_t digest_of_stored_labels(const FileIndex& file, std::size_t variable);

// Whether two whole variables have the same values, to the precision of float32. Axes of length 1
// do not count, nor does a whole turn in a map of longitudes.
bool same_values(const Variable& a, const Variable& b);

}  // namespace bw::io
