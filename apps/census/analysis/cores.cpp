#include "census/analysis/cores.hpp"

#include "census/analysis/row_cores.hpp"
#include "census/kernel.hpp"

namespace census {

namespace {

// Each of these two is given the cells of a run in turn, and then adds their sums to `cores`.
struct RectilinearSums {
  const double* widths;
  double vorticity = 0;

  void add(std::uint32_t column, float value) { vorticity += widths[column] * value; }
  void finish(Cores& cores, std::uint32_t /*column*/) const {
    cores.vorticity.push_back(vorticity);
  }
};

struct CurvilinearSums {
  const bw::CurvilinearGrid::AreaMoments* cells;
  const bw::CurvilinearGrid::AreaMoments* later_row;
  double vorticity = 0;
  std::array<double, 4> moments{};

  void add(std::uint32_t column, float value) {
    vorticity += static_cast<double>(cells[column][0]) * value;
    for (int k = 0; k < 4; ++k) moments[k] += cells[column][k];
  }
  void finish(Cores& cores, std::uint32_t column) const {
    // The eddy goes on in the next rows, which lie too far away for the processor to foresee.
    prefetch(reinterpret_cast<const std::byte*>(later_row + column), 192);
    cores.vorticity.push_back(vorticity);
    std::ranges::transform(moments, cores.moments.emplace_back().begin(),
                           [](double sum) { return static_cast<float>(sum); });
  }
};

void add_runs(RowCores& row, std::uint32_t row_begin, const auto& zero, Cores& cores) {
  const std::size_t count = row.next_row();
  for (std::size_t index = 0; index < count; ++index) {
    const RowCores::Run run = row.run(index);
    float min_w = 0;
    auto sums = zero;
    for (std::size_t i = 0; i < run.w.size(); ++i) {
      min_w = std::min(min_w, run.w[i]);
      sums.add(run.first_column + i, run.vorticity[i]);
    }
    const std::uint32_t begin = row_begin + run.first_column;
    cores.runs.push_back(
        {begin, begin + static_cast<std::uint32_t>(run.w.size()), run.is_positive});
    cores.min_w.push_back(min_w);
    sums.finish(cores, run.first_column);
  }
}

}  // namespace

void add_cores(Cores& cores, const Slice& slice, float threshold, const bw::Box& bounds,
               const Geometry& geometry) {
  const bw::Coords shape = bounds.shape();
  std::optional<bw::CurvilinearGrid::Metrics> metrics;
  if (geometry.axes.curvilinear) metrics = geometry.axes.curvilinear->metrics(bounds);
  bw::Box snapshot = bounds;
  snapshot.upper[time_axis] = snapshot.lower[time_axis] + 1;
  const bw::RunLayout layout(snapshot);
  RowCores row_cores(slice, shape[x_axis], threshold);
  for (std::int64_t row = 0; row < shape[y_axis]; ++row) {
    const std::uint32_t begin =
        cores.levels * layout.stride(depth_axis) + row * layout.stride(y_axis);
    if (metrics) {
      const CurvilinearSums zero{metrics->at(row, 0).moments, metrics->at(row + 2, 0).moments};
      add_runs(row_cores, begin, zero, cores);
    } else {
      add_runs(row_cores, begin, RectilinearSums{&geometry.width_x[bounds.lower[x_axis]]}, cores);
    }
  }
  ++cores.levels;
}

}  // namespace census
