// Compares the dates of the files of a series.

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/io/calendar.hpp>
#include <blockwork/io/series.hpp>
#include <cmath>

#include "io/coordinates.hpp"
#include "io/stretch.hpp"
#include "io/variable_layout.hpp"

namespace bw {
namespace {

constexpr const char* or_ignore_dates =
    "or take the snapshots as given with --ignore-dates (ignore_dates in a program)";

constexpr double precision_of_arithmetic = 0x1p-50;

// A series has lists with an entry for each step. Writing one record at a wrong index makes an axis
// of billions in a file of a few kilobytes.
void check_steps_fit(const io::FileIndex& file, std::int64_t steps) {
  if (steps <= std::max<std::int64_t>(1 << 24, file.version.stamp.bytes)) return;
  io::refuse(file.path, fmt::format("has {} time steps, which are too many to be joined; cut out "
                                    "those that were written (ncks -d)",
                                    steps));
}

// The times that one file has for the steps along a dimension, or for itself.
struct FileTimes {
  io::TimeUnits units;
  std::vector<double> values;                // empty if it has none
  double precision = 0;                      // relative to a value
  const VariableInfo* unreadable = nullptr;  // the times, if they are there but hold no numbers

  FileTimes(const DataFile& file, const std::string& dimension) {
    const VariableInfo* info = io::time_coordinate(file.variables(), dimension);
    if (info != nullptr) units = io::units_of(file.variables(), *info);
    if (units.units.empty()) unreadable = io::unreadable_time(file.variables(), dimension);
    if (info == nullptr) return;
    const Variable time = file.variable(info->name);
    check_steps_fit(file.index(), time.box().cells());
    std::ranges::copy(time.sample<double>(time.box()).values(), std::back_inserter(values));
    io::count_spelled_dates(values, units);
    precision = info->type == DataType::float32 ? 0x1p-24 : 0;
  }

