#include "census/analysis/cores.hpp"

#include "census/analysis/row_cores.hpp"
#include "census/kernel.hpp"

namespace census {

namespace {

// Each of these two is given the cells of a run in turn, and then stores their sums.
struct RectilinearSums {
  const double* widths;
  double vorticity = 0;

  void add(std::uint32_t column, float value) { vorticity += widths[column] * value; }
  void store(Cores& cores, std::size_t run, std::uint32_t /*column*/) const {
    cores.vorticity[run] = vorticity;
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
  void store(Cores& cores, std::size_t run, std::uint32_t column) const {
    // The eddy continues in the next rows, which lie too far away in memory for the processor to
    // prefetch by itself.
    prefetch(reinterpret_cast<const std::byte*>(later_row + column), 192);
    cores.vorticity[run] = vorticity;
    for (int k = 0; k < 4; ++k) cores.moments[run][k] = static_cast<float>(moments[k]);
  }
};

template <class Sums>
void add_runs(RowCores& row, std::uint32_t row_begin, const Sums& zero, Cores& cores) {
  const std::size_t count = row.next_row();
  const std::size_t before = cores.runs.size();
  cores.runs.resize(before + count);
  cores.min_w.resize(before + count);
  cores.vorticity.resize(before + count);
  if (std::is_same_v<Sums, CurvilinearSums>) cores.moments.resize(before + count);
  for (std::size_t index = 0; index < count; ++index) {
    const RowCores::Run run = row.run(index);
    float min_w = 0;
    Sums sums = zero;
    for (std::size_t i = 0; i < run.w.size(); ++i) {
      min_w = std::min(min_w, run.w[i]);
      sums.add(run.first_column + i, run.vorticity[i]);
    }
    const std::uint32_t begin = row_begin + run.first_column;
    cores.runs[before + index] = {begin, begin + static_cast<std::uint32_t>(run.w.size()),
                                  run.is_positive};
    cores.min_w[before + index] = min_w;
    sums.store(cores, before + index, run.first_column);
  }
}

// Growing by doubling would copy the runs several times, and leave a third of the memory unused.
// Levels are much alike, so the first tell how much room the rest need.
void reserve_for(std::int64_t levels, Cores& cores) {
  const std::size_t each = cores.runs.size() / cores.levels;
  if (cores.levels == levels || cores.runs.size() + each <= cores.runs.capacity()) return;
  const std::size_t expected = cores.runs.size() + each * (levels - cores.levels);
  const std::size_t count = std::min(expected + expected / 16, 32 * cores.runs.size());
  cores.runs.reserve(count);
  cores.min_w.reserve(count);
  cores.vorticity.reserve(count);
  if (!cores.moments.empty()) cores.moments.reserve(count);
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
  reserve_for(shape[depth_axis], cores);
}

}  // namespace census
