#include "census/output/netcdf_file.hpp"

#include <fmt/format.h>

#include <blockwork/detail/netcdf_closing.hpp>
#include <blockwork/errors.hpp>
#include <cstdlib>
#include <utility>

namespace census {

NetcdfFile::NetcdfFile(std::string path) : path_(std::move(path)) {
  // Or the library reads settings from the working directory, where they may be a pipe.
  setenv("NCRCENV_IGNORE", "1", /*replace=*/0);
  check(nc_create(path_.c_str(), NC_NETCDF4 | NC_CLOBBER, &id_));
  held_ = bw::io::hold_newest_hdf5_file();
  int previous = 0;
  check(nc_set_fill(id_, NC_NOFILL, &previous));
}

NetcdfFile::~NetcdfFile() {
  if (id_ >= 0) bw::io::close_netcdf(id_, held_);
}

void NetcdfFile::close() { check(bw::io::close_netcdf(std::exchange(id_, -1), held_)); }

void NetcdfFile::check(int status) const {
  if (status == NC_NOERR) return;
  throw bw::JobFailed(fmt::format("cannot write {}: {}", path_, nc_strerror(status)));
}

int NetcdfFile::add_dimension(const char* name, std::size_t length) {
  int dimension = 0;
  check(nc_def_dim(id_, name, length, &dimension));
  return dimension;
}

int NetcdfFile::add_variable(const char* name, nc_type type, const std::vector<int>& dimensions,
                             const Attributes& attributes) {
  int variable = 0;
  check(nc_def_var(id_, name, type, static_cast<int>(dimensions.size()), dimensions.data(),
                   &variable));
  describe(variable, attributes);
  return variable;
}

void NetcdfFile::describe(int variable, const Attributes& attributes) {
  for (const auto& [name, text] : attributes) {
    if (!text.empty())
      check(nc_put_att_text(id_, variable, name.c_str(), text.size(), text.data()));
  }
}

}  // namespace census
