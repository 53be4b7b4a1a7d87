#include "census/append/timeline.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/detail/named_file.hpp>
#include <blockwork/io/calendar.hpp>

namespace census {
namespace {

// Sets the names of the snapshots that these rows are of, and returns the first of those.
std::int64_t read_names(const bw::TableReader& catalog, std::int64_t first, std::int64_t count,
                        const Axes& axes, std::vector<std::string>& names) {
  const bw::Column* const date = catalog.find("date");
  std::vector<std::int64_t> snapshots;
  std::vector<std::string> texts;
  std::vector<double> numbers;
  bw::WantedColumn when{date != nullptr ? "date" : "time", &numbers};
  if (date != nullptr && date->type == bw::DataType::text) when.values = &texts;
  catalog.read(first, count, {{"snapshot", &snapshots}, when});
  if (const bw::Column* const time = catalog.find("time"); date == nullptr && time != nullptr) {
    const bw::Attributes& about = time->options.attributes;
    if (about.contains("units") && about.at("units").text != axes.time.units)
      bw::recount_times(numbers, about.at("units").text, axes.time.units, axes.calendar);
  }
  for (std::int64_t row = 0; row < count; ++row) {
    if (snapshots[row] >= std::ssize(names) || !names.at(snapshots[row]).empty()) continue;
    std::string& name = names[snapshots[row]];
    if (!texts.empty()) {
      name = texts[row];
    } else if (date != nullptr) {
      name = bw::format_date(numbers[row] / 1000, "seconds since 1970-01-01", "proleptic_gregorian")
                 .value_or("");
    } else {
      name = name_of_time(numbers[row], axes);
    }
  }
  return snapshots.front();
}

std::vector<double> times_of_labels(const std::string& path, const Axes& axes) {
  const bw::Variable time = bw::detail::open_named_file(path).variable("time");
  const auto stored = time.sample<double>(bw::Box{{0}, time.shape()});
  std::vector<double> times(stored.values().begin(), stored.values().end());
  if (const std::string units = time.info().text("units"); units != axes.time.units)
    bw::recount_times(times, units, axes.time.units, axes.calendar);
  return times;
}

}  // namespace

std::string name_of_time(double time, const Axes& axes) {
  return bw::format_date(time, axes.time.units, axes.calendar).value_or(fmt::format("{}", time));
}

std::vector<Run> runs_of(std::span<const double> times, const Axes& axes) {
  std::vector<Run> runs;
  for (const double time : times) {
    if (!runs.empty() && runs.back().count == 1) runs.back().step = time - runs.back().first;
    const double next = runs.empty() ? NAN : runs.back().time_at(runs.back().count);
    if (next == time || (!runs.empty() && name_of_time(next, axes) == name_of_time(time, axes))) {
      ++runs.back().count;
    } else {
      runs.push_back({time, 0, 1});
    }
    if (!std::isfinite(time) || !std::isfinite(runs.back().step)) runs.clear();
  }
  return runs;
}

std::vector<double> times_in(const std::vector<Run>& runs) {
  std::vector<double> times;
  for (const Run& run : runs) {
    for (std::int64_t i = 0; i < run.count; ++i) times.push_back(run.time_at(i));
  }
  return times;
}

std::string digest_of_dates(std::span<const double> times, const Axes& axes) {
  std::string names;
  for (const double time : times) names += name_of_time(time, axes) + ",";
  return digest_of(names);
}

void complete_runs(Note& note, const std::string& labels, const Axes& axes) {
  const std::size_t count = note.now.snapshots;
  if (note.now.times.empty() || times_in(note.runs).size() == count) return;
  std::vector<double> times = axes.time.values;
  if (note.dates.empty() || times.size() < count ||
      digest_of_dates(std::span(times).first(count), axes) != note.dates)
    times = labels.empty() ? std::vector<double>() : times_of_labels(labels, axes);
  if (times.size() >= count) note.runs = runs_of(std::span(times).first(count), axes);
}

Timeline::Timeline(const Note& note, std::int64_t gap, std::string catalog, const Axes& axes)
    : axes_(axes),
      catalog_(std::move(catalog)),
      names_(note.now.snapshots),
      known_from_(note.now.snapshots) {
  const std::vector<double> times = times_in(note.runs);
  for (auto time = times.rbegin(); time != times.rend(); ++time)
    names_.at(--known_from_) = name_of_time(*time, axes);
  // A note without runs still has the few times of its extent.
  const std::vector<double>& few = note.now.times;
  if (few.empty() || names_.empty()) return;
  names_.front() = name_of_time(note.first_time, axes);
  names_.back() = name_of_time(few.back(), axes);
  std::int64_t snapshot = note.now.snapshots - note.now.overlap(gap);
  for (auto time = few.rbegin() + 1; time != few.rend() && snapshot >= 0; ++time)
    names_.at(snapshot--) = name_of_time(*time, axes);
}

void Timeline::read_back_to(std::int64_t snapshot) {
  constexpr std::int64_t rows_at_once = 1 << 16;
  if (snapshot >= known_from_ || !names_[snapshot].empty() || catalog_.empty()) return;
  if (!reader_) {
    reader_.emplace(catalog_);
    if (reader_->find("date") != nullptr || reader_->find("time") != nullptr)
      unread_rows_ = reader_->row_count();
  }
  while (snapshot < known_from_ && unread_rows_ > 0) {
    const std::int64_t count = std::min(unread_rows_, rows_at_once);
    unread_rows_ -= count;
    known_from_ = std::min(known_from_, read_names(*reader_, unread_rows_, count, axes_, names_));
  }
}

Timeline::Match Timeline::match(std::int64_t count, std::int64_t snapshots) {
  Match found;
  for (std::int64_t index = count - 1, end = snapshots; index >= 0 && !axes_.time.values.empty();
       --index) {
    const std::string name = name_of_time(axes_.time.values[index], axes_);
    std::int64_t place = end - 1;
    for (; place >= 0; --place) {  // The files may lack some that the output has.
      read_back_to(place);
      if (names_[place] == name) break;
    }
    if (place < 0) {
      place = end - 1;
      if (place < 0 || !names_[place].empty()) return {.stranger = name};
      if (count - index != snapshots - place) return {.stranger = name, .may_have_it = true};
      found.to_read = count - index;
    }
    end = place;
  }
  return found;
}

std::optional<std::string> Timeline::find_missing(std::int64_t first, std::int64_t start) {
  const std::vector<double>& times = axes_.time.values;
  if (times.empty()) return std::nullopt;
  auto next = times.begin() + start;
  std::int64_t unknown = 0;  // dates since the last that is known; the files must have as many
  for (std::int64_t snapshot = first; snapshot < std::ssize(names_); ++snapshot) {
    read_back_to(snapshot);
    const std::string& name = names_[snapshot];
    if (name.empty()) {
      ++unknown;
      continue;
    }
    const auto found = std::find_if(next, times.end(),
                                    [&](double time) { return name_of_time(time, axes_) == name; });
    if (found == times.end()) return name;
    if (found - next < std::exchange(unknown, 0)) return "some date before " + name;
    next = found + 1;
  }
  return std::nullopt;
}

}  // namespace census
