#include "tracks/dates.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <blockwork/io/calendar.hpp>
#include <blockwork/io/units.hpp>
#include <cmath>

#include "tracks/rows.hpp"

namespace tracks {
namespace {

// The dates are sorted, so those of each year are found by bisection.
bool has_30th_of_february(const bw::TableReader& table, const std::string& column) {
  const long first_year = std::strtol(value_at<std::string>(table, column, 0).c_str(), nullptr, 10);
  return std::ranges::any_of(std::array{0UL, 1UL}, [&](unsigned long later) {
    const std::string day = fmt::format("{:04}-02-30", first_year + later);
    const std::int64_t row = first_row_above(table, column, day);
    return row < table.row_count() && value_at<std::string>(table, column, row).starts_with(day);
  });
}

}  // namespace

std::optional<double> time_of(const std::string& date, const std::string& calendar) {
  const std::string day = date.substr(0, date.find_first_of("T "));
  std::array time{0.0};
  // The first condition finds a day such as the 31st of April, which would count as the 1st of May.
  if (bw::format_date(0, "days since " + day, calendar) != day + "T00:00:00" ||
      !bw::convert_times(time, "seconds since " + date, calendar, units_of_dates, calendar)) {
    return std::nullopt;
  }
  return time[0];
}

std::string calendar_of_dates(const bw::TableReader& table, const std::string& column,
                              const Options& options) {
  if (table.row_count() == 0) return "standard";
  if (has_30th_of_february(table, column)) return "360_day";
  const auto snapshot = [&](auto row) { return value_at<std::int64_t>(table, "snapshot", row); };
  const std::int64_t last = table.row_count() - 1;
  const std::int64_t second = first_row_above(table, "snapshot", snapshot(0));
  if (second > last) return "standard";
  const auto is_even_in = [&](const char* calendar) {
    constexpr double month_seconds = 28 * 86'400;  // monthly dates are even only in 360_day
    const auto time = [&](std::int64_t row) {
      return time_of(value_at<std::string>(table, column, row), calendar).value_or(NAN);
    };
    const auto step_to = [&](std::int64_t row) {
      return (time(row) - time(0)) / static_cast<double>(snapshot(row) - snapshot(0));
    };
    const double step = step_to(second);
    return step < month_seconds && step == step_to(last);
  };
  if (is_even_in("standard")) return "standard";
  for (const char* calendar : {"noleap", "360_day", "all_leap", "julian"}) {
    if (!is_even_in(calendar)) continue;
    throw bw::BadInput(fmt::format(
        "{} names no calendar, and its dates are not evenly spaced in the standard one: give {}, "
        "or {} if days are missing",
        table.path(), options.spelled("calendar", calendar),
        options.spelled("calendar", "standard")));
  }
  return "standard";
}

std::optional<double> seconds_per_unit(const std::string& units, const std::string& calendar) {
  const std::string unit = units.substr(0, std::min(units.find(" since "), units.find(" SINCE ")));
  std::array one{1.0};
  if (bw::convert_times(one, unit + " since 1970-01-01", calendar, units_of_dates, calendar)) {
    return one[0];
  }
  return bw::scale_of(unit, bw::Quantity::duration);
}

}  // namespace tracks
