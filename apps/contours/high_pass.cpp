// The weights are the same to the east and to the west, and all along a row. So for each distance
// in columns the rows within reach are first summed, which is a product of matrices, and that sum
// is then added to the result twice, shifted each way.

#include "contours/high_pass.hpp"

#include <algorithm>
#include <blockwork/grids/curvilinear.hpp>
#include <blockwork/kernel.hpp>

namespace contours {
namespace {

constexpr int tile_distances = 4;
constexpr int tile_columns = HighPass::Tile::columns;
constexpr int table_steps = 1 << 14;
// Weights of both signs can cancel around a lake. A height beyond this has no meaning.
constexpr double max_height_m = 1e6;

double haversine(double degrees) {
  const double sine = bw::sin_degrees(degrees / 2);
  return sine * sine;
}

// `out` gets a row of `stride` sums for each distance.
BW_KERNEL void sum_rows(const HighPass::Tile* strip, std::int64_t strip_rows, std::int64_t stride,
                        std::span<const double> weights, double* __restrict out) {
  const std::int64_t rows = std::ssize(weights) / tile_distances;
  for (std::int64_t first = 0; first < stride; first += tile_columns, strip += strip_rows) {
    std::array<std::array<double, tile_columns>, tile_distances> sums;
    for (int d = 0; d < tile_distances; ++d) {
#pragma GCC unroll 1
      for (int i = 0; i < tile_columns; ++i) sums[d][i] = weights[d] * strip->cells[i];
    }
    for (std::int64_t row = 1; row < rows; ++row) {
#pragma GCC unroll 4
      for (int d = 0; d < tile_distances; ++d) {
#pragma GCC unroll 1
        for (int i = 0; i < tile_columns; ++i)
          sums[d][i] += weights[row * tile_distances + d] * strip[row].cells[i];
      }
    }
    for (int d = 0; d < tile_distances; ++d) std::ranges::copy(sums[d], out + d * stride + first);
  }
}

BW_KERNEL void add(const double* terms, int count, double* __restrict sums) {
  for (int i = 0; i < count; ++i) sums[i] += terms[i];
}

}  // namespace

HighPass::HighPass(const Lattice& lattice, const Settings& settings)
    : lattice_(lattice),
      stride_((lattice.columns + tile_columns - 1) / tile_columns * tile_columns),
      heights_(static_cast<std::size_t>(lattice.rows) * stride_ / tile_columns),
      sums_by_distance_(static_cast<std::size_t>(tile_distances) * stride_),
      sea_(heights_.size()),
      weight_sums_(heights_.size() * tile_columns) {
  using std::numbers::pi;
  const double wavelength_m = 1000 * settings.wavelength_km;
  const double reach_degrees = settings.filter_order * wavelength_m / metres_per_degree;
  reach_rows_ =
      static_cast<int>(std::min<double>(reach_degrees / lattice.row_degrees, lattice.rows));
  max_haversine_ = haversine(reach_degrees);
  // The C library's last bits may depend on the processor. Rounding to a float drops them.
  weight_table_.push_back(static_cast<float>(pi));
  for (int step = 1; step < table_steps; ++step) {
    const double angle = 2 * std::asin(std::sqrt(max_haversine_ * step / table_steps));
    const double x = angle * earth_radius_m / wavelength_m;
    const double window = pi * x / settings.filter_order;
    weight_table_.push_back(static_cast<float>(std::sin(window) / window * j1(2 * pi * x) / x));
  }
  weight_table_.resize(table_steps + 2);
  const int farthest = lattice.is_periodic ? lattice.columns / 2 : lattice.columns - 1;
  for (int d = 0; d <= farthest; ++d)
    column_haversines_.push_back(haversine(d * lattice.column_degrees));
}

double HighPass::weight_at(double haversine) const {
  const double place = std::clamp(haversine / max_haversine_, 0.0, 1.0) * table_steps;
  const auto step = static_cast<int>(place);
  const double below = weight_table_[step];
  return below + (place - step) * (weight_table_[step + 1] - below);
}

std::vector<HighPass::Weights> HighPass::weights_for(int row) const {
  const int south = std::max(row - reach_rows_, 0);
  const int north = std::min(row + reach_rows_ + 1, lattice_.rows);
  std::vector<std::pair<double, double>> terms;  // of the haversine formula, for each of those rows
  for (int other = south; other < north; ++other) {
    terms.emplace_back(
        haversine((other - row) * lattice_.row_degrees),
        cos_latitude(lattice_.latitude(row)) * cos_latitude(lattice_.latitude(other)));
  }
  std::vector<Weights> all;
  const auto distances = static_cast<int>(column_haversines_.size());
  for (int first = 0; first < distances; first += tile_distances) {
    const int count = std::min(tile_distances, distances - first);
    const auto apart = [&](int other, int d) {
      return terms[other - south].first + terms[other - south].second * column_haversines_[d];
    };
    const auto is_far = [&](int other) {
      return std::min(apart(other, first), apart(other, first + count - 1)) >= max_haversine_;
    };
    int begin = south;
    int end = north;
    while (begin < end && is_far(begin)) ++begin;
    while (begin < end && is_far(end - 1)) --end;
    if (begin == end) continue;
    std::vector<double> values(static_cast<std::size_t>(end - begin) * tile_distances);
    for (int d = first; d < first + count; ++d) {
      // At these distances, east and west are one column, which is to count once.
      const double share = d == 0 || (lattice_.is_periodic && 2 * d == lattice_.columns) ? 0.5 : 1;
      for (int other = begin; other < end; ++other)
        values[(other - begin) * tile_distances + d - first] = share * weight_at(apart(other, d));
    }
    all.push_back({first, begin, std::move(values)});
  }
  return all;
}

void HighPass::convolve(const std::vector<Weights>& all, const std::vector<Tile>& tiles,
                        double* out) {
  const int columns = lattice_.columns;
  std::fill_n(out, columns, 0.0);
  for (const auto& [first, first_row, values] : all) {
    sum_rows(&tiles[first_row], lattice_.rows, stride_, values, sums_by_distance_.data());
    for (int d = first; d < std::min(first + tile_distances, columns); ++d) {
      const double* const sums = &sums_by_distance_[std::int64_t{d - first} * stride_];
      add(sums + d, columns - d, out);
      if (lattice_.is_periodic) add(sums, d, out + columns - d);
      add(sums, columns - d, out + d);
      if (lattice_.is_periodic) add(sums + columns - d, d, out);
    }
  }
}

void HighPass::apply(Plane& height) {
  std::vector<bool> has_sea(lattice_.rows);
  std::vector<bool> is_stale(lattice_.rows);
  for (int row = 0; row < lattice_.rows; ++row) {
    bool has_changed = false;
    bool any_sea = false;
    for (int i = 0; i < lattice_.columns; ++i) {
      const double value = height.row(row)[i];
      const bool is_sea = !std::isnan(value);
      const std::int64_t tile = std::int64_t{i / tile_columns} * lattice_.rows + row;
      heights_[tile].cells[i % tile_columns] = is_sea ? value : 0;
      double& sea = sea_[tile].cells[i % tile_columns];
      has_changed |= is_sea != (sea != 0);
      sea = is_sea ? 1 : 0;
      any_sea |= is_sea;
    }
    has_sea[row] = any_sea;
    if (!has_changed) continue;
    std::fill(is_stale.begin() + std::max(row - reach_rows_, 0),
              is_stale.begin() + std::min(row + reach_rows_ + 1, lattice_.rows), true);
  }
  std::vector<double> sums(lattice_.columns);
  for (int row = 0; row < lattice_.rows; ++row) {
    if (!has_sea[row]) continue;
    const std::vector<Weights> weights = weights_for(row);
    double* const weight_sums = &weight_sums_[std::int64_t{row} * stride_];
    if (is_stale[row]) convolve(weights, sea_, weight_sums);
    convolve(weights, heights_, sums.data());
    double* const cells = height.row(row);
    for (int i = 0; i < lattice_.columns; ++i) {
      const double rest = cells[i] - sums[i] / weight_sums[i];
      cells[i] = std::abs(rest) < max_height_m ? rest : NAN;
    }
  }
}

}  // namespace contours
