#include <gtest/gtest.h>
#include <netcdf.h>
#include <unistd.h>

#include <blockwork/algorithms/field.hpp>
#include <blockwork/io/dataset.hpp>
#include <filesystem>

namespace bw {
namespace {

std::string write_one_cell(nc_type type, double cell) {
  const std::string name = "field-" + std::to_string(getpid()) + "-" + std::to_string(type) + ".nc";
  const std::string path = std::filesystem::temp_directory_path() / name;
  int file = 0;
  int axis = 0;
  int variable = 0;
  nc_create(path.c_str(), NC_CLOBBER, &file);
  nc_def_dim(file, "x", 1, &axis);
  nc_def_var(file, "rho", type, 1, &axis, &variable);
  nc_enddef(file);
  nc_put_var_double(file, variable, &cell);
  nc_close(file);
  return path;
}

TEST(Field, ASeriesIsOfDoublesIfAnyOfItsFilesIs) {
  const std::string floats = write_one_cell(NC_FLOAT, 1027);
  const std::string doubles = write_one_cell(NC_DOUBLE, 1027.1);
  EXPECT_EQ(Field(open({floats}, "rho")).type(), DataType::float32);
  EXPECT_EQ(Field(open({floats, doubles}, "rho")).type(), DataType::float64);
  std::filesystem::remove(floats);
  std::filesystem::remove(doubles);
}

}  // namespace
}  // namespace bw
