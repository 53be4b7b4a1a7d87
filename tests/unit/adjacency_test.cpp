#include <gmock/gmock.h>
#include <netcdf.h>
#include <unistd.h>

#include <blockwork/algorithms/halo.hpp>
#include <blockwork/algorithms/label.hpp>
#include <blockwork/algorithms/persistence.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/grid_like.hpp>
#include <filesystem>

namespace bw {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

struct Tile {
  Labelling labelling;
  MergeTree tree;
};

class AdjacencyTest : public testing::Test {
 protected:
  AdjacencyTest() { std::filesystem::create_directories(folder_); }
  ~AdjacencyTest() override { std::filesystem::remove_all(folder_); }

  // Two rows of cells at these longitudes.
  Variable field(const std::vector<double>& longitudes, const char* rows = "lat") {
    const std::string path = folder_ / (std::to_string(++files_) + ".nc");
    int file = 0;
    std::array<int, 2> axes{};
    std::array<int, 2> variables{};
    nc_create(path.c_str(), NC_CLOBBER, &file);
    nc_def_dim(file, rows, 2, &axes[0]);
    nc_def_dim(file, "lon", longitudes.size(), &axes[1]);
    nc_def_var(file, "lon", NC_DOUBLE, 1, &axes[1], &variables[0]);
    nc_def_var(file, "sst", NC_FLOAT, 2, axes.data(), &variables[1]);
    nc_enddef(file);
    nc_put_var_double(file, variables[0], longitudes.data());
    nc_close(file);
    return open({path}, "sst");
  }

  static Grid grid_of(const Variable& variable, bool is_periodic = false) {
    return {.cells = variable.shape(), .blocks = {1, 2}, .periodic = {false, is_periodic}};
  }

  static std::vector<std::int64_t> breaks_of_label(const Variable& variable, bool is_periodic) {
    const Field cells(variable);
    return detail::with_breaks_of(&cells, Decomposition(grid_of(variable, is_periodic)), {})
        .breaks[1];
  }

  const std::vector<double> with_hole_{10, 11, 12, 13, 40, 41, 42, 43};
  const std::vector<double> sorted_box_{0, 1, 2, 3, 356, 357, 358, 359};

 private:
  const std::filesystem::path folder_ = testing::TempDir() + "holes-" + std::to_string(getpid());
  int files_ = 0;
};

TEST_F(AdjacencyTest, ALabellingEndsAtTheHolesOfAViewsOwnCells) {
  const Variable sst = field(with_hole_);
  EXPECT_THAT(breaks_of_label(sst, false), ElementsAre(4));
  EXPECT_THAT(breaks_of_label(sst.slice({{0, 1}, {2, 8}}), false), ElementsAre(3));
  EXPECT_THAT(breaks_of_label(sst.slice({{0, 4}, {2, 8}}), false), IsEmpty());
  EXPECT_THAT(layout_along(sst.with_axes({1, 0}), 0)->holes, ElementsAre(4));
  EXPECT_FALSE(layout_along(sst, 0));
}

TEST_F(AdjacencyTest, ASortedBoxIsPeriodicOrHasItsHalvesJoined) {
  const Variable sst = field(sorted_box_);
  Job<Tile> job(RunOptions{}, grid_of(sst));
  const auto says_so = ThrowsMessage<BadInput>(HasSubstr("make lon periodic"));
  EXPECT_THAT([&] { label(job, &Tile::labelling, sst, {}); }, says_so);
  EXPECT_THAT([&] { persistence(job, sst, &Tile::tree); }, says_so);
  EXPECT_THAT(breaks_of_label(sst, true), ElementsAre(4));
  const Variable joined =
      Variable::join({sst.slice({{0, 4}, {2, 8}}), sst.slice({{0, 0}, {2, 4}})}, 1);
  EXPECT_THAT(breaks_of_label(joined, false), IsEmpty());
  EXPECT_NO_THROW(check_halo_fits(joined, grid_of(joined), {1, 1}));
}

TEST_F(AdjacencyTest, NeitherAHaloNorGhostsReachAcrossAHole) {
  const Variable sst = field(with_hole_);
  Job<Tile> job(RunOptions{}, grid_of(sst));
  FieldOutput output(testing::TempDir() + "unwritten.nc", job.decomposition(), sst.dimensions());
  output.variable<float>("result");
  const auto smooth = [&](const Coords& depth) {
    map_overlap(
        job, {sst}, {depth}, [](const std::vector<Array<float>>& all) { return all[0]; }, output);
  };
  const auto says_so = ThrowsMessage<BadInput>(HasSubstr("lon has a hole before its cell 4"));
  EXPECT_THAT([&] { smooth(Coords({0, 1})); }, says_so);
  EXPECT_THAT([&] { grid_like(sst, RunOptions{}.resources(), {.ghost = {{"lon", 1}}}); }, says_so);
  EXPECT_NO_THROW(smooth(Coords({1, 0})));
}

TEST_F(AdjacencyTest, RepeatedColumnsAndTilesAreRefused) {
  const Variable beyond = field({0, 60, 120, 180, 240, 300, 360});
  EXPECT_THAT([&] { breaks_of_label(beyond, true); },
              ThrowsMessage<BadInput>(HasSubstr("take its first 6 cells")));
  EXPECT_THAT(breaks_of_label(beyond.slice({{0, 0}, {2, 6}}), true), IsEmpty());
  EXPECT_THAT(
      [&] {
        breaks_of_label(field({1, 2, 3}, "face"), false);
      },
      ThrowsMessage<BadInput>(HasSubstr("face counts tiles")));
}

}  // namespace
}  // namespace bw
