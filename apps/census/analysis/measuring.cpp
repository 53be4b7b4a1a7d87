#include "census/analysis/measuring.hpp"

namespace census {
namespace {

template <class T>
MeasuredSums sum_run(std::span<const T> values, const auto& area_of) {
  MeasuredSums sums;
  for (std::size_t cell = 0; cell < values.size(); ++cell) {
    const double value = values[cell];
    const double area = area_of(cell);
    if (!std::isnan(value)) sums.add({area, area * value, value, value});
  }
  return sums;
}

}  // namespace

void measure_cores(Cores& cores, std::span<const bw::Values> fields, const bw::Box& bounds,
                   const Geometry& geometry) {
  if (fields.empty()) return;
  std::optional<bw::CurvilinearGrid::Metrics> metrics;
  if (geometry.axes.curvilinear) metrics = geometry.axes.curvilinear->metrics(bounds);
  const std::size_t first = cores.measured.size() / fields.size();
  cores.measured.reserve(cores.runs.capacity() * fields.size());
  cores.measured.resize(cores.runs.size() * fields.size());
  const std::span runs = std::span(cores.runs).subspan(first);
  const bw::RunLayout layout = layout_of_cores(bounds);
  const std::int64_t columns = bounds.shape()[x_axis];
  const auto sums_of = [&](auto all, const bw::LabelRun& run, const bw::Coords& cell) {
    const std::int64_t row = cell[y_axis] - bounds.lower[y_axis];
    const std::int64_t column = cell[x_axis] - bounds.lower[x_axis];
    const auto values = all.subspan(row * columns + column, run.cells());
    if (metrics) {
      const auto* const moments = metrics->at(row, column).moments;
      return sum_run(values, [&](std::size_t at) { return moments[at][0]; });
    }
    const double* const widths = &geometry.width_x[cell[x_axis]];
    const double height = geometry.width_y[cell[y_axis]];
    return sum_run(values, [&](std::size_t at) { return height * widths[at]; });
  };
  for (std::size_t field = 0; field < fields.size(); ++field) {
    fields[field].visit([&](auto all) {
      layout.for_each_run(runs, [&](std::size_t index, const bw::Coords& cell) {
        cores.measured[(first + index) * fields.size() + field] = sums_of(all, runs[index], cell);
      });
    });
  }
}

}  // namespace census
