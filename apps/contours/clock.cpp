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
  const std::int64_t unbridged = gap + 2;
  ticks.assign(times.size(), 1);
  ticks[0] = 0;
  if (ignores_dates || !has_dates()) {
    for (const std::int64_t snapshot : axes.time_gaps) ticks[snapshot] = unbridged;
  } else if (times.size() > 1) {
    std::vector<double> steps;
    for (std::size_t i = 1; i < times.size(); ++i) steps.push_back(times[i] - times[i - 1]);
    std::ranges::sort(steps);
    const double usual = steps[(steps.size() - 1) / 2];
    for (std::size_t i = 1; i < times.size(); ++i) {
      const double count =
          std::min((times[i] - times[i - 1]) / usual, static_cast<double>(unbridged));
      if (!(usual > 0 && count > 0.5 && std::abs(count - std::round(count)) <= tolerance_steps)) {
        throw bw::BadInput(
            fmt::format("tracks need dates that rise by whole multiples of their usual step, but "
                        "from {} to {} is "
                        "{:.3g} such steps; to take each snapshot as the next, give --ignore-dates",
                        axes.dates[i - 1], axes.dates[i], count));
      }
      ticks[i] = std::llround(count);
      if (ticks[i] == 1 || warning) continue;
      warning = fmt::format(
          "warning: snapshots are missing, first between {} and {}; every eddy counts as "
          "missed in them",
          axes.dates[i - 1], axes.dates[i]);
    }
  }
  std::partial_sum(ticks.begin(), ticks.end(), ticks.begin());
}

}  // namespace contours
