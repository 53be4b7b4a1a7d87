#include <algorithm>
#include <blockwork/io/calendar.hpp>
#include <cmath>

namespace bw {
namespace {

constexpr std::size_t steps_remembered = 9;
// A step of exactly five is no gap, even if rounding has made it a little longer.
constexpr double longest_step_in_medians = 5 * (1 + 1e-6);

// As 20200131 does, from which the next day is 70 away.
bool spells_date(double value) {
  if (!(value >= 1000'00'00 && value < 10000'00'00)) return false;
  const auto digits = static_cast<int>(value);
  const int month = digits / 100 % 100;
  const int day = digits % 100;
  return month >= 1 && month <= 12 && day >= 1 && day <= 31;
}

double median_of(std::span<const double> values) {
  std::vector<double> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  return (sorted[(sorted.size() - 1) / 2] + sorted[sorted.size() / 2]) / 2;
}

}  // namespace

std::vector<std::int64_t> gaps_in_time(std::span<const double> times, const std::string& units) {
  if (units.find('%') != std::string::npos) return {};
  if (units.empty() && std::ranges::all_of(times, spells_date)) return {};
  std::vector<std::int64_t> gaps;
  std::vector<double> steps;
  double direction = 0;
  for (std::int64_t i = 1; i < std::ssize(times); ++i) {
    const double change = times[i] - times[i - 1];
    if (!std::isfinite(change) || change == 0) continue;
    if (direction == 0) direction = std::copysign(1, change);
    const double step = change * direction;
    if (step < 0) continue;  // a count that starts again in each file
    const auto before = std::span(steps).last(std::min(steps.size(), steps_remembered));
    if (!before.empty() && step > longest_step_in_medians * median_of(before)) gaps.push_back(i);
    steps.push_back(step);
  }
  return gaps;
}

}  // namespace bw
