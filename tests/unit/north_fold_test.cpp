// The library's C++ calls on a Variable whose file has the maps of a tripolar grid.

#include <gmock/gmock.h>
#include <netcdf.h>
#include <unistd.h>

#include <blockwork/algorithms/halo.hpp>
#include <blockwork/algorithms/label.hpp>
#include <blockwork/algorithms/persistence.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/grid_like.hpp>
#include <complex>
#include <filesystem>
#include <numbers>

namespace bw {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int rows = 9;
constexpr int columns = 48;

// On a plane about the pole. The same formula holds beyond the fold, which follows the last row.
std::complex<double> place_of(double row, double column) {
  return 0.2 *
         std::cosh(2 * std::numbers::pi / columns * std::complex(rows - 0.5 - row, column + 0.5));
}
double scalar_at(double row, double column) {
  return place_of(row, column).real() + 2 * place_of(row, column).imag();
}
double component_at(double row, double column) {
  return scalar_at(row, column + 0.5) - scalar_at(row, column - 0.5);
}

class NorthFoldTest : public testing::Test {
 protected:
  NorthFoldTest() {
    constexpr double degrees = 180 / std::numbers::pi;
    nc_create(path_.c_str(), NC_CLOBBER, &file_);
    nc_def_dim(file_, "y", rows, &axes_[0]);
    nc_def_dim(file_, "x", columns, &axes_[1]);
    put("lon", "degrees_east", [&](int j, int i) { return degrees * std::arg(place_of(j, i)); });
    put("lat", "degrees_north",
        [&](int j, int i) { return 90 - 2 * degrees * std::atan(std::abs(place_of(j, i))); });
    put("sst", "K", scalar_at);
    put("u", "m/s", component_at);
    nc_close(file_);
  }
  ~NorthFoldTest() override { std::filesystem::remove(path_); }

  Variable variable(const char* name) const { return open({path_}, name); }

  void expect_halo(const char* name, const Halo& halo, double (*value_at)(double, double)) const {
    const Field field(variable(name));
    Array<double> cells(Box{{rows - 3, -2}, {rows + 2, 20}});
    read_with_halo<double>(field, grid_, cells.box(), 0, cells.values());
    if (const auto fold = detail::fold_in_halo(field, 0, grid_, halo))
      detail::read_across(*fold, field, grid_, cells);
    auto cell = cells.values().begin();
    for (int j = rows - 3; j < rows + 2; ++j) {
      for (int i = -2; i < 20; ++i) EXPECT_NEAR(*cell++, value_at(j, i), 1e-12) << j << ", " << i;
    }
  }

  const Grid grid_{.cells = {rows, columns}, .blocks = {1, 2}, .periodic = {false, true}};

 private:
  void put(const char* name, std::string_view units, const auto& value_at) {
    std::vector<double> values(std::size_t{rows} * columns);
    for (int at = 0; at < rows * columns; ++at) {
      const auto [j, i] = std::div(at, columns);
      values[at] = value_at(j, i);
    }
    int id = 0;
    nc_redef(file_);
    nc_def_var(file_, name, NC_DOUBLE, 2, axes_.data(), &id);
    nc_put_att_text(file_, id, "units", units.size(), units.data());
    nc_enddef(file_);
    nc_put_var_double(file_, id, values.data());
  }

  const std::string path_ = testing::TempDir() + "fold-" + std::to_string(getpid()) + ".nc";
  int file_ = 0;
  std::array<int, 2> axes_{};
};

TEST_F(NorthFoldTest, AHaloGoesOnAcrossIt) {
  expect_halo("sst", {.depth = {2, 2}}, scalar_at);
  expect_halo("u", {.depth = {2, 2}, .fold = {AcrossFold::vector}}, component_at);
  const Field u(variable("u"));
  EXPECT_THAT(
      [&] {
        detail::fold_in_halo(u, 0, grid_, {.depth = {2, 2}});
      },
      ThrowsMessage<BadInput>(HasSubstr("a scalar or a vector")));
  EXPECT_FALSE(detail::fold_in_halo(u, 0, grid_, {.depth = {0, 2}}));
  EXPECT_FALSE(detail::fold_in_halo(u, 0, grid_, {.depth = {2, 2}, .fold = {AcrossFold::edge}}));
}

TEST_F(NorthFoldTest, ALabellingFindsIt) {
  const Field sst(variable("sst"));
  EXPECT_EQ(detail::with_breaks_of(&sst, Decomposition(grid_), {}).fold,
            (Fold{2 * rows - 1, -1, columns}));
  EXPECT_FALSE(detail::with_breaks_of(&sst, Decomposition(grid_), {.fold_is_edge = true}).fold);
}

TEST_F(NorthFoldTest, WhatCannotFollowItIsRefused) {
  const Variable sst = variable("sst");
  const auto declare = [&](bool is_edge) {
    Job<MergeTree> job(RunOptions{}, grid_);
    persistence(job, sst, std::identity(), {.fold_is_edge = is_edge});
  };
  const auto divide = [&](bool is_edge) {
    grid_like(sst, RunOptions{}.resources(),
              {.ghost = {{"y", 1}}, .periodic = {"x"}, .fold_is_edge = is_edge});
  };
  EXPECT_THAT([&] { declare(false); }, ThrowsMessage<BadInput>(HasSubstr("fold_is_edge")));
  EXPECT_THAT([&] { divide(false); }, ThrowsMessage<BadInput>(HasSubstr("fold_is_edge")));
  EXPECT_NO_THROW(declare(true));
  EXPECT_NO_THROW(divide(true));
}

}  // namespace
}  // namespace bw
