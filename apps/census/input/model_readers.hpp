#pragma once

// The steps of grids.md that come before those of census.md. Each reader yields east and north
// velocities as plain floats, with at least one of them not finite on land. It may read one row or
// column beyond its box, and so needs no ghosts of its own.

#include "census/input/source.hpp"

namespace census {

// What turns a height into velocities on a rectilinear grid. Its `ax` has `lanes` more values.
struct HeightGeometry : Geometry {
  explicit HeightGeometry(const Axes& grid);

  std::vector<float> factors;  // of each row: gravity over the Coriolis parameter
};

// From u and v, on faces or on cells. The model outlives the reader.
std::unique_ptr<Reader> make_velocity_reader(const ModelGrid& model, const bw::Box& box,
                                             std::int64_t snapshot);

// From the height of the sea. `geometry` is that of the model's axes.
std::unique_ptr<Reader> make_geostrophic_reader(const ModelGrid& model,
                                                const HeightGeometry& geometry, const bw::Box& box,
                                                std::int64_t snapshot);

}  // namespace census
