#include "contours/clock.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/io/attributes.hpp>
#include <blockwork/io/calendar.hpp>
#include <cmath>
#include <numeric>

namespace contours {

Clock::Clock(const bw::ModelAxes& axes) : times(axes.time.values) {
  constexpr const char* units = "days since 1950-01-01 00:00:00";
  if (!axes.dates.empty() &&
      bw::convert_times(times, axes.time.units, axes.calendar, units, axes.calendar)) {
    attributes = {
        {"standard_name", bw::text_attribute("time")},
        {"units", bw::text_attribute(units)},
        {"calendar", bw::text_attribute(axes.calendar.empty() ? "standard" : axes.calendar)}};
    return;
  }
  times.resize(axes.snapshots);
  std::iota(times.begin(), times.end(), 0);
  attributes = {{"long_name", bw::text_attribute("snapshot")}};
}

void Clock::count_ticks(const bw::ModelAxes& axes, std::int64_t gap, bool ignores_dates) {
  constexpr double tolerance_steps = 0.3;  // Months differ in length.
  ticks.resize(times.size());
  std::iota(ticks.begin(), ticks.end(), 0);
  const std::vector<double>& stored = axes.time.values;
  if (ignores_dates || stored.size() < 2) return;
  std::vector<double> steps;
  for (std::size_t i = 1; i < stored.size(); ++i) steps.push_back(stored[i] - stored[i - 1]);
  std::vector<double> sorted = steps;
  std::ranges::sort(sorted);
  const double usual = sorted[(sorted.size() - 1) / 2];
  const auto unbridged = static_cast<double>(gap + 2);
  for (std::size_t i = 0; i < steps.size(); ++i) {
    const double count = std::min(steps[i] / usual, unbridged);
    if (!(steps[i] > 0 && count > 0.5 && std::abs(count - std::round(count)) <= tolerance_steps)) {
      const auto name = [&](std::size_t at) {
        return axes.dates.empty() ? fmt::format("{}", stored[at]) : axes.dates[at];
      };
      throw bw::BadInput(
          fmt::format("tracks need times that rise by whole multiples of their usual step, but "
                      "from {} to {} is "
                      "{:.3g} such steps; to take each snapshot as the next, give --ignore-dates",
                      name(i), name(i + 1), steps[i] / std::abs(usual)));
    }
    ticks[i + 1] = ticks[i] + std::llround(count);
  }
}

}  // namespace contours