  // By how much rounding may have changed a value, once it is converted.
  double error(double value, const io::Conversion& conversion) const {
    return (precision + precision_of_arithmetic) * std::abs(value * conversion.scale) +
           precision_of_arithmetic * std::abs(conversion.offset);
  }
};

// "" if the variable has none.
std::string time_dimension(const DataFile& file, const VariableInfo& variable) {
  const std::optional<int> axis = file.time_axis(variable);
  return axis ? variable.dimensions[*axis] : "";
}

// NEMO's mesh has a time axis, and may give it a date.
bool is_grid_file(const DataFile& file) {
  return file.find("glamt") != nullptr || file.find("tmask") != nullptr ||
         file.find("e1t") != nullptr || file.find("mbathy") != nullptr;
}

bool is_coordinate(const DataFile& file, const VariableInfo& variable) {
  return variable.dimensions == std::vector{variable.name} ||
         file.index().storage[&variable - file.variables().data()].is_auxiliary_coordinate;
}

// Whether a variable on other axes could be the sequel of the one that is being joined.
bool are_fields_alike(const DataFile& file, const VariableInfo& variable,
                      const DataFile& other_file, const VariableInfo& other) {
  const bool has_time = file.time_axis(variable).has_value();
  const std::size_t least_rank = has_time ? 3 : 2;
  return other_file.time_axis(other).has_value() == has_time && is_number(other.type) &&
         variable.shape.size() >= least_rank && other.shape.size() >= least_rank &&
         !is_coordinate(file, variable) && !is_grid_file(file) && !is_grid_file(other_file);
}

std::string no_dates(const std::string& path, const std::string& reason) {
  return fmt::format("warning: {}: the outputs have no dates, since {}", path, reason);
}

// The steps from each time to the next, the shortest first.
std::vector<double> steps_of(const std::vector<double>& times) {
  std::vector<double> steps;
  for (std::size_t i = 1; i < times.size(); ++i) {
    if (times[i] > times[i - 1]) steps.push_back(times[i] - times[i - 1]);
  }
  std::ranges::sort(steps);
  return steps;
}

}  // namespace

void Series::read_times(const std::vector<Variable>& parts) {
  std::vector<FileTimes> all;
  all.reserve(parts.size());
  for (const Variable& part : parts) {
    check_steps_fit(*part.layout().first_file, part.shape()[axis_]);
    const std::string& dimension = part.dimensions()[axis_];
    const bool is_new = part.layout().segments[0].axes[axis_] == Variable::new_axis;
    all.emplace_back(DataFile(part.layout().first_file), is_new ? "" : dimension);
  }
  const auto dated =
      std::ranges::find_if(all, [](auto& each) { return !each.units.units.empty(); });
  const io::TimeUnits wanted = dated == all.end() ? io::TimeUnits() : dated->units;
  time_units_ = wanted.units;
  calendar_ = wanted.calendar;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    const FileTimes& own = all[i];
    if (own.unreadable != nullptr) {
      const std::string& path = parts[i].layout().first_file->path;
      const std::string reason = fmt::format(
          "the times in '{}' {}", own.unreadable->name,
          own.unreadable->type == DataType::text ? "are text" : "have a type that cannot be read");
      if (!ignore_dates_ && values_.shape()[axis_] > 1) {
        io::refuse(path, fmt::format("{}, so their order and gaps cannot be checked; store them as "
                                     "numbers with units, {}",
                                     reason, or_ignore_dates));
      }
      if (warnings_.empty()) warnings_.push_back(no_dates(path, reason));
    }
    const std::optional<io::Conversion> conversion = io::time_conversion(own.units, wanted);
    if (!conversion && !own.units.units.empty() && !ignore_dates_) {
      io::refuse(
          parts[i].layout().first_file->path,
          fmt::format("its times in {} cannot be compared with those of {} in {}; correct "
                      "them (ncatted), {}",
                      own.units.describe(), parts[dated - all.begin()].layout().first_file->path,
                      wanted.describe(), or_ignore_dates));
    }
    of_files_.push_back({own.values, own.units.units, own.units.calendar});
    const bool are_known = conversion && std::ssize(own.values) == parts[i].shape()[axis_];
    for (std::int64_t step = 0; step < parts[i].shape()[axis_]; ++step) {
      times_.push_back(are_known ? (*conversion)(own.values[step]) : NAN);
      errors_.push_back(are_known ? own.error(own.values[step], *conversion) : 0);
    }
  }
}

void Series::explain_lack_of_dates() {
  const bool has_epoch = io::lowered(time_units_).find(" since ") != std::string::npos;
  if (!warnings_.empty() || times_.empty() || (!has_epoch && io::is_even({time_units_}))) return;
  if (const std::string reason = io::why_no_dates({time_units_, calendar_}); !reason.empty())
    return warnings_.push_back(no_dates(path(0), reason));
  // If the least and the greatest of the times have dates, so do all that lie between.
  const auto [least, greatest] = std::ranges::minmax_element(times_);
  for (const auto time : {std::ranges::find_if(times_, [](double one) { return std::isnan(one); }),
                          least, greatest}) {
    if (time == times_.end() || format_date(*time, time_units_, calendar_)) continue;
    const std::size_t snapshot = time - times_.begin();
    return warnings_.push_back(
        no_dates(path(snapshot), fmt::format("the time of snapshot {} is {}", snapshot,
                                             std::isnan(*time) ? "missing" : "out of range")));
  }
}

bool Series::has_converted_times() const {
  return std::ranges::any_of(of_files_,
                             [&](const FileDates& own) { return own.units != time_units_; });
}

std::vector<std::string> Series::dates() const {
  std::vector<std::string> dates;
  for (const auto& [values, units, calendar] : of_files_) {
    for (const double value : values) {
      if (auto text = format_date(value, units, calendar)) dates.push_back(std::move(*text));
    }
  }
  return dates.size() == times_.size() ? dates : std::vector<std::string>();
}

