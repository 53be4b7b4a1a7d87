#pragma once

#include "census/input/mapped_file.hpp"
#include "census/input/netcdf_variable.hpp"

namespace census {

// What inspecting one of the input files found.
struct InputFile {
  std::string path;
  FileStamp stamp;
  std::int64_t first_snapshot = 0;
  bw::Coords shape;
  std::vector<Axis> stored;
  Components<Variable> variables;
  Components<Encoding> encodings{variables[0].encoding, variables[1].encoding};

  // The part of `box` that the file holds, with snapshots counted from the file's first.
  bw::Box part_of(bw::Box box) const {
    box.lower[time_axis] -= first_snapshot;
    box.upper[time_axis] -= first_snapshot;
    return box.intersect({{0, 0, 0, 0}, shape});
  }
};

// Reads each component from what was fetched or, if it is plain, from the file itself.
std::unique_ptr<Reader> make_file_reader(const InputFile& file, Mappings& mappings,
                                         const bw::Box& box, std::int64_t snapshot,
                                         const Velocities& fetched);

}  // namespace census
