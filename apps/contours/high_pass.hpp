#pragma once

// Step 2 of docs/spec/contours.md. journal/contours.md says why it uses no Fourier transform.

#include "contours/lattice.hpp"
#include "contours/settings.hpp"

namespace contours {

class HighPass {
 public:
  HighPass(const Lattice& lattice, const Settings& settings);

  // Subtracts from each cell of the sea the weighted mean of the sea around it.
  void apply(Plane& height);

  // A few adjacent cells of a row. The grid is held as strips of these, each from south to north.
  struct alignas(64) Tile {
    static constexpr int columns = 16;
    std::array<double, columns> cells{};
  };

 private:
  // Those of a few adjacent distances in columns, for each of the rows that are within reach there.
  struct Weights {
    int first_distance = 0;
    int first_row = 0;
    std::vector<double> values{};
  };

  double weight_at(double haversine) const;
  std::vector<Weights> weights_for(int row) const;
  void convolve(const std::vector<Weights>& all, const std::vector<Tile>& tiles, double* out);

  Lattice lattice_;
  int stride_;  // of a row that is padded with zeros to whole tiles
  int reach_rows_;
  double max_haversine_;
  std::vector<float> weight_table_;        // at even steps of the haversine
  std::vector<double> column_haversines_;  // of each distance in columns
  std::vector<Tile> heights_;              // with 0 on land
  std::vector<double> sums_by_distance_;
  // The last snapshot's sea as 1 and 0, and its sums of weights, which hold until the coast moves.
  std::vector<Tile> sea_;
  std::vector<double> weight_sums_;
};

}  // namespace contours
