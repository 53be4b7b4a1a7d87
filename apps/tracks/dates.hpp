#pragma once

// Times for a catalog that has its dates as text.

#include <blockwork/io/table_reader.hpp>

#include "tracks/options.hpp"

namespace tracks {

inline constexpr const char* units_of_dates = "seconds since 1970-01-01";

// In those units. Nothing if the calendar has no such date.
std::optional<double> time_of(const std::string& date, const std::string& calendar);

// For dates that name no calendar. It is the standard one, unless they include a 30th of February.
// Throws bw::BadInput if they are evenly spaced only in another, since either could then be meant.
std::string calendar_of_dates(const bw::TableReader& table, const std::string& column,
                              const Options& options);

// The length of one unit of a time coordinate. Nothing if its steps are not durations.
std::optional<double> seconds_per_unit(const std::string& units, const std::string& calendar);

// That in the note which a census has left with a CSV (docs/spec/append-note.md), or else "".
std::string noted_calendar(const std::string& path);

}  // namespace tracks
