#include "census/output/netcdf_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <blockwork/errors.hpp>
#include <utility>

namespace census {
namespace {

using Name = std::array<char, NC_MAX_NAME + 1>;

}  // namespace

NetcdfFile::NetcdfFile(std::string path, Mode mode) : path_(std::move(path)), mode_(mode) {
  if (mode == Mode::create) {
    check(nc_create(path_.c_str(), NC_NETCDF4 | NC_CLOBBER, &id_));
    int previous = 0;
    check(nc_set_fill(id_, NC_NOFILL, &previous));
  } else if (const int status = nc_open(path_.c_str(), NC_NOWRITE, &id_); status != NC_NOERR) {
    refuse(fmt::format("cannot be read ({}); it is truncated, damaged or not NetCDF",
                       nc_strerror(status)));
  }
}

NetcdfFile::~NetcdfFile() {
  if (id_ >= 0) nc_close(id_);
}

void NetcdfFile::close() { check(nc_close(std::exchange(id_, -1))); }

void NetcdfFile::check(int status) const {
  if (status == NC_NOERR) return;
  if (mode_ == Mode::read) refuse(fmt::format("cannot be read ({})", nc_strerror(status)));
  throw bw::JobFailed(fmt::format("cannot write {}: {}", path_, nc_strerror(status)));
}

void NetcdfFile::refuse(const std::string& reason) const {
  throw bw::BadInput(fmt::format("{}: {}", path_, reason));
}

std::optional<int> NetcdfFile::find(const std::string& variable) const {
  int found = 0;
  if (nc_inq_varid(id_, variable.c_str(), &found) != NC_NOERR) return std::nullopt;
  return found;
}

std::vector<std::string> NetcdfFile::variable_names() const {
  int count = 0;
  check(nc_inq_nvars(id_, &count));
  std::vector<std::string> names;
  for (int variable = 0; variable < count; ++variable) {
    Name name{};
    check(nc_inq_varname(id_, variable, name.data()));
    names.emplace_back(name.data());
  }
  return names;
}

nc_type NetcdfFile::type(int variable) const {
  nc_type type = NC_NAT;
  check(nc_inq_vartype(id_, variable, &type));
  return type;
}

std::vector<int> NetcdfFile::dimensions(int variable) const {
  int count = 0;
  check(nc_inq_varndims(id_, variable, &count));
  std::vector<int> dimensions(count);
  check(nc_inq_vardimid(id_, variable, dimensions.data()));
  return dimensions;
}

std::string NetcdfFile::dimension_name(int dimension) const {
  Name name{};
  check(nc_inq_dimname(id_, dimension, name.data()));
  return name.data();
}

std::size_t NetcdfFile::dimension_length(int dimension) const {
  std::size_t length = 0;
  check(nc_inq_dimlen(id_, dimension, &length));
  return length;
}

bool NetcdfFile::is_unlimited(int dimension) const {
  int count = 0;
  check(nc_inq_unlimdims(id_, &count, nullptr));
  std::vector<int> unlimited(count);
  check(nc_inq_unlimdims(id_, &count, unlimited.data()));
  return std::count(unlimited.begin(), unlimited.end(), dimension) > 0;
}

nc_type NetcdfFile::attribute_type(int variable, const char* attribute) const {
  nc_type type = NC_NAT;
  return nc_inq_atttype(id_, variable, attribute, &type) == NC_NOERR ? type : NC_NAT;
}

std::string NetcdfFile::text(int variable, const char* attribute) const {
  nc_type type = NC_NAT;
  std::size_t length = 0;
  if (nc_inq_att(id_, variable, attribute, &type, &length) != NC_NOERR) return "";
  std::string text;
  if (type == NC_CHAR) {
    text.resize(length);
    check(nc_get_att_text(id_, variable, attribute, text.data()));
    std::erase(text, '\0');
  } else if (type == NC_STRING && length == 1) {
    char* value = nullptr;
    check(nc_get_att_string(id_, variable, attribute, &value));
    if (value != nullptr) text = value;
    nc_free_string(1, &value);
  }
  return text;
}

std::vector<double> NetcdfFile::numbers(int variable, const char* attribute) const {
  std::size_t length = 0;
  if (nc_inq_attlen(id_, variable, attribute, &length) != NC_NOERR) return {};
  if (const std::string written = text(variable, attribute); !written.empty()) {
    char* end = nullptr;  // some programs write numbers as text
    const double value = std::strtod(written.c_str(), &end);
    if (*end == '\0') return {value};
  }
  std::vector<double> values(length);
  if (nc_get_att_double(id_, variable, attribute, values.data()) != NC_NOERR) {
    refuse(fmt::format("the attribute {} is not a number; correct it with ncatted", attribute));
  }
  return values;
}

double NetcdfFile::number_or(int variable, const char* attribute, double otherwise) const {
  const std::vector<double> values = numbers(variable, attribute);
  return values.empty() ? otherwise : values[0];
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
