#include <gmock/gmock.h>
#include <netcdf.h>
#include <unistd.h>

#include <blockwork/algorithms/field.hpp>
#include <blockwork/io/dataset.hpp>
#include <filesystem>

namespace bw {
namespace {

class FieldTest : public testing::Test {
 protected:
  FieldTest() { std::filesystem::create_directories(folder_); }
  ~FieldTest() override { std::filesystem::remove_all(folder_); }

  // Writes u(time, y, x), with one snapshot of 2 x 2 cells that are all 0.1.
  std::string write(std::array<double, 2> y = {10, 20}) {
    const double time = files_++;
    std::string path = folder_ / (std::to_string(files_) + ".nc");
    int file = 0;
    std::array<int, 3> axes{};
    std::array<int, 3> variables{};
    nc_create(path.c_str(), NC_CLOBBER, &file);
    nc_def_dim(file, "time", NC_UNLIMITED, &axes[0]);
    nc_def_dim(file, "y", 2, &axes[1]);
    nc_def_dim(file, "x", 2, &axes[2]);
    nc_def_var(file, "time", NC_DOUBLE, 1, &axes[0], &variables[0]);
    nc_def_var(file, "y", NC_DOUBLE, 1, &axes[1], &variables[1]);
    nc_def_var(file, "u", NC_FLOAT, 3, axes.data(), &variables[2]);
    nc_enddef(file);
    const std::size_t first = 0;
    nc_put_var1_double(file, variables[0], &first, &time);
    nc_put_var_double(file, variables[1], y.data());
    nc_put_var_double(file, variables[2], std::array{0.1, 0.1, 0.1, 0.1}.data());
    nc_close(file);
    return path;
  }

 private:
  const std::filesystem::path folder_ = testing::TempDir() + "field-" + std::to_string(getpid());
  int files_ = 0;
};

TEST(Values, OfATemporaryConstArrayOutliveIt) {
  const Box box{{0}, {3}};
  Array<float> array(box, 1);
  const Values values = Values::of(static_cast<const Array<float>&&>(array));
  array(0) = 2;  // as when its memory is used again
  EXPECT_EQ(values.to_array<float>(box)(0), 1);
}

}  // namespace
}  // namespace bw
