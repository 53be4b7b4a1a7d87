#include <gmock/gmock.h>
#include <netcdf.h>
#include <unistd.h>

#include <blockwork/algorithms/field.hpp>
#include <blockwork/algorithms/halo.hpp>
#include <blockwork/algorithms/label.hpp>
#include <blockwork/algorithms/particles.hpp>
#include <blockwork/algorithms/reduce.hpp>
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

  // Writes u(x), where x holds names.
  std::string write_with_names() {
    int file = 0;
    int axis = 0;
    int variable = 0;
    std::string path = folder_ / (std::to_string(++files_) + ".nc");
    nc_create(path.c_str(), NC_NETCDF4, &file);
    nc_def_dim(file, "x", 2, &axis);
    nc_def_var(file, "x", NC_STRING, 1, &axis, &variable);
    std::array names{"Atlantic", "Pacific"};
    nc_put_var_string(file, variable, names.data());
    nc_def_var(file, "u", NC_FLOAT, 1, &axis, &variable);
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

TEST_F(FieldTest, ACoordinateOfTextIsMatchedByPosition) {
  const Field first(open({write_with_names()}, "u"));
  const Field second(open({write_with_names()}, "u"));
  EXPECT_NO_THROW(first.check_matches(second));
}

TEST_F(FieldTest, FieldsWhoseAxesAreReversedOrTransposedAreRefused) {
  struct Tile {
    Labelling labelling;
    Particles particles;
  };
  using Step = std::function<void(Job<Tile>&, const Variable&, const Variable&)>;
  const Step steps[] = {[&](Job<Tile>& job, const Variable& u, const Variable& v) {
                          FieldOutput output(testing::TempDir() + "unwritten.nc",
                                             job.decomposition(), u.dimensions());
                          output.variable<float>("result");
                          map_overlap(
                              job, {u, v}, {.depth = {0, 0, 0}},
                              [](const std::vector<Array<float>>& arrays) { return arrays[0]; },
                              output);
                        },
                        [](Job<Tile>& job, const Variable& u, const Variable& v) {
                          label(job, &Tile::labelling, u, {}, {v});
                        },
                        [](Job<Tile>& job, const Variable& u, const Variable& v) {
                          const Groups groups{.count = 1, .field = v};
                          reduce(job, u, Reduction(Statistic::sum, u.shape(), {0, 1, 2}, groups),
                                 [](Tile&, const Reduced&) {});
                        },
                        [](Job<Tile>& job, const Variable& u, const Variable& v) {
                          advect(job, {u, v, {0}, {10, 20}, {0, 1}}, &Tile::particles, {});
                        }};
  const Variable u = open({write()}, "u");
  const auto with_y = [&](std::array<double, 2> y) { return open({write(y)}, "u"); };
  for (const Step& step : steps) {
    const auto declare = [&](const Variable& v) {
      Job<Tile> job(RunOptions(), Grid{.cells = u.shape(), .blocks = {1, 1, 1}});
      job.load([](const Block&) { return Tile(); });
      step(job, u, v);
    };
    EXPECT_THROW(declare(with_y({20, 10})), BadInput);
    EXPECT_THROW(declare(u.with_axes({0, 2, 1})), BadInput);
    EXPECT_NO_THROW(declare(with_y({15, 25})));    // staggered, and of a later day
    EXPECT_NO_THROW(declare(with_y({-10, -20})));  // as heights and depths are
  }
}

TEST_F(FieldTest, AnOutputRefusesThePackingOfAnInputForItsUnpackedValues) {
  const auto open_with = [&](const char* attribute, double value) {
    const std::string path = write();
    int file = 0;
    nc_open(path.c_str(), NC_WRITE, &file);
    nc_redef(file);
    nc_put_att_double(file, 2, attribute, NC_DOUBLE, 1, &value);
    nc_close(file);
    return open({path}, "u");
  };
  FieldOutput output(testing::TempDir() + "unwritten.nc", Decomposition({.cells = {4}}), {"x"});
  const Attributes scaled = open_with("scale_factor", 0.01).info().attributes;
  open_with("add_offset", 20);
  EXPECT_NO_THROW(output.variable<float>("own", {{"scale_factor", number_attribute({0.0371})}}));
  EXPECT_THROW(output.variable<float>("a", scaled), BadInput);
  EXPECT_THROW(output.variable<double>("b", {{"add_offset", text_attribute("20")}}), BadInput);
  EXPECT_NO_THROW(output.variable<std::int16_t>("c", scaled));
  EXPECT_NO_THROW(output.variable<float>(
      "d", {{"scale_factor", number_attribute({1.0F})}, {"add_offset", number_attribute({0.0F})}}));
}

}  // namespace
}  // namespace bw
