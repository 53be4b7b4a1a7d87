#pragma once

// Which variables of a file are coordinates, and whether two files have the same ones.

#include <blockwork/io/dataset.hpp>

#include "io/file_index.hpp"
#include "io/stored_array.hpp"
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

// At most this much of one map, over all files, is read before a job. See map_comparison.hpp.
inline constexpr std::int64_t max_bytes_of_early_map = 16 << 20;

// It decodes nothing, and covers all their stored bytes.
std::uint64_t digest_of_chunks(const StoredArray& array, std::span<const std::int64_t> chunks);

// For Storage::digest: that of all its chunks, in one of so many files. 0 if they cannot be read,
// vary in time, are too much to read now, or there is no other file.
std::uint64_t digest_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable,
                        std::size_t files);

// Whether it is a coordinate of text, such as the names of basins.
bool holds_labels(const FileIndex& file, const VariableInfo& variable);

// For Storage::digest, of labels that are each padded to this width.
std::uint64_t digest_of_labels(std::string_view cells, std::size_t width);

// The same in any format. Zarr's text is not decoded, so there it is of the chunks as they are
// stored.
std::uint64_t digest_of_stored_labels(const FileIndex& file, std::size_t variable);

Variable without_single_axes(const Variable& variable);

// Whether two variables of one shape have the same values in the `undecided` cells of a box, to the
// precision of float32. A whole turn in a map of longitudes does not count. The cells that only the
// earlier map leaves blank stay undecided.
bool same_values(const Variable& earlier, const Variable& later, const Box& box,
                 std::vector<bool>& undecided);

}  // namespace bw::io