void Series::check_dates_rise() {
  std::optional<std::size_t> before;
  for (std::size_t i = 0; i < times_.size(); ++i) {
    if (std::isnan(times_[i])) continue;
    // Two files may have rounded one time in different ways.
    const double error =
        before && &path(i) != &path(*before) ? std::max(errors_[i], errors_[*before]) : 0;
    if (before && times_[i] - times_[*before] <= error) {
      const bool falls = times_[*before] - times_[i] > error;
      return object(
          i,
          fmt::format("the dates of '{}' {}: {} comes after {} in {}; {}, {}", values_.info().name,
                      falls ? "fall" : "repeat", date(i), date(*before), path(*before),
                      falls ? "give the files in order of time (a pattern puts day_10 before "
                              "day_2) and leave out what a restart wrote twice"
                            : "leave out what was written twice",
                      or_ignore_dates));
    }
    before = i;
  }
}

void Series::look_for_gaps() {
  const auto warn = [&](const std::vector<std::int64_t>& gaps, const char* consequence) {
    if (gaps.empty()) return;
    warnings_.push_back(fmt::format(
        "warning: {}: the dates of '{}' have a gap from {} to {}{}, and {}; look for a missing "
        "file",
        path(gaps[0]), values_.info().name, date(gaps[0] - 1), date(gaps[0]),
        gaps.size() > 1 ? fmt::format(" (and {} more)", gaps.size() - 1) : "", consequence));
  };
  gaps_ = gaps_in_time(times_, time_units_);
  warn(gaps_, "every track ends there");
  const std::vector<double> steps = steps_of(times_);
  if (steps.empty() || time_units_.empty() || !io::is_even({time_units_})) return;
  // Months differ in length by a tenth, and one missing snapshot doubles a step.
  const double longest = 1.5 * steps[(steps.size() - 1) / 2];
  std::vector<std::int64_t> shorter;
  for (std::int64_t i = 1; i < std::ssize(times_); ++i) {
    if (times_[i] - times_[i - 1] > longest + errors_[i] + errors_[i - 1] &&
        !std::ranges::binary_search(gaps_, i)) {
      shorter.push_back(i);
    }
  }
  warn(shorter, "the snapshots on either side are taken as consecutive");
}

void Series::check_same_dates(const Series& other) {
  if (ignore_dates_ || time_units_.empty() != other.time_units_.empty()) return;
  const io::TimeUnits ours{time_units_, calendar_};
  const io::TimeUnits theirs{other.time_units_, other.calendar_};
  const std::optional<io::Conversion> conversion = io::time_conversion(theirs, ours);
  const std::vector<double> steps = steps_of(times_);
  const double negligible = steps.empty() ? 0 : steps[0] / 1000;
  for (std::size_t i = 0; i < std::min(times_.size(), other.times_.size()); ++i) {
    if (!conversion) {
      return object(
          i, fmt::format("its times in {} cannot be compared with those of {} in {}; "
                         "correct them (ncatted), {}",
                         ours.describe(), other.path(i), theirs.describe(), or_ignore_dates));
    }
    const double error = errors_[i] + other.errors_[i] * conversion->scale +
                         precision_of_arithmetic * std::abs(conversion->offset) + negligible;
    if (!(std::abs(times_[i] - (*conversion)(other.times_[i])) > error)) continue;
    return object(i, fmt::format("'{}' of {} would be paired with '{}' of {} in {}; give files of "
                                 "the same dates for both, {}",
                                 values_.info().name, date(i), other.values_.info().name,
                                 other.date(i), other.path(i), or_ignore_dates));
  }
}

// Times without units may be no more than a count that starts again in each file.
void Series::object(std::size_t snapshot, const std::string& reason) {
  if (!time_units_.empty()) io::refuse(path(snapshot), reason);
  warnings_.push_back(fmt::format("warning: {}: {}", path(snapshot), reason));
}

std::string Series::date(std::size_t snapshot) const {
  return format_date(times_[snapshot], time_units_, calendar_)
      .value_or(
          fmt::format("{}{}{}", times_[snapshot], time_units_.empty() ? "" : " ", time_units_));
}

