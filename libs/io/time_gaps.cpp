#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/io/calendar.hpp>
#include <blockwork/io/units.hpp>
#include <cmath>
#include <utility>

namespace bw {
namespace {

constexpr std::size_t steps_remembered = 9;
// A step of exactly five is no gap, even if rounding has made it a little longer.
constexpr double longest_step_in_medians = 5 * (1 + 1e-6);

// As 20200131 does, from which the next day is 70 away. So do 202001, 2020031 for a day of the
// year, and those with hours, minutes and seconds.
bool spells_date(double value) {
  if (!(value >= 1000'00 && value < 1e14)) return false;
  auto digits = static_cast<std::int64_t>(value);
  const auto take_last = [&](int base) { return std::exchange(digits, digits / base) % base; };
  const std::size_t length = std::to_string(digits).size();
  if (length == 7) return std::clamp<std::int64_t>(digits % 1000, 1, 366) == digits % 1000;
  constexpr std::array<std::pair<int, int>, 5> parts{{{1, 12}, {1, 31}, {0, 24}, {0, 59}, {0, 59}}};
  for (std::size_t part = (length - 4) / 2; part-- > 0;) {
    const std::int64_t number = take_last(100);
    if (number < parts[part].first || number > parts[part].second) return false;
  }
  return length % 2 == 0;
}

// Other units, such as "yyyymmdd", do not say that the numbers count time evenly.
bool is_even_count(const std::string& units) {
  return units.find("since") != std::string::npos || scale_of(units, Quantity::duration);
}

double median_of(std::span<const double> values) {
  std::vector<double> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  return (sorted[(sorted.size() - 1) / 2] + sorted[sorted.size() / 2]) / 2;
}

}  // namespace

std::vector<std::int64_t> gaps_in_time(std::span<const double> times, const std::string& units) {
  if (units.find('%') != std::string::npos) return {};
  if (!is_even_count(units) && std::ranges::all_of(times, spells_date)) return {};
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

void check_first_step(std::span<const double> times, std::span<const std::int64_t> gaps,
                      const std::string& remedy) {
  if (gaps.empty() || gaps[0] != 2 || times.size() < 4) return;
  if (!(std::abs(times[2] - times[1]) <= longest_step_in_medians * std::abs(times[3] - times[2])))
    return;
  throw BadInput(
      "the first step in time is under a fifth of the next, which would count as a gap and end "
      "every track; " +
      remedy);
}

}  // namespace bw
