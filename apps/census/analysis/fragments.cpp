#include "census/analysis/fragments.hpp"

#include <bit>

#include "census/kernel.hpp"

namespace census {

namespace {

// The key is twice the column, plus 1 if the vorticity is positive. So along a run, each key is 2
// more than the one before.
struct Core {
  std::uint32_t key;
  Candidate cell;
};
constexpr std::uint32_t no_key = UINT32_MAX - 2;

// Lists the cores of one row, and then `no_key`. Returns the next row's candidates. Which of them
// are cores cannot be foreseen, so this does not branch on it.
const Candidate* pick_cores(std::span<const std::uint64_t> mask, const Candidate* next,
                            float threshold, Core* out) {
  for (std::size_t word = 0; word < mask.size(); ++word) {
    for (std::uint64_t bits = mask[word]; bits != 0; bits &= bits - 1) {
      const Candidate cell = *next++;
      const auto column = static_cast<std::uint32_t>(word * 64 + std::countr_zero(bits));
      *out = {2 * column + static_cast<std::uint32_t>(cell.vorticity > 0), cell};
      out += static_cast<int>(cell.w < threshold);
    }
  }
  out->key = no_key;
  return next;
}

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

void add_runs(const Core* core, std::uint32_t row_begin, const auto& zero, Cores& cores) {
  while (core->key != no_key) {
    const std::uint32_t first_key = core->key;
    std::uint32_t key = first_key;
    float min_w = 0;
    auto sums = zero;
    for (; core->key == key; ++core, key += 2) {
      min_w = std::min(min_w, core->cell.w);
      sums.add(key / 2, core->cell.vorticity);
    }
    cores.runs.push_back({row_begin + first_key / 2, row_begin + key / 2, first_key % 2});
    cores.min_w.push_back(min_w);
    sums.finish(cores, first_key / 2);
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
  const std::size_t words = divide_up(shape[x_axis], 64);
  std::vector<Core> row_cores(shape[x_axis] + 1);
  const Candidate* next = slice.candidates.data();
  for (std::int64_t row = 0; row < shape[y_axis]; ++row) {
    next = pick_cores({&slice.mask[row * words], words}, next, threshold, row_cores.data());
    const std::uint32_t begin =
        cores.levels * layout.stride(depth_axis) + row * layout.stride(y_axis);
    if (metrics) {
      const CurvilinearSums zero{metrics->at(row, 0).moments, metrics->at(row + 2, 0).moments};
      add_runs(row_cores.data(), begin, zero, cores);
    } else {
      add_runs(row_cores.data(), begin, RectilinearSums{&geometry.width_x[bounds.lower[x_axis]]},
               cores);
    }
  }
  ++cores.levels;
}

}  // namespace census
