#include "census/append/joining.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/io/calendar.hpp>

#include "census/append/timeline.hpp"

namespace census {
namespace {

// The files' first `count` snapshots are not added, so the output must have them.
Joining::Start start_after(const Joining& joining, const Extent& base, std::int64_t count,
                           const Axes& axes) {
  const Timeline::Match match =
      Timeline(joining.note, joining.gap, joining.catalog, axes).match(count, base.snapshots);
  if (match.may_have_it) {
    refuse_to_append(joining.path,
                     fmt::format("it may lack the files' snapshot of {}, since it does not record "
                                 "the date of one without eddies there; begin the files after that "
                                 "one, or run on the whole record without --append",
                                 match.stranger));
  }
  if (!match.stranger.empty()) {
    refuse_to_append(joining.path,
                     fmt::format("it lacks the files' snapshot of {}, and has later ones; leave "
                                 "that one out, or run on the whole record without --append",
                                 match.stranger));
  }
  const std::int64_t overlap = base.overlap(joining.gap);
  return {count - overlap, std::max<std::int64_t>(match.to_read - overlap, 0)};
}

// Converting a time may have rounded it, so it is enough that the nearest has the same date.
Joining::Start find_by_time(const Joining& joining, const Extent& base, const Axes& axes) {
  const std::vector<double>& times = axes.time.values;
  const std::string wanted = name_of_time(base.times.back(), axes);
  const auto distance = [&](double time) { return std::abs(time - base.times.back()); };
  const auto nearest = std::ranges::min_element(times, {}, distance);
  if (name_of_time(*nearest, axes) != wanted) {
    refuse_to_append(
        joining.path,
        fmt::format("its last snapshot, of {}, is not among those of the files, from {} "
                    "to {}; give that one too",
                    wanted, name_of_time(times.front(), axes), name_of_time(times.back(), axes)));
  }
  const std::int64_t count = nearest - times.begin() + 1;
  const Joining::Start start = start_after(joining, base, count, axes);
  const bool is_whole = times.front() == joining.note.first_time;
  if (count > base.snapshots || (is_whole && count < base.snapshots)) {
    refuse_to_append(joining.path,
                     fmt::format("it has {} snapshots up to {}, but the files have {}; run on the "
                                 "whole record without --append",
                                 base.snapshots, wanted, count));
  }
  return start;
}

// Without dates that rise, files that are enough for the whole record are taken for that.
Joining::Start find_by_count(const Joining& joining, const Extent& base, const Axes& axes) {
  const std::int64_t overlap = base.overlap(joining.gap);
  for (const std::int64_t count : {base.snapshots, overlap}) {
    if (count > axes.snapshots) continue;
    if (base.times.empty() ||
        name_of_time(axes.time.values[count - 1], axes) == name_of_time(base.times.back(), axes)) {
      return start_after(joining, base, count, axes);
    }
  }
  refuse_to_append(joining.path, "the files lack its last snapshot; give the whole record");
}

// Whether the times are those of the record, but for a spelling that 05d6177e did not know.
bool are_respelled(const Note& note, const Axes& axes) {
  std::string units = note.time_units;
  std::string calendar = note.calendar;
  bw::respell_times(units, calendar);
  const auto is_same_letter = [](unsigned char ours, unsigned char theirs) {
    return std::tolower(ours) == std::tolower(theirs);
  };
  const std::string without_epoch = axes.time.units.substr(0, axes.time.units.find(" since "));
  return !bw::format_date(0, note.time_units, note.calendar) && calendar == axes.calendar &&
         (axes.time.units == units || std::ranges::equal(without_epoch, units, is_same_letter));
}

// 05d6177e did not read `calendar_type`, and noted no calendar or the one that xarray presumes. Its
// record is right as long as the true calendar changes no date.
bool has_standard_dates(const Note& note, const Axes& axes) {
  const auto is_standard = [&](double time, const std::string& units) {
    const std::optional<std::string> date = bw::format_date(time, units, axes.calendar);
    return date && date == bw::format_date(time, units, note.calendar);
  };
  return (note.calendar.empty() || note.calendar == "proleptic_gregorian") &&
         is_standard(note.first_time, note.time_units) &&
         std::ranges::all_of(axes.time.values,
                             [&](double time) { return is_standard(time, axes.time.units); });
}

// A record that was begun without dates, since its times were not understood, goes on without.
void read_as_the_record_did(const Joining& joining, Axes& axes) {
  const Note& note = joining.note;
  const bool lacks_times = note.now.times.empty() && !axes.dates.empty();
  if (lacks_times || (axes.time.units == "seconds since 1970-01-01" &&
                      bw::spell_dates(axes.time.values, note.time_units, axes.calendar))) {
    if (!axes.time_gaps.empty()) {
      refuse_to_append(joining.path,
                       "it was begun without the dates that the files have, so its tracks cannot "
                       "end at their gaps; run on the whole record without --append");
    }
    if (lacks_times) axes.time.values.clear();
  } else if (!are_respelled(note, axes)) {
    if (has_standard_dates(note, axes)) axes.calendar = note.calendar;
    return;
  }
  axes.time.units = note.time_units;
  axes.calendar = note.calendar;
  axes.dates.clear();
}

}  // namespace

void Joining::convert_times(Axes& axes) const {
  read_as_the_record_did(*this, axes);
  const bool are_converted = axes.has_converted_times || axes.time.units != note.time_units;
  if (axes.time.values.empty() != note.now.times.empty() ||
      !bw::convert_times(axes.time.values, axes.time.units, axes.calendar, note.time_units,
                         note.calendar)) {
    const auto describe = [](bool has_none, const std::string& units, const std::string& calendar) {
      if (has_none) return std::string("no times");
      return fmt::format("times in '{}'{}", units, calendar.empty() ? "" : " (" + calendar + ")");
    };
    refuse_to_append(
        path, fmt::format("it has {}, but the files have {}; give files of its record. If they "
                          "are, its times are wrong: run on the whole record without --append",
                          describe(note.now.times.empty(), note.time_units, note.calendar),
                          describe(axes.time.values.empty(), axes.time.units, axes.calendar)));
  }
  axes.time.units = note.time_units;
  axes.calendar = note.calendar;
  if (are_converted) bw::make_times_exact(axes.time.values, axes.time.units, axes.calendar);
}

Joining::Start Joining::find_start(const Extent& base, const Axes& axes) const {
  if (base.snapshots == 0) {  // The output has more than that, which is all to be made again.
    const bool is_whole = note.now.times.empty() ? axes.snapshots == note.now.snapshots
                                                 : axes.time.values.front() == note.first_time;
    if (is_whole) return {};
    refuse_to_append(path, "another of its outputs is missing; give the whole record");
  }
  const Start start = ignores_dates || base.times.empty() ? find_by_count(*this, base, axes)
                                                          : find_by_time(*this, base, axes);
  if (start.snapshot >= 0) return start;
  refuse_to_append(
      path, fmt::format("--gap {} needs its last {} snapshots; begin the files {} earlier", gap,
                        base.overlap(gap), -start.snapshot));
}

std::vector<double> Joining::join_times(const Extent& base, std::int64_t start, Axes& axes) const {
  if (base.times.empty()) return axes.time.values;
  std::vector<double> times(base.times.begin(), base.times.end() - 2);
  const std::int64_t shift = start - std::ssize(times);
  times.insert(times.end(), axes.time.values.begin() + start, axes.time.values.end());
  if (ignores_dates) return times;
  std::erase_if(axes.time_gaps, [&](std::int64_t snapshot) { return snapshot > start; });
  for (const std::int64_t snapshot : bw::gaps_in_time(times, axes.time.units)) {
    if (snapshot + shift > start) axes.time_gaps.push_back(snapshot + shift);
  }
  return times;
}

}  // namespace census
