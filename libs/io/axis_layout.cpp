// The period, the overlap and the holes of a 1-D axis. journal/describing-fields.md has the reasons
// for the thresholds.

#include <algorithm>
#include <blockwork/io/description.hpp>
#include <cmath>
#include <numeric>

namespace bw {
namespace {

// Coordinates that were rounded to a few decimals make equal steps differ by this share.
constexpr double rounding = 0.15;

bool is_monotonic(std::span<const double> values) {
  return std::ranges::adjacent_find(values, std::greater_equal()) == values.end() ||
         std::ranges::adjacent_find(values, std::less_equal()) == values.end();
}

// Adds a period at each step against the direction in which most steps go the short way round.
// Empty if the values are merely out of order.
std::vector<double> unwrapped(std::span<const double> values, double period) {
  std::int64_t rising = 0;
  for (std::size_t i = 1; i < values.size(); ++i) {
    rising += std::remainder(values[i] - values[i - 1], period) > 0 ? 1 : -1;
  }
  const double sign = rising < 0 ? -1 : 1;
  std::vector<double> positions{values[0]};
  double turns = 0;
  bool are_all_seams = true;
  for (std::size_t i = 1; i < values.size(); ++i) {
    if (const double back = sign * (values[i - 1] - values[i]); back > 0) {
      are_all_seams = are_all_seams && back > period / 2;
      turns += sign;
    }
    positions.push_back(values[i] + turns * period);
  }
  const bool is_one_turn = std::abs(positions.back() - positions[0]) < period;
  if (!is_monotonic(positions) || !(are_all_seams || is_one_turn)) return {};
  return positions;
}

// The lower one of an even number. 0 if there are none.
double median(std::span<const double> steps) {
  if (steps.empty()) return 0;
  std::vector<double> sorted(steps.begin(), steps.end());
  const auto middle = sorted.begin() + (std::ssize(sorted) - 1) / 2;
  std::ranges::nth_element(sorted, middle);
  return *middle;
}

// Which of the steps between the cells of an axis are holes.
class Steps {
 public:
  explicit Steps(std::span<const double> positions) {
    for (std::size_t i = 1; i < positions.size(); ++i) {
      steps_.push_back(std::abs(positions[i] - positions[i - 1]));
    }
    usual_ = median(steps_);
    const auto usual = std::ranges::count_if(steps_, [&](double step) { return is_usual(step); });
    is_even_ = 4 * usual >= 3 * std::ssize(steps_) && !is_coarsely_rounded();
  }

  double before(std::int64_t cell) const { return steps_[cell - 1]; }

  bool is_hole_before(std::int64_t cell) const {
    constexpr double missing_cell = 1.75;
    constexpr double far_apart = 5;
    const double step = before(cell);
    if (steps_.size() < 3 || (is_even_ && step <= missing_cell * usual_)) return false;
    const double around = std::max(median_up_to(cell - 1), median_from(cell));
    return step > (is_even_ && is_usual(around) ? missing_cell : far_apart) * around;
  }

  // The usual step at the two ends.
  double at_ends() const { return std::max(median_from(0), median_up_to(std::ssize(steps_))); }

 private:
  static constexpr std::int64_t reach = 3;

  bool is_usual(double step) const { return std::abs(step - usual_) <= rounding * usual_; }
  // Eighths of a degree that are written with one decimal have a double step every few cells.
  bool is_coarsely_rounded() const {
    std::vector<std::int64_t> doubled;
    for (std::int64_t at = 0; at < std::ssize(steps_); ++at) {
      if (is_usual(steps_[at] / 2)) doubled.push_back(at);
    }
    if (doubled.size() < 4) return false;
    std::adjacent_difference(doubled.begin(), doubled.end(), doubled.begin());
    const auto [least, greatest] = std::ranges::minmax(std::span(doubled).subspan(1));
    return greatest - least <= 2;
  }
  double median_from(std::int64_t first) const {
    return median(std::span(steps_).subspan(first, std::min(reach, std::ssize(steps_) - first)));
  }
  double median_up_to(std::int64_t end) const {
    return median(std::span(steps_).first(end).last(std::min(reach, end)));
  }

  std::vector<double> steps_;
  double usual_ = 0;
  bool is_even_ = false;
};

std::int64_t count_repeated(std::span<const double> positions, double period) {
  const double turn = period - rounding * Steps(positions).at_ends();
  return std::ranges::count_if(positions,
                               [&](double one) { return std::abs(one - positions[0]) >= turn; });
}

}  // namespace

AxisLayout layout_of(std::span<const double> values, std::optional<double> period) {
  AxisLayout layout{.positions = {values.begin(), values.end()}};
  if (!std::ranges::all_of(values, [](double value) { return std::isfinite(value); }))
    return layout;
  if (!is_monotonic(values)) {
    std::vector<double> positions = period ? unwrapped(values, *period) : std::vector<double>{};
    if (positions.empty()) return layout;
    layout.positions = std::move(positions);
  }
  layout.is_ordered = true;
  if (values.size() < 2) return layout;

  if (period) layout.repeated = count_repeated(layout.positions, *period);
  if (std::ssize(values) - layout.repeated < 2) {  // no axis goes round with one cell
    layout.repeated = 0;
    return layout;
  }
  const auto distinct = std::span(layout.positions).first(values.size() - layout.repeated);
  const Steps steps(distinct);
  for (std::int64_t cell = 1; cell < std::ssize(distinct); ++cell) {
    if (steps.is_hole_before(cell)) layout.holes.push_back(cell);
  }
  if (!period) return layout;
  constexpr double widest_seam = 1.5;
  const double seam = *period - std::abs(distinct.back() - distinct.front());
  const double mean_step = (*period - seam) / static_cast<double>(distinct.size() - 1);
  layout.is_closed = seam <= widest_seam * steps.at_ends() ||
                     (layout.holes.empty() && std::abs(seam - mean_step) <= mean_step / 10);
  if (layout.is_closed && !layout.holes.empty()) {
    layout.first =
        std::ranges::max(layout.holes, {}, [&](auto cell) { return steps.before(cell); });
  }
  return layout;
}

AxisLayout layout_of(std::span<const double> values, const AxisDescription& axis) {
  if (!axis.is_longitude() || !axis.unit) return layout_of(values, std::nullopt);
  const bool is_index = !axis.is_unit_stated && values.size() > 361 && values.front() == 0 &&
                        values.back() == static_cast<double>(values.size() - 1);
  if (is_index) return layout_of(values, std::nullopt);
  // Converting radians to degrees in xarray leaves the attribute behind.
  const bool passes_two_turns = std::ranges::any_of(
      values, [&](double value) { return std::abs(value) * axis.unit->scale > 720; });
  return layout_of(values, passes_two_turns ? 360 : 360 / axis.unit->scale);
}

}  // namespace bw
