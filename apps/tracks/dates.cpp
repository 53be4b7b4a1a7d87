#include "tracks/dates.hpp"

#include <fmt/format.h>

#include <blockwork/detail/appending.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/io/calendar.hpp>
#include <blockwork/io/units.hpp>
#include <cmath>
#include <nlohmann/json.hpp>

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

using Dates = std::map<std::int64_t, std::string>;  // by snapshot

// Those of the first two snapshots, of the last, and of rows that are evenly spread between.
Dates some_dates(const bw::TableReader& table, const std::string& column) {
  constexpr std::int64_t intervals = 31;
  const auto snapshot = [&](auto row) { return value_at<std::int64_t>(table, "snapshot", row); };
  const std::int64_t last = table.row_count() - 1;
  Dates dates;
  const auto add = [&](std::int64_t row) {
    dates[snapshot(row)] = value_at<std::string>(table, column, row);
  };
  for (std::int64_t i = 0; i <= intervals; ++i) add(i * last / intervals);
  add(std::min(first_row_above(table, "snapshot", snapshot(0)), last));
  return dates;
}

// In seconds per snapshot. There are none if the calendar lacks one of the dates.
std::vector<double> steps_between(const Dates& dates, const std::string& calendar) {
  std::vector<double> steps;
  for (auto from = dates.begin(), to = std::next(from); to != dates.end(); from = to++) {
    const std::optional<double> start = time_of(from->second, calendar);
    const std::optional<double> end = time_of(to->second, calendar);
    if (!start || !end) return {};
    steps.push_back((*end - *start) /
                    (static_cast<double>(to->first) - static_cast<double>(from->first)));
  }
  return steps;
}

bool is_even(const std::vector<double>& steps) {
  return std::ranges::count(steps, steps.front()) == std::ssize(steps);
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

std::string noted_calendar(const std::string& path) try {
  const auto note = nlohmann::json::parse(bw::detail::find_earlier_output(path).note);
  const std::string calendar = note.at("calendar");
  return calendar.empty() ? "standard" : calendar;
} catch (const bw::BadInput&) {  // it has been edited, or renamed
  return "";
} catch (const nlohmann::json::exception&) {
  return "";
}

std::string calendar_of_dates(const bw::TableReader& table, const std::string& column,
                              const Options& options) {
  if (table.row_count() == 0) return "standard";
  if (has_30th_of_february(table, column)) return "360_day";
  const Dates dates = some_dates(table, column);
  const std::vector<double> standard = steps_between(dates, "standard");
  const bool fits_standard = standard.size() > 1 && is_even(standard);
  const char* likeliest = nullptr;
  for (const char* calendar : {"noleap", "360_day", "all_leap", "julian"}) {
    const std::vector<double> steps = steps_between(dates, calendar);
    if (steps.empty() || steps == standard || (fits_standard && !is_even(steps))) continue;
    if (likeliest == nullptr || is_even(steps)) likeliest = calendar;
    if (is_even(steps)) break;
  }
  if (likeliest == nullptr) return "standard";
  throw bw::BadInput(fmt::format(
      "{} names no calendar, and the time between its dates depends on that: give {}, or {}",
      table.path(), options.spelled("calendar", likeliest),
      options.spelled("calendar", "standard")));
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
