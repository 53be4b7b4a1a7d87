#include "axis.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>

namespace bw::particles {

Axis::Axis(std::vector<double> coordinates, const std::string& name, bool periodic,
           std::optional<double> period)
    : edges_(std::move(coordinates)) {
  if (edges_.size() < 2)
    throw BadInput(fmt::format("the flow needs at least two cells along {}", name));
  direction_ = edges_[1] < edges_[0] ? -1 : 1;
  for (double& edge : edges_) edge *= direction_;
  if (!std::ranges::all_of(edges_, [](double edge) { return std::isfinite(edge); }) ||
      std::ranges::adjacent_find(edges_, std::greater_equal()) != edges_.end()) {
    throw BadInput(fmt::format("the flow's {} coordinates must rise or fall strictly", name));
  }
  const double spacing = (edges_.back() - edges_.front()) / static_cast<double>(edges_.size() - 1);
  cells_per_unit_ = 1 / spacing;
  if (!periodic) return;
  period_ = period.value_or(spacing * static_cast<double>(edges_.size()));
  const double seam = edges_.front() + period_ - edges_.back();
  if (seam < spacing / 2 || seam > 2 * spacing) {
    throw BadInput(
        fmt::format("{} is periodic, but its cells from {} to {} do not make one turn of {}", name,
                    edges_.front() * direction_, edges_.back() * direction_, period_));
  }
  edges_.push_back(edges_.front() + period_);
}

}  // namespace bw::particles
