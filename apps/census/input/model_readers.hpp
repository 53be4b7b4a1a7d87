#pragma once

// The steps of grids.md that come before those of census.md. Each reader yields east and north
// velocities as plain floats, with at least one of them not finite on land. It may read one row or
// column beyond its box, and so needs no ghosts of its own.

#include "census/input/source.hpp"

namespace census {

// What turns a height into velocities. Its `ax` has `lanes` more values.
struct HeightGeometry : Geometry {
  explicit HeightGeometry(const Axes& grid);

  // Gravity over the Coriolis parameter: of each row, or on a curvilinear grid, of each cell.
  std::vector<float> factors;
  bw::CurvilinearGrid::Table factors_of;
};

// What a reader is for.
struct ReaderBox {
  bw::Box own;    // the cells in which it looks for lost land
  bw::Box reach;  // those and their margin, within the grid
  std::int64_t snapshot = 0;
};

// From u and v, on faces or on cells. The model outlives the reader.
std::unique_ptr<Reader> make_velocity_reader(const ModelGrid& model, const ReaderBox& box);

// From the height of the sea. `geometry` is that of the model's axes.
std::unique_ptr<Reader> make_geostrophic_reader(const ModelGrid& model,
                                                const HeightGeometry& geometry,
                                                const ReaderBox& box);

}  // namespace census
