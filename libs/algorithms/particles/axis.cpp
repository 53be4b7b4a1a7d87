#include "axis.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <blockwork/io/description.hpp>

namespace bw::particles {

Axis::Axis(const std::vector<double>& coordinates, const std::string& name, bool periodic,
           std::optional<double> period) {
  if (coordinates.size() < 2)
    throw BadInput(fmt::format("the flow needs at least two cells along {}", name));
  AxisLayout layout = layout_of(coordinates, period);
  if (!layout.is_ordered) {
    throw BadInput(fmt::format("the flow's {} coordinates must rise or fall strictly", name));
  }
  if (layout.first != 0 && !periodic) {
    throw BadInput(
        fmt::format("the flow crosses the seam of {}, so make that axis periodic", name));
  }
  if (layout.positions != coordinates) period_ = period.value_or(0);
  edges_ = std::move(layout.positions);
  holes_ = std::move(layout.holes);
  direction_ = edges_[1] < edges_[0] ? -1 : 1;
  for (double& edge : edges_) edge *= direction_;
  const double span = edges_.back() - edges_.front();
  const double mean_step = span / static_cast<double>(edges_.size() - 1);
  cells_per_unit_ = 1 / mean_step;
  if (!periodic) return;
  double covered = span;
  for (const std::int64_t hole : holes_) covered -= edges_[hole] - edges_[hole - 1];
  const double spacing = covered / static_cast<double>(edges_.size() - 1 - holes_.size());
  period_ = period.value_or(span - covered +
                            spacing * static_cast<double>(edges_.size() - holes_.size()));
  is_closed_ = true;
  if (layout.repeated > 0) return;  // the first of those stands for the first cell
  const double seam = edges_.front() + period_ - edges_.back();
  if (!layout.is_closed && (seam < spacing / 2 || seam > 2 * spacing)) {
    throw BadInput(
        fmt::format("{} is periodic, but its cells from {} to {} do not make one turn of {}", name,
                    edges_.front() * direction_, edges_.back() * direction_, period_));
  }
  edges_.push_back(edges_.front() + period_);
}

Axis Axis::of_times(const std::vector<double>& times) {
  Axis axis(times, "time", false);
  axis.holes_.clear();
  return axis;
}

}  // namespace bw::particles
