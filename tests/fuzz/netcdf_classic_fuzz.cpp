#include <netcdf.h>

#include <filesystem>

#include "input_target.hpp"
#include "io/formats/formats.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() {
  const std::string path =
      std::filesystem::temp_directory_path() / ("classic-" + std::to_string(::getpid()));
  std::vector<Bytes> files;
  for (const int format : {0, NC_64BIT_OFFSET, NC_64BIT_DATA}) {
    int file = 0;
    int variable = 0;
    std::array<int, 2> dimensions{};
    const std::array<double, 6> values{1, 2, 3, 4, 5, 6};
    const std::array<std::size_t, 2> first{0, 0};
    const std::array<std::size_t, 2> shape{2, 3};
    BW_REQUIRE(nc_create(path.c_str(), format, &file) == NC_NOERR);
    nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]);
    nc_def_dim(file, "x", 3, &dimensions[1]);
    nc_def_var(file, "x", NC_DOUBLE, 1, &dimensions[1], &variable);
    nc_put_att_text(file, variable, "units", 1, "m");
    nc_def_var(file, "v", NC_FLOAT, 2, dimensions.data(), &variable);
    nc_def_var(file, "u", NC_SHORT, 2, dimensions.data(), &variable);
    nc_put_att_double(file, variable, "scale_factor", NC_FLOAT, 1, values.data());
    nc_put_att_double(file, variable, "missing_value", NC_DOUBLE, 2, values.data());
    nc_enddef(file);
    nc_put_vara_double(file, variable, first.data(), shape.data(), values.data());
    BW_REQUIRE(nc_close(file) == NC_NOERR);
    const auto written = io::InputFile::open(path);
    files.push_back(Bytes::copy_of(written->read(0, written->size())));
  }
  std::filesystem::remove(path);
  return files;
}

bool parse(const Bytes& input) {
  io::FileIndex index;
  const auto file = io::InputFile::open_and_cache(file_with(input.text()));
  if (!is_taken([&] { index = io::inspect_netcdf_classic(*file); })) return false;
  // A header that is taken vouches for all the cells.
  load_some_chunks(std::move(index));
  return true;
}

}  // namespace bw::fuzz
