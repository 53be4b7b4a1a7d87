#include "algorithms/statistics/classifier.hpp"

#include <algorithm>
#include <blockwork/kernel.hpp>
#include <cmath>

namespace bw::statistics {
namespace {

// It has no branches, so that it can be vectorized.
template <class T>
BW_KERNEL void refine_by_even_bins(std::span<const T> row, const double* __restrict edges,
                                   std::int32_t count, std::int32_t* __restrict groups) {
  const double first = edges[0];
  const double last = edges[count];
  const double bins_per_unit = count / (last - first);
  for (std::size_t i = 0; i < row.size(); ++i) {
    const auto value = static_cast<double>(row[i]);
    const double raised = value > first ? value : first;
    const double inside = raised < last ? raised : last;
    const double past_nearest_edge = (inside - first) * bins_per_unit + 0.5;
    const std::int32_t guess = std::min(static_cast<std::int32_t>(past_nearest_edge), count - 1);
    const std::int32_t bin = guess - (inside < edges[guess] ? 1 : 0);
    const std::int32_t refined = groups[i] < 0 ? -1 : groups[i] * count + bin;
    groups[i] = inside == value ? refined : -1;
  }
}

}  // namespace

Classifier::Classifier(const Classes& classes) : edges_(classes.edges) {
  const auto is_nan = [](double value) { return std::isnan(value); };
  if (!classes.labels.empty()) {
    for (const double label : classes.labels) labels_.emplace_back(label, count_++);
    if (!edges_.empty() || std::ranges::any_of(classes.labels, is_nan)) {
      throw BadInput("classes have either edges or labels, and no label may be NaN");
    }
    std::ranges::sort(labels_);
    return;
  }
  if (edges_.size() < 2 || std::ranges::any_of(edges_, is_nan) || !std::ranges::is_sorted(edges_)) {
    throw BadInput("the edges of bins must be two or more numbers that do not fall");
  }
  count_ = static_cast<std::int32_t>(edges_.size() - 1);
  const double bins_per_unit = count_ / (edges_.back() - edges_[0]);
  are_nearly_even_ = true;
  for (std::int32_t i = 0; are_nearly_even_ && i <= count_; ++i) {
    are_nearly_even_ = std::abs((edges_[i] - edges_[0]) * bins_per_unit - i) < 0.25;
  }
  if (!are_nearly_even_) make_guesses();
}

void Classifier::make_guesses() {
  constexpr std::int32_t usual_steps = 4096;  // whose guesses stay in the first cache
  const std::int32_t steps = count_ * std::max(usual_steps / count_, 1);
  const double first = edges_[std::isinf(edges_.front()) ? 1 : 0];
  const double last = edges_[count_ - (std::isinf(edges_.back()) ? 1 : 0)];
  const double step = (last - first) / steps;
  // One more step at each end serves the bins that reach to infinity.
  first_step_ = first - step;
  steps_per_unit_ = 1 / step;
  for (std::int32_t i = 0, bin = 0; i < steps + 2; ++i) {
    while (bin + 1 < count_ && edges_[bin + 1] <= first_step_ + (i + 0.5) * step) ++bin;
    guesses_.push_back(bin);
  }
}

template <class T>
void Classifier::refine_by_bins(std::span<const T> row, std::int32_t* groups) const {
  if (are_nearly_even_) return refine_by_even_bins(row, edges_.data(), count_, groups);
  const double* edges = edges_.data();
  const std::int32_t count = count_;
  const auto last_step = static_cast<double>(guesses_.size() - 1);
  for (std::size_t i = 0; i < row.size(); ++i) {
    const auto value = static_cast<double>(row[i]);
    const bool is_inside = value >= edges[0] && value <= edges[count];
    if (!is_inside || groups[i] < 0) {
      groups[i] = -1;
      continue;
    }
    const double step = std::max(0.0, std::min(last_step, (value - first_step_) * steps_per_unit_));
    std::int32_t bin = guesses_[static_cast<std::int32_t>(step)];
    if (value < edges[bin] || value >= edges[bin + 1]) [[unlikely]] {
      bin = static_cast<std::int32_t>(std::upper_bound(edges, edges + count, value) - edges - 1);
    }
    groups[i] = groups[i] * count + bin;
  }
}

// Neighbors mostly have the same label, so it searches only where that changes.
template <class T>
void Classifier::refine_by_labels(std::span<const T> row, std::int32_t* groups) const {
  double last = std::nan("");
  std::int32_t its_class = -1;
  for (std::size_t i = 0; i < row.size(); ++i) {
    const auto value = static_cast<double>(row[i]);
    if (value != last && !std::isnan(value)) {
      const auto found = std::ranges::lower_bound(labels_, std::pair(value, 0));
      its_class = found != labels_.end() && found->first == value ? found->second : -1;
      last = value;
    }
    groups[i] =
        value != last || its_class < 0 || groups[i] < 0 ? -1 : groups[i] * count_ + its_class;
  }
}

void Classifier::refine(Array<std::int32_t>& groups, const Values& values) const {
  values.for_each_row(groups.box(), [&](const Coords& first, auto row) {
    labels_.empty() ? refine_by_bins(row, &groups[first]) : refine_by_labels(row, &groups[first]);
  });
}

}  // namespace bw::statistics
