// Compares the axes, coordinates and units of the files of a series. Their dates are compared in
// series_dates.cpp.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <blockwork/io/series.hpp>
#include <set>

#include "io/coordinates.hpp"
#include "io/variable_layout.hpp"

namespace bw {
namespace {

DataFile file_of(const Variable& part) { return DataFile(part.layout().first_file); }

io::TimeUnits units_of(const Variable& part) {
  return io::units_of(file_of(part).variables(), part.info());
}

const io::Storage& storage_of(const DataFile& file, const VariableInfo& variable) {
  return file.index().storage[&variable - file.variables().data()];
}

[[noreturn]] void refuse(const Variable& later, const Variable& earlier, const std::string& why) {
  io::refuse(fmt::format("{} does not match {}", file_of(later).path(), file_of(earlier).path()),
             why);
}

void check_same_axes(const Variable& first, const Variable& later, int time_axis) {
  const std::vector<std::string>& names = first.dimensions();
  const std::vector<std::string>& later_names = later.dimensions();
  bool is_alike = names.size() == later_names.size();
  for (std::size_t axis = 0; is_alike && axis < names.size(); ++axis) {
    is_alike = names[axis] == later_names[axis] || names[axis].empty() ||
               std::ranges::count(later_names, names[axis]) == 0;
  }
  if (!is_alike) {
    refuse(later, first,
           fmt::format("its '{}' is on ({}) against ({}); order the axes alike (ncpdq -a)",
                       later.info().name, fmt::join(later.info().dimensions, ", "),
                       fmt::join(first.info().dimensions, ", ")));
  }
  for (int axis = first.shape().size() - 1; axis >= 0; --axis) {
    if (axis == time_axis || later.shape()[axis] == first.shape()[axis]) continue;
    refuse(later, first,
           fmt::format("its {} coordinate differs ({} points against {}); give files on the same "
                       "grid",
                       names[axis].empty() ? later_names[axis] : names[axis], later.shape()[axis],
                       first.shape()[axis]));
  }
}

// What one variable means, by the first file that says so.
class Meaning {
 public:
  // Returns how to convert a time to the units of that file. `what` names it in a refusal.
  io::Conversion compare(const Variable& variable, const std::string& what) {
    for (const char* name : {"positive", "flag_meanings"}) {
      const std::string text = io::lowered(variable.info().text(name));
      if (text.empty()) continue;
      const Variable& first = first_with_.try_emplace(name, variable).first->second;
      if (text == io::lowered(first.info().text(name))) continue;
      refuse(variable, first,
             fmt::format("its {} has {} '{}' against '{}'; convert one of them", what, name,
                         variable.info().text(name), first.info().text(name)));
    }
    const io::TimeUnits own = units_of(variable);
    if (own.units.empty() && !is_date_) return {};
    const Variable& first = first_with_.try_emplace("units", variable).first->second;
    const io::TimeUnits wanted = units_of(first);
    is_date_ = io::lowered(wanted.units).find(" since ") != std::string::npos;
    if (is_date_) {
      if (const auto conversion = io::time_conversion(own, wanted)) return *conversion;
    } else if (spellings_.contains(own.units) || same_units(own.units, wanted.units)) {
      spellings_.insert(own.units);
      return {};
    }
    refuse(variable, first,
           fmt::format("its {} is in {} against {}; convert one of them, or if they mean the same, "
                       "write them alike (ncatted)",
                       what, own.describe(), wanted.describe()));
  }

 private:
  std::map<std::string, Variable> first_with_;  // by attribute
  std::set<std::string> spellings_;             // that were found to mean the same
  bool is_date_ = false;
};

// One coordinate, by the first file that has it.
class Coordinate {
 public:
  void compare(const DataFile& file, const VariableInfo& info) {
    const io::Storage& storage = storage_of(file, info);
    // Text is compared as labels. Any other axis that cannot be read is refused by the next line.
    const bool is_axis = info.dimensions == std::vector{info.name} && info.type != DataType::text;
    if (!storage.unreadable.empty() && !is_axis) return;
    const Variable variable = file.variable(info.name);
    const std::string what = info.name + " coordinate";
    const Variable values = io::converted(variable, meaning_.compare(variable, what));
    // Reading the 2-D coordinates of every file would take as long as a census. So they are read
    // only if they are stored otherwise than in every earlier file.
    const bool is_known =
        storage.digest != 0 && !seen_.emplace(storage.digest, units_of(variable).units).second;
    if (is_known) return;
    for (const Variable& earlier : earlier_) {
      if (io::same_values(earlier, values)) continue;
      refuse(variable, earlier,
             fmt::format("its {} has other values; give files on the same grid, with each axis "
                         "running the same way",
                         what));
    }
    if (earlier_.size() == 2) earlier_.pop_back();
    earlier_.push_back(values);
  }

