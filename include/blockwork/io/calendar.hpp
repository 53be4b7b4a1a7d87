#pragma once

// Dates from a time coordinate, by the CF conventions. Link with Blockwork::io.

#include <optional>
#include <string>

namespace bw {

// The date of `value` in `units` such as "hours since 1950-01-01 00:00:00", to the nearest second
// and in UTC, as in 2019-02-23T06:00:00. It is text because a model's calendar may have a 30th of
// February. `calendar` is any of CF's: standard (also if empty), gregorian, proleptic_gregorian,
// julian, noleap, 365_day, all_leap, 366_day or 360_day.
//
// Returns nothing if the units or the calendar name no dates, if the value is not finite, or if the
// year is outside 0 to 999,999.
std::optional<std::string> format_date(double value, const std::string& units,
                                       const std::string& calendar);

}  // namespace bw
