#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <blockwork/io/calendar.hpp>
#include <blockwork/io/series.hpp>
#include <cmath>
#include <map>
#include <regex>

#include "io/units.hpp"

namespace bw {
namespace {

constexpr std::int64_t day_seconds = 86'400;
constexpr std::int64_t max_year = 999'999;

struct Date {
  std::int64_t year;
  std::int64_t month;
  std::int64_t day;
  friend auto operator<=>(const Date&, const Date&) = default;
};

enum class Calendar : std::uint8_t { mixed, gregorian, julian, no_leap, all_leap, days_360 };

// The standard calendar is Julian up to 1582-10-04, and goes on with this date.
constexpr Date first_gregorian_date{1582, 10, 15};

// Days since the start of year 0 (for the mixed calendar, the Gregorian year 0).
std::int64_t day_number(const Date& date, Calendar calendar) {
  if (calendar == Calendar::days_360) return date.year * 360 + (date.month - 1) * 30 + date.day - 1;
  const bool was_julian = calendar == Calendar::mixed && date < first_gregorian_date;
  // The years whose February lies before the date.
  const std::int64_t years = date.year + (date.month > 2 ? 1 : 0);
  const auto multiples_of = [&](std::int64_t n) { return (years + n - 1) / n; };
  std::int64_t leap_days = multiples_of(4) - multiples_of(100) + multiples_of(400);
  if (calendar == Calendar::julian || was_julian) leap_days = multiples_of(4);
  if (calendar == Calendar::no_leap) leap_days = 0;
  if (calendar == Calendar::all_leap) leap_days = years;
  constexpr std::array days_before{0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334};
  return date.year * 365 + leap_days + days_before[date.month - 1] + date.day - 1 -
         (was_julian ? 2 : 0);
}

// The last date that does not come after the day. Each field is found by bisection.
Date date_of(std::int64_t day, Calendar calendar) {
  Date date{0, 1, 1};
  for (auto [field, end] : {std::pair<std::int64_t*, std::int64_t>{&date.year, max_year + 2},
                            {&date.month, 13},
                            {&date.day, 32}}) {
    const bool after_gap =
        calendar == Calendar::mixed && day >= day_number(first_gregorian_date, calendar);
    if (after_gap && field == &date.day) date = std::max(date, first_gregorian_date);
    for (std::int64_t last_good = *field; end - last_good > 1; *field = last_good) {
      *field = (last_good + end) / 2;
      (day_number(date, calendar) <= day ? last_good : end) = *field;
    }
  }
  return date;
}

std::optional<Calendar> calendar_named(const std::string& name) {
  static const std::map<std::string, Calendar> calendars{
      {"", Calendar::mixed},          {"standard", Calendar::mixed},
      {"gregorian", Calendar::mixed}, {"proleptic_gregorian", Calendar::gregorian},
      {"julian", Calendar::julian},   {"360_day", Calendar::days_360},
      {"noleap", Calendar::no_leap},  {"no_leap", Calendar::no_leap},
      {"365_day", Calendar::no_leap}, {"all_leap", Calendar::all_leap},
      {"366_day", Calendar::all_leap}};
  const auto found = calendars.find(io::lowered(name));
  return found == calendars.end() ? std::nullopt : std::optional(found->second);
}

// Months and years have a fixed length only in some calendars.
std::optional<double> seconds_in(std::string unit, Calendar calendar) {
  static const std::map<std::string, double> units{{"nanosecond", 1e-9},
                                                   {"microsecond", 1e-6},
                                                   {"millisecond", 1e-3},
                                                   {"second", 1},
                                                   {"sec", 1},
                                                   {"s", 1},
                                                   {"minute", 60},
                                                   {"min", 60},
                                                   {"hour", 3600},
                                                   {"hr", 3600},
                                                   {"h", 3600},
                                                   {"day", day_seconds},
                                                   {"d", day_seconds}};
  if (unit.size() > 2 && unit.ends_with('s')) unit.pop_back();
  if (unit == "month" && calendar == Calendar::days_360) return 30 * day_seconds;
  const auto found = units.find(unit);
  return found == units.end() ? std::nullopt : std::optional(found->second);
}

// What units such as "hours since 1950-01-01" say.
struct TimeOrigin {
  Calendar calendar;
  double unit_seconds;
  std::int64_t minute_seconds;  // from the start of year 0 to the epoch's minute
  double more_seconds;
};

std::optional<TimeOrigin> parse_epoch(const std::string& units, const std::string& calendar_name) {
  static const std::regex pattern(R"( *([a-z]+) +since +(\d{1,6})-(\d\d?)-(\d\d?))"
                                  R"((?:(?:t| +)(\d\d?)(?:(?::|(?=\d\d))(\d\d?))"
                                  R"((?:(?::|(?=\d\d))(\d\d?(?:\.\d*)?))?)?)?)"
                                  R"( *(?:z|utc|gmt|([-+ ])(\d\d?)(?::?(\d\d))?)? *)");
  constexpr std::size_t max_units_length = 100;
  const std::string text = io::lowered(units.substr(0, max_units_length));
  const std::optional<Calendar> calendar = calendar_named(calendar_name);
  std::smatch parts;
  if (!calendar || !std::regex_match(text, parts, pattern)) return std::nullopt;
  const auto whole = [&](int part) { return parts[part].matched ? std::stoll(parts[part]) : 0; };
  const Date origin{whole(2), whole(3), whole(4)};
  const std::optional<double> unit = seconds_in(parts[1], *calendar);
  if (!unit || origin.month < 1 || origin.month > 12 || origin.day < 1) return std::nullopt;
  if (origin.day > 31 || whole(5) > 24 || whole(6) > 59 || whole(7) > 60 || whole(9) > 14 ||
      whole(10) > 59) {
    return std::nullopt;
  }

  const std::int64_t zone = (parts[8] == "-" ? -60 : 60) * (whole(9) * 60 + whole(10));
  return TimeOrigin{
      *calendar, *unit,
      day_number(origin, *calendar) * day_seconds + whole(5) * 3600 + whole(6) * 60 - zone,
      parts[7].matched ? std::stod(parts[7]) : 0};
}

bool is_whole(double time, double unit_seconds) {
  constexpr double max_error_seconds = 1e-4;  // of a conversion between epochs that lie far apart
  return std::abs(std::remainder(time, 1)) * unit_seconds < max_error_seconds;
}

}  // namespace

std::optional<io::Conversion> io::time_conversion(const TimeUnits& from, const TimeUnits& to) {
  if (from.units == to.units && from.calendar == to.calendar) return Conversion();
  const std::optional<TimeOrigin> old = parse_epoch(from.units, from.calendar);
  const std::optional<TimeOrigin> wanted = parse_epoch(to.units, to.calendar);
  // These two count the same days, and xarray writes the second for a file that had the first.
  const auto days_of = [](std::optional<Calendar> calendar) {
    return calendar == Calendar::mixed ? Calendar::gregorian : calendar;
  };
  const std::optional<Calendar> days = days_of(calendar_named(from.calendar));
  if (days ? days != days_of(calendar_named(to.calendar)) : from.calendar != to.calendar) return {};
  if (!old || !wanted) {
    return same_units(from.units, to.units) ? std::optional(Conversion()) : std::nullopt;
  }
  const double shift = static_cast<double>(old->minute_seconds - wanted->minute_seconds) +
                       (old->more_seconds - wanted->more_seconds);
  return Conversion{old->unit_seconds / wanted->unit_seconds, shift / wanted->unit_seconds};
}

// How many of the day and the month CDO's absolute times leave out, if these are their units.
static std::optional<int> fields_left_out(const std::string& units) {
  constexpr std::array forms{"day as %Y%m%d.%f", "month as %Y%m.%f", "year as %Y.%f"};
  const auto* const found = std::ranges::find(forms, units);
  return found == forms.end() ? std::nullopt : std::optional<int>(found - forms.begin());
}

void io::count_spelled_dates(std::span<double> times, TimeUnits& units) {
  const std::optional<int> left_out = fields_left_out(units.units);
  const std::optional<Calendar> calendar = calendar_named(units.calendar);
  if (!left_out || !calendar) return;
  std::vector<double> counted(times.begin(), times.end());
  for (double& time : counted) {
    if (std::isnan(time)) continue;
    if (!(time >= 0 && time * std::pow(100, *left_out) < (max_year + 1) * 1e4)) return;
    auto digits = static_cast<std::int64_t>(time);
    for (int field = 0; field < *left_out; ++field) digits = digits * 100 + 1;
    const Date date{digits / 10000, digits / 100 % 100, digits % 100};
    if (date.month < 1 || date.month > 12 || date.day < 1 || date.day > 31) return;
    const std::int64_t first = day_number(date, *calendar);
    const Date later = *left_out == 1 && date.month < 12 ? Date{date.year, date.month + 1, 1}
                                                         : Date{date.year + 1, 1, 1};
    const std::int64_t days = *left_out == 0 ? 1 : day_number(later, *calendar) - first;
    time = static_cast<double>((first - day_number({1970, 1, 1}, *calendar)) * day_seconds) +
           std::round((time - std::floor(time)) * static_cast<double>(days * day_seconds));
  }
  std::ranges::copy(counted, times.begin());
  units.units = "seconds since 1970-01-01";
}

bool spell_dates(std::span<double> seconds, const std::string& units, const std::string& calendar) {
  const std::optional<int> left_out = fields_left_out(units);
  if (!left_out) return false;
  std::vector<double> spelled;
  for (const double time : seconds) {
    std::optional<std::string> date = format_date(time, "seconds since 1970-01-01", calendar);
    if (!date) return false;
    std::erase(*date, '-');
    const double whole = std::floor(std::stod(*date) / std::pow(100, *left_out));
    std::array start_and_middle{whole, whole + 0.5};
    io::TimeUnits counted{units, calendar};
    io::count_spelled_dates(start_and_middle, counted);
    const auto [start, middle] = start_and_middle;
    spelled.push_back(whole + (time - start) / (2 * (middle - start)));
  }
  std::ranges::copy(spelled, seconds.begin());
  return true;
}

std::string io::why_no_dates(const TimeUnits& time) {
  if (parse_epoch(time.units, time.calendar)) return "";
  if (!calendar_named(time.calendar)) {
    return fmt::format("the calendar '{}' is none of CF's; name one, such as noleap (ncatted)",
                       time.calendar);
  }
  return fmt::format(
      "times in '{}' name none; give units such as 'days since 1950-01-01' (ncatted)", time.units);
}

bool convert_times(std::span<double> times, const std::string& units, const std::string& calendar,
                   const std::string& new_units, const std::string& new_calendar) {
  const auto convert = io::time_conversion({units, calendar}, {new_units, new_calendar});
  if (!convert) return false;
  // Dividing by 24 rounds once, and multiplying by a 24th twice.
  const double divisor = std::round(1 / convert->scale);
  const bool divides = convert->offset == 0 && divisor > 1 && 1 / divisor == convert->scale;
  for (double& time : times) time = divides ? time / divisor : (*convert)(time);
  return true;
}

double make_times_exact(std::span<double> times, std::string& units, const std::string& calendar) {
  const std::optional<TimeOrigin> epoch = parse_epoch(units, calendar);
  const auto is_exact = [](double time) { return time * 1024 == std::round(time * 1024); };
  if (!epoch || std::ranges::all_of(times, is_exact)) return 1;
  for (const char* name : {"days", "hours", "minutes", "seconds"}) {
    const double seconds = seconds_in(name, epoch->calendar).value_or(1);
    const double factor = epoch->unit_seconds / seconds;
    const auto fits = [&](double time) { return is_whole(time * factor, seconds); };
    if (factor < 1 || !std::ranges::all_of(times, fits)) continue;
    for (double& time : times) time = std::round(time * factor);
    if (factor > 1) units = name + units.substr(io::lowered(units).find(" since "));
    return factor;
  }
  return 1;
}

bool recount_times(std::span<double> times, const std::string& units, const std::string& new_units,
                   const std::string& calendar) {
  if (!convert_times(times, units, calendar, new_units, calendar)) return false;
  const std::optional<TimeOrigin> epoch = parse_epoch(new_units, calendar);
  for (double& time : times) {
    if (epoch && is_whole(time, epoch->unit_seconds)) time = std::round(time);
  }
  return true;
}

std::optional<std::string> format_date(double value, const std::string& units,
                                       const std::string& calendar) {
  const std::optional<TimeOrigin> epoch = parse_epoch(units, calendar);
  if (!epoch) return std::nullopt;
  const double elapsed = value * epoch->unit_seconds + epoch->more_seconds;
  if (!(std::abs(elapsed) < 1e14)) return std::nullopt;
  const std::int64_t seconds = epoch->minute_seconds + std::llround(elapsed);
  const std::int64_t clock = (seconds % day_seconds + day_seconds) % day_seconds;
  const std::int64_t day = (seconds - clock) / day_seconds;
  const Date date = date_of(day, epoch->calendar);
  if (day_number(date, epoch->calendar) != day || date.year > max_year) return std::nullopt;
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}", date.year, date.month, date.day,
                     clock / 3600, clock / 60 % 60, clock % 60);
}

std::optional<std::int64_t> timestamp_of(const std::string& date, const std::string& calendar) {
  const std::optional<TimeOrigin> time = parse_epoch("seconds since " + date, calendar);
  const auto seconds_to = [](const Date& day) {
    return day_number(day, Calendar::gregorian) * day_seconds;
  };
  if (!time) return std::nullopt;
  const bool is_reformed =
      time->calendar == Calendar::mixed && time->minute_seconds >= seconds_to(first_gregorian_date);
  if (time->calendar != Calendar::gregorian && !is_reformed) return std::nullopt;
  return time->minute_seconds + std::llround(time->more_seconds) - seconds_to({1970, 1, 1});
}

}  // namespace bw