 private:
  Meaning meaning_;
  // The first version, and the latest, which may have tiles that the first left out.
  std::vector<Variable> earlier_;
  std::set<std::pair<std::uint64_t, std::string>> seen_;  // digests, with their units
};

class Coordinates {
 public:
  Coordinates(int time_axis, const JoinOptions& options)
      : time_axis_(time_axis), options_(options) {}

  void compare(const Variable& part) {
    const DataFile file = file_of(part);
    std::vector<std::string> axes = part.dimensions();
    std::map<Angle, std::vector<std::pair<Coordinate*, const VariableInfo*>>> angles;
    const auto compare = [&](Coordinate& coordinate, const VariableInfo& info) {
      coordinate.compare(file, info);
      if (const auto angle = angle_of(info)) angles[*angle].emplace_back(&coordinate, &info);
    };
    for (int axis = part.shape().size() - 1; axis >= 0; --axis) {
      const VariableInfo* own = file.find(axes[axis]);
      if (axis != time_axis_ && own != nullptr && own->dimensions == std::vector{axes[axis]}) {
        compare(of_axes_[axis], *own);
      }
    }
    axes.erase(axes.begin() + time_axis_);
    const auto is_in_space = [&](const std::string& axis) {
      return std::ranges::count(axes, axis) > 0;
    };
    for (const VariableInfo& info : file.variables()) {
      if (io::holds_labels(file.index(), info) && is_in_space(info.dimensions[0])) {
        compare_labels(part, info.name, storage_of(file, info).digest);
      }
    }
    // A file of one snapshot has no way to say that its depths move with the surface.
    const bool is_snapshot = part.layout().segments[0].axes[time_axis_] == Variable::new_axis;
    for (const VariableInfo& info : file.variables()) {
      if (std::ranges::count(options_.coordinates, info.name) > 0 ||
          (storage_of(file, info).is_auxiliary_coordinate &&
           std::ranges::all_of(info.dimensions, is_in_space) && &info != &part.info() &&
           !(is_snapshot && info.shape.size() > 2))) {
        compare(others_[info.name], info);
      }
    }
    // Longitudes that no earlier file has under their name are compared with the first file's.
    for (const auto& [angle, own] : angles) {
      std::vector<Coordinate*>& known = angles_[angle];
      const auto is_known = [&](const auto& each) {
        return std::ranges::count(known, each.first) > 0;
      };
      if (!known.empty() && std::ranges::none_of(own, is_known))
        known[0]->compare(file, *own[0].second);
      for (const auto& each : own) {
        if (!is_known(each)) known.push_back(each.first);
      }
    }
  }

 private:
  void compare_labels(const Variable& part, const std::string& name, std::uint64_t digest) {
    const auto [entry, is_first] = labels_.try_emplace(name, part, digest);
    if (is_first || (digest != 0 && digest == entry->second.second)) return;
    refuse(part, entry->second.first,
           fmt::format("its {} coordinate has other text, or stores it otherwise; give files that "
                       "have the same labels in the same order, or join them with xarray",
                       name));
  }

  int time_axis_;
  const JoinOptions& options_;
  std::map<int, Coordinate> of_axes_;  // by place, since the files may name a dimension otherwise
  std::map<std::string, Coordinate> others_;
  std::map<std::string, std::pair<Variable, std::uint64_t>> labels_;  // first part, and digest
  std::map<Angle, std::vector<Coordinate*>> angles_;                  // among those
};

Variable compare_and_join(const std::vector<Variable>& parts, int axis,
                          const JoinOptions& options) {
  if (parts.empty() || axis < 0 || axis >= parts[0].shape().size()) {
    throw std::invalid_argument("a Series needs a variable that has that axis");
  }
  Coordinates coordinates(axis, options);
  Meaning meaning;
  std::vector<Variable> converted;
  for (const Variable& part : parts) {
    if (part.layout().segments.size() != 1) {
      throw std::invalid_argument("each part of a Series must come from one file");
    }
    check_same_axes(parts[0], part, axis);
    coordinates.compare(part);
    converted.push_back(io::converted(part, meaning.compare(part, "'" + part.info().name + "'")));
  }
  return Variable::join(converted, axis);
}

}  // namespace

Series::Series(const std::vector<Variable>& parts, int axis, const JoinOptions& options)
    : axis_(axis),
      ignore_dates_(options.ignore_dates),
      values_(compare_and_join(parts, axis, options)) {
  read_times(parts);
  explain_lack_of_dates();
  if (ignore_dates_) return;
  check_dates_rise();
  look_for_gaps();
}

}  // namespace bw
