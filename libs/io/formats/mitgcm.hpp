#pragma once

// MITgcm's raw files: see docs/spec/tiles.md. A file does not say how its numbers lie on the grid,
// so each of its variables has a single axis. io/tiles/mitgcm_tiles.hpp puts them on their tiles.

#include <blockwork/io/dataset.hpp>

#include "io/file_index.hpp"

namespace bw::io {

// What a name such as U.0000010368.data.shrunk says.
struct RawName {
  enum class Kind : std::uint8_t { data, shrunk, bits, meta };

  static std::optional<RawName> of(std::string_view path);

  std::string variable;
  std::optional<std::int64_t> iteration;
  Kind kind = Kind::data;
};

// What a .meta file says of the .data file beside it.
struct RawMeta {
  // Throws Malformed, with the reason.
  static RawMeta parse(std::string_view text);

  DataType type = DataType::float32;
  std::vector<std::int64_t> lengths{};  // the fastest first; none if it does not say
  std::optional<double> missing_value{};
  std::vector<std::string> fields{};
};

// Nothing if it is no raw file by its name, or if it is NetCDF all the same. A .meta file itself
// has no variables. Throws BadInput if the file contradicts its .meta.
std::optional<FileIndex> inspect_mitgcm(const InputFile& file);

// Of a file that has been inspected.
std::optional<RawName> raw_name_of(const DataFile& file);
std::vector<std::int64_t> raw_lengths_of(const DataFile& file);

}  // namespace bw::io
