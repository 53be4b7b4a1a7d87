#include "census/analysis/cores.hpp"

#include <numeric>

#include "census/analysis/core_runs.hpp"
#include "census/kernel.hpp"

namespace census {

namespace {

using AreaMoments = bw::CurvilinearGrid::AreaMoments;

// The indices of runs, grouped by their lengths. Group 0 has those that are too long for the
// others.
struct ByLength {
  static constexpr std::uint32_t groups = 17;

  explicit ByLength(const CoreRuns& runs) : indices(runs.count) {
    const auto group_of = [&](std::size_t i) { return runs.cells[i] < groups ? runs.cells[i] : 0; };
    for (std::size_t i = 0; i < runs.count; ++i) ++starts[group_of(i)];
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    for (std::uint32_t i = runs.count; i-- > 0;) indices[--starts[group_of(i)]] = i;
  }

  std::array<std::uint32_t, groups + 1> starts{};
  std::vector<std::uint32_t> indices;
};

// The moments of a whole grid are too many for the cache.
[[gnu::always_inline]] inline void prefetch(const AreaMoments* cells, std::size_t count) {
  constexpr std::size_t in_line = cache_line_bytes / sizeof *cells;
  for (std::size_t cell = 0; cell + 1 < count; cell += in_line) __builtin_prefetch(cells + cell);
  __builtin_prefetch(cells + count - 1);
}

// Stores the sums of the runs from the index `first` on. It takes one length after another, each
// with its own unrolled loop, so that no branch waits for the end of a run.
template <std::uint32_t Group = 0>
[[gnu::always_inline]] inline void sum_runs(const CoreRuns& runs, const ByLength& sorted,
                                            const bw::CurvilinearGrid::Metrics& metrics,
                                            std::size_t first, Cores& cores) {
  const auto moments_of = [&](std::size_t run) {
    return metrics.at(runs.row[run], runs.column[run]).moments;
  };
  for (std::uint32_t i = sorted.starts[Group]; i < sorted.starts[Group + 1]; ++i) {
    const std::uint32_t later = sorted.indices[std::min<std::size_t>(i + 8, runs.count - 1)];
    prefetch(moments_of(later), Group > 0 ? Group : runs.cells[later]);
    const std::uint32_t run = sorted.indices[i];
    const float* const w = runs.w + runs.candidate[run];
    const float* const vorticity = runs.vorticity + runs.candidate[run];
    const AreaMoments* const cells = moments_of(run);
    float min_w = 0;
    double spin = 0;
    std::array<double, 4> moments{};
    for (std::size_t cell = 0; cell < (Group > 0 ? Group : runs.cells[run]); ++cell) {
      min_w = std::min(w[cell], min_w);
      spin += static_cast<double>(cells[cell][0]) * vorticity[cell];
      for (int k = 0; k < 4; ++k) moments[k] += cells[cell][k];
    }
    cores.min_w[first + run] = min_w;
    cores.vorticity[first + run] = spin;
    for (int k = 0; k < 4; ++k) cores.moments[first + run][k] = static_cast<float>(moments[k]);
  }
  if constexpr (Group + 1 < ByLength::groups) {
    sum_runs<Group + 1>(runs, sorted, metrics, first, cores);
  }
}

BW_KERNEL void sum_curvilinear(const CoreRuns runs, const bw::CurvilinearGrid::Metrics& metrics,
                               std::size_t first, Cores& cores) {
  cores.moments.resize(first + runs.count);
  sum_runs(runs, ByLength(runs), metrics, first, cores);
}

BW_KERNEL void place_runs(const CoreRuns runs, std::uint32_t level_begin, std::uint32_t row_stride,
                          bw::LabelRun* __restrict out) {
  for (std::size_t i = 0; i < runs.count; ++i) {
    const std::uint32_t begin = level_begin + runs.row[i] * row_stride + runs.column[i];
    out[i] = {begin, begin + runs.cells[i], runs.is_positive[i]};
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

bw::RunLayout layout_of_cores(bw::Box bounds) {
  bounds.upper[time_axis] = bounds.lower[time_axis] + 1;
  return bw::RunLayout(bounds);
}

void add_cores(Cores& cores, const Slice& slice, float threshold, const bw::Box& bounds,
               const Geometry& geometry) {
  const bw::Coords shape = bounds.shape();
  std::optional<bw::CurvilinearGrid::Metrics> metrics;
  if (geometry.axes.curvilinear) metrics = geometry.axes.curvilinear->metrics(bounds);
  const bw::RunLayout layout = layout_of_cores(bounds);
  const std::uint32_t level_begin = cores.levels * layout.stride(depth_axis);
  const std::uint32_t row_stride = layout.stride(y_axis);
  CoreFinder finder(shape[x_axis], threshold);
  const Slice::Band no_band;
  for (const Slice::Band& band : slice.bands) {
    const CoreRuns runs = finder.find(band, &band == &slice.bands.back() ? no_band : (&band)[1]);
    const std::size_t first = cores.runs.size();
    cores.runs.resize(first + runs.count);
    cores.min_w.resize(first + runs.count);
    cores.vorticity.resize(first + runs.count);
    place_runs(runs, level_begin, row_stride, cores.runs.data() + first);
    if (metrics) {
      sum_curvilinear(runs, *metrics, first, cores);
    } else {
      sum_rectilinear(runs, &geometry.width_x[bounds.lower[x_axis]], cores.min_w.data() + first,
                      cores.vorticity.data() + first);
    }
  }
  ++cores.levels;
  reserve_for(shape[depth_axis], cores);
}

}  // namespace census
