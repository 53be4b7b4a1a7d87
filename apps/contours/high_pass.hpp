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

 private:
  // Those of a few adjacent distances in columns, for each of the rows that are within reach there.
  struct Weights {
    int first_distance = 0;
    int first_row = 0;
    std::vector<double> values{};
  };

  double weight_at(double haversine) const;
  std::vector<Weights> weights_for(int row) const;
  void convolve(const std::vector<Weights>& all, const std::vector<double>& cells, double* out);

  Lattice lattice_;
  int stride_;  // of the rows below, which are padded with zeros to whole tiles
  int reach_rows_;
  double max_haversine_;
  std::vector<float> weight_table_;        // at even steps of the haversine
  std::vector<double> column_haversines_;  // of each distance in columns
  std::vector<double> heights_;            // with 0 on land
  std::vector<double> sums_by_distance_;
  // The last snapshot's sea as 1 and 0, and its sums of weights, which hold until the coast moves.
  std::vector<double> sea_;
  std::vector<double> weight_sums_;
};

}  // namespace contours
