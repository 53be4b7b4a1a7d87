#pragma once

// Dates from a time coordinate, by the CF conventions. Link with Blockwork::io.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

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

// Rewrites units and a calendar that a model has spelled in its own way, such as "days since 1980"
// and THIRTY_DAY_MONTHS, as CF spells them, which is what the other functions here take. Whatever
// is so already, or is unknown, stays as it is.
void respell_times(std::string& units, std::string& calendar);

// Turns seconds since 1970 into numbers that spell their dates in `units` of CDO, such as
// "day as %Y%m%d.%f". Returns false, and changes nothing, for other units.
bool spell_dates(std::span<double> seconds, const std::string& units, const std::string& calendar);

// The seconds from 1970 to a date that format_date() has given, as a timestamp counts them. Returns
// nothing unless the date is a Gregorian one, which in the standard calendar it is from 1582-10-15.
std::optional<std::int64_t> timestamp_of(const std::string& date, const std::string& calendar);

// Converts times to other units, as for files that are joined. Returns false, and changes nothing,
// if the calendars count different days, or if the units differ and either of them names no dates.
bool convert_times(std::span<double> times, const std::string& units, const std::string& calendar,
                   const std::string& new_units, const std::string& new_calendar);

// An hour is no exact fraction of a day, so times that were converted may decode a nanosecond off.
// If any is inexact, this counts them all in the longest of days, hours, minutes and seconds in
// which they are whole, from the same epoch. Returns the factor by which the numbers grew.
double make_times_exact(std::span<double> times, std::string& units, const std::string& calendar);

// Converts earlier times to the units that make_times_exact() has chosen for later ones. A time
// that is whole but for rounding becomes whole. Returns false as convert_times() does.
bool recount_times(std::span<double> times, const std::string& units, const std::string& new_units,
                   const std::string& calendar);

// The snapshots that follow a gap, before which every track ends. A gap is a step of over five
// times the median of the (up to nine) steps before it, so later snapshots never change the answer.
// Times may rise or fall. Steps of 0, to or from NaN, or against the first step are passed over.
// Numbers that spell dates, such as 20200131, have no gaps, since their steps are not durations.
std::vector<std::int64_t> gaps_in_time(std::span<const double> times, const std::string& units);

// Throws BadInput, with the remedy, if the second step is one of those `gaps` although the third is
// as long. Only the first step then says that tracks end there, and it may be the odd one.
void check_first_step(std::span<const double> times, std::span<const std::int64_t> gaps,
                      const std::string& remedy);

}  // namespace bw
