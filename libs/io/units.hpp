#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace bw::io {

// From one unit to another: `value * scale + offset`.
struct Conversion {
  double scale = 1;
  double offset = 0;

  double operator()(double value) const { return value * scale + offset; }
  friend bool operator==(const Conversion&, const Conversion&) = default;
};

struct TimeUnits {
  std::string units;  // such as "hours since 1950-01-01"
  std::string calendar{};

  std::string describe() const {
    return "'" + units + "'" + (calendar.empty() ? "" : " (" + calendar + " calendar)");
  }
};

// Nothing if the calendars differ, or if the units do and either of them names no dates.
std::optional<Conversion> time_conversion(const TimeUnits& from, const TimeUnits& to);

// Whether times in these units are proportional to the time that passes. Those in CDO's
// "day as %Y%m%d.%f" are not.
inline bool is_even(const TimeUnits& time) { return time.units.find('%') == std::string::npos; }

// Turns times in such units into seconds since 1970, unless one of them spells no date.
void count_spelled_dates(std::span<double> times, TimeUnits& units);

// Why format_date() gives nothing for any time in these units, or "" if it does give dates.
std::string why_no_dates(const TimeUnits& time);

std::string lowered(std::string text);

// That of the word or the sign for a degree with which `units` begin, or 0.
std::size_t length_of_degree(std::string_view units);

// 'e' for degrees_east in any spelling, such as OSCAR's "degrees-east"; 'n' for north; otherwise 0.
// `units` are in lower case.
char compass_letter(std::string_view units);

}  // namespace bw::io