const std::string& Series::path(std::size_t snapshot) const {
  const std::vector<io::Segment>& segments = values_.layout().segments;
  const auto holder = std::ranges::partition_point(segments, [&](const io::Segment& segment) {
    return segment.box.upper[axis_] <= static_cast<std::int64_t>(snapshot);
  });
  if (holder == segments.end()) return segments.back().array->file().path;
  const io::Stretch* stretch = io::Stretch::of(holder->array->file());
  if (stretch == nullptr) return holder->array->file().path;
  return stretch->files()[(snapshot - holder->box.lower[axis_]) / stretch->records_in_a_file()]
      .path;
}

std::optional<std::vector<std::int64_t>> gaps_along(const Variable& variable, int axis) {
  std::vector<double> times(variable.shape()[axis], NAN);
  std::optional<io::TimeUnits> wanted;
  for (const io::Segment& segment : variable.layout().segments) {
    const DataFile file(segment.array->shared_file());
    const std::vector<std::string>& dimensions =
        file.variables()[segment.array->variable()].dimensions;
    const std::int64_t stored = segment.axes[axis];
    const bool is_new = stored == Variable::new_axis || dimensions.empty();
    const FileTimes own(file, is_new ? "" : dimensions[stored]);
    const std::int64_t first = is_new ? 0 : segment.origin[stored];
    const std::int64_t count = segment.box.shape()[axis];
    if (std::ssize(own.values) < first + count) continue;
    if (!wanted) wanted = own.units;
    const std::optional<io::Conversion> conversion = io::time_conversion(own.units, *wanted);
    for (std::int64_t i = 0; conversion && i < count; ++i) {
      times[segment.box.lower[axis] + i] = (*conversion)(own.values[first + i]);
    }
  }
  if (!wanted) return std::nullopt;
  std::vector<std::int64_t> gaps = gaps_in_time(times, wanted->units);
  check_first_step(times, gaps, "leave out the first snapshot");
  return gaps;
}

void check_no_file_lacks(std::span<const DataFile> files, const std::string& name) {
  const auto has_it = [&](const DataFile& file) { return file.find(name) != nullptr; };
  const auto first = std::ranges::find_if(files, has_it);
  if (first == files.end() || std::ranges::all_of(files, has_it)) return;
  const VariableInfo& variable = *first->find(name);
  const std::string dimension = time_dimension(*first, variable);
  const io::TimeUnits wanted = FileTimes(*first, dimension).units;
  // Each with its error. None if the file has no dates.
  const auto dates_in = [&](const DataFile& file, const VariableInfo& of) {
    const FileTimes own(file, time_dimension(file, of));
    const std::optional<io::Conversion> conversion = io::time_conversion(own.units, wanted);
    std::map<double, double> dates;
    for (const double value : own.values) {
      if (!conversion || wanted.units.empty() || std::isnan(value)) continue;
      dates[(*conversion)(value)] = own.error(value, *conversion);
    }
    return dates;
  };
  std::map<double, double> covered;
  for (const DataFile& file : files) {
    if (has_it(file)) covered.merge(dates_in(file, *file.find(name)));
  }
  const auto is_covered = [&](const std::pair<const double, double>& date) {
    const auto is_near = [&](auto found) {
      return std::abs(found->first - date.first) <= found->second + date.second;
    };
    const auto after = covered.lower_bound(date.first);
    return (after != covered.end() && is_near(after)) ||
           (after != covered.begin() && is_near(std::prev(after)));
  };
  for (const DataFile& file : files) {
    if (has_it(file)) continue;
    for (const VariableInfo& other : file.variables()) {
      const bool has_same_axes = other.dimensions == variable.dimensions;
      if (is_coordinate(file, other) ||
          !(has_same_axes || are_fields_alike(*first, variable, file, other))) {
        continue;
      }
      const std::map<double, double> dates = dates_in(file, other);
      if (dates.empty() ? !has_same_axes || dimension.empty() || first->find(other.name) == nullptr
                        : std::ranges::all_of(dates, is_covered)) {
        continue;
      }
      io::refuse(file.path(),
                 fmt::format("has no variable '{}', and no other file has it for these snapshots, "
                             "so the series would be short of them; leave this file out, {}",
                             name, or_ignore_dates));
    }
  }
}

}  // namespace bw
