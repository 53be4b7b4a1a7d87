#include "grids/ranges.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <regex>

namespace bw {
namespace {

using enum ModelAxes::Axis;

constexpr std::array<std::string_view, 4> axis_names{"time", "depth", "y", "x"};

[[noreturn]] void refuse(const Selection& selection, int axis, const std::string& why) {
  const auto [from, to] = selection.ranges[axis].value_or(Selection::Range());
  throw BadInput(
      fmt::format("--select {}={} {}", axis_names[axis], from == to ? from : from + ":" + to, why));
}

std::optional<double> number_in(const std::string& text) {
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  return !text.empty() && *end == '\0' && !std::isnan(number) ? std::optional(number)
                                                              : std::nullopt;
}

// From the year on, as many fields as the text has. They are not checked against a calendar, so
// "02-30" ends February in any. There are none unless it is a date.
using Date = std::vector<int>;
Date date_in(const std::string& text) {
  static const std::regex pattern(
      R"((\d{1,6})(?:-(\d\d?)(?:-(\d\d?)(?:[T ](\d\d?)(?::(\d\d)(?::(\d\d)(?:\.0*)?)?)?Z?)?)?)?)");
  constexpr std::array<std::pair<int, int>, 6> limits{
      {{0, 999'999}, {1, 12}, {1, 31}, {0, 23}, {0, 59}, {0, 59}}};
  std::smatch fields;
  Date date;
  if (text.size() > 40 || !std::regex_match(text, fields, pattern)) return {};
  for (std::size_t i = 0; i < limits.size() && fields[i + 1].matched; ++i) {
    date.push_back(std::stoi(fields[i + 1]));
    if (date[i] < limits[i].first || date[i] > limits[i].second) return {};
  }
  return date;
}

std::string trimmed(const std::string& text) {
  const std::size_t first = std::min(text.find_first_not_of(' '), text.size());
  return text.substr(first, text.find_last_not_of(' ') + 1 - first);
}

// A time of day has colons too, so the range is divided where that leaves two proper ends.
std::optional<Selection::Range> range_in(const std::string& text, bool may_be_dates) {
  const auto is_end = [&](const std::string& end) {
    return end.empty() || number_in(end) || (may_be_dates && !date_in(end).empty());
  };
  if (!text.empty() && is_end(text)) return {{text, text}};
  for (std::size_t at = text.find(':'); at != std::string::npos; at = text.find(':', at + 1)) {
    const Selection::Range range{trimmed(text.substr(0, at)), trimmed(text.substr(at + 1))};
    if (is_end(range.from) && is_end(range.to)) return range;
  }
  return std::nullopt;
}

// The same, but digits may also run together as in the names of files, from 202001 to
// 20200131235959.
Date typed_date(const std::string& text) {
  if (text.size() < 6 || text.size() > 14 || text.size() % 2 != 0 ||
      text.find_first_not_of("0123456789") != std::string::npos) {
    return date_in(text);
  }
  std::string apart = text.substr(0, 4);
  for (std::size_t at = 4; at < text.size(); at += 2)
    apart += "--T::"[at / 2 - 2] + text.substr(at, 2);
  return date_in(apart);
}

// Infinite if there is no step but 0.
double least_step(std::span<const double> values) {
  double least = INFINITY;
  for (std::size_t i = 1; i < values.size(); ++i) {
    if (values[i] != values[i - 1]) least = std::min(least, std::abs(values[i] - values[i - 1]));
  }
  return least;
}

// A float is printed with seven digits, so an end that was copied from a listing may be so far off.
constexpr double printed_precision = 5e-7;
constexpr double float_precision = 0x1p-24;

std::vector<bool> snapshots_between(double from, double to, const ModelAxes& axes) {
  const double step = least_step(axes.time.values);
  std::vector<bool> is_in(axes.snapshots);
  for (std::int64_t t = 0; t < axes.snapshots; ++t) {
    const double value = axes.time.values[t];
    const double stored = axes.time_errors.empty() ? 0 : axes.time_errors[t];
    const double summed = 1e-12 * std::max(std::abs(value), std::isinf(step) ? 0 : step);
    const double slack =
        std::min(stored * (printed_precision / float_precision) + summed, step / 4);
    is_in[t] = from - slack <= value && value <= to + slack;
  }
  return is_in;
}

// A number is a value of the coordinate, unless it may be a date and only that selects anything.
std::vector<bool> selected_snapshots(const Selection& selection, const ModelAxes& axes) {
  const auto [from, to] = selection.ranges[time_axis].value_or(Selection::Range());
  const auto both = [&, ends = std::array{from, to}](const auto& is_so) {
    return std::ranges::all_of(ends, [&](auto& end) { return end.empty() || is_so(end); });
  };
  const bool are_numbers = both(number_in);
  const bool are_dates = both([&](auto& end) {
    const Date date = typed_date(end);
    return date.size() > 1 || (!date.empty() && (!are_numbers || end.size() == 4));
  });
  if (!are_numbers && !are_dates) refuse(selection, time_axis, "has a date and a number");
  if (axes.time.values.empty())
    refuse(selection, time_axis, "needs times, and the files lack them");
  if (!are_numbers && axes.dates.empty()) {
    refuse(selection, time_axis, "has dates, and the files' times name none; give their numbers");
  }
  const double least = number_in(from).value_or(-INFINITY);
  const double greatest = number_in(to).value_or(INFINITY);
  std::vector<bool> by_value =
      are_numbers ? snapshots_between(least, greatest, axes) : std::vector<bool>(axes.snapshots);
  if (!are_dates || axes.dates.empty()) return by_value;
  const auto has_whole_year = [](const std::string& end) {
    return std::min(end.find('-'), end.size()) > 2;
  };
  if (!both(has_whole_year) && date_in(axes.dates.front()) > Date{1000}) {
    refuse(selection, time_axis,
           "has a date that does not begin with its year; write it as 2020-01-31");
  }
  std::vector<bool> by_date(axes.snapshots);
  const Date first = typed_date(from);
  Date last = typed_date(to);
  const bool is_beyond_values = (first.size() > 1 && least < std::ranges::min(axes.time.values)) ||
                                (last.size() > 1 && greatest > std::ranges::max(axes.time.values));
  last.resize(6, INT32_MAX);  // the end of its year, month or day
  for (std::int64_t t = 0; t < axes.snapshots; ++t) {
    const Date date = date_in(axes.dates[t]);
    by_date[t] = first <= date && date <= last;
  }
  if (std::ranges::count(by_value, true) == 0 || by_value == by_date) return by_date;
  if (std::ranges::count(by_date, true) == 0 && !is_beyond_values) return by_value;
  if (std::max(from.size(), to.size()) > 4) {
    refuse(
        selection, time_axis,
        fmt::format("may mean dates or {}; write a date as 2020-01-31, or a number as 20200131.0",
                    axes.time.units));
  }
  refuse(selection, time_axis,
         fmt::format("may mean years or {}; write a year as 2019-01:2019-12, or a number as 2019.0",
                     axes.time.units));
}

std::string extent_of(const Coordinate1D& along, std::span<const std::string> dates) {
  if (!dates.empty()) return fmt::format("{} to {}", dates.front(), dates.back());
  return trimmed(
      fmt::format("{:.9g} to {:.9g} {}", along.values.front(), along.values.back(), along.units));
}

}  // namespace

Selection Selection::parse(const std::string& text) {
  Selection selection;
  for (std::size_t start = 0, end = 0; start <= text.size(); start = end + 1) {
    end = std::min(text.find(',', start), text.size());
    const std::string item = text.substr(start, end - start);
    const std::size_t equals = item.find('=');
    const auto* const name = std::ranges::find(axis_names, trimmed(item.substr(0, equals)));
    const auto range = range_in(trimmed(item.substr(equals + 1)), name == axis_names.begin());
    if (name == axis_names.end() || !range) {
      throw BadInput(fmt::format(
          "--select takes ranges of time, depth, y and x, as in time=2019-02:2019-06-15,y=-50:-30, "
          "and '{}' is none",
          item));
    }
    if (std::exchange(selection.ranges[name - axis_names.begin()], range)) {
      throw BadInput(fmt::format("--select has two ranges of {}; give one", *name));
    }
  }
  return selection;
}

namespace grids {

Interval::Interval(const Selection& selection, ModelAxes::Axis axis, const ModelAxes& axes) {
  const Selection::Range range = selection.ranges[axis].value_or(Selection::Range());
  from_ = number_in(range.from).value_or(-INFINITY);
  to_ = number_in(range.to).value_or(INFINITY);
  is_of_longitudes_ = axis == x_axis && axes.spherical && !(std::isinf(from_) && std::isinf(to_));
  if (is_of_longitudes_ && !std::isfinite(to_ - from_)) {
    refuse(selection, axis, "needs both ends, since longitudes go around");
  }
  if (axis == depth_axis || !axes.curvilinear) {
    least_step_ = least_step((axis == depth_axis ? axes.depth
                              : axis == y_axis   ? axes.y
                                                 : axes.x)
                                 .values);
  }
  if (from_ <= to_) return;
  is_of_longitudes_ ? void(to_ += 360 * std::ceil((from_ - to_) / 360)) : std::swap(from_, to_);
}

// A coordinate that was stored as a float still equals the end that it was rounded from, and
// the one that it is printed as.
bool Interval::holds(double value) const {
  const double slack = std::max(6e-8 * std::max(std::abs(value), is_of_longitudes_ ? 360 : 1e-4),
                                std::min(printed_precision * std::abs(value), least_step_ / 4));
  if (is_of_longitudes_) value -= 360 * std::floor((value + slack - from_) / 360);
  return from_ - slack <= value && value <= to_ + slack;
}

std::optional<IndexRange> range_around(const std::vector<bool>& is_marked, bool is_closed) {
  const std::int64_t size = std::ssize(is_marked);
  std::vector<std::int64_t> marked;
  for (std::int64_t i = 0; i < size; ++i) {
    if (is_marked[i]) marked.push_back(i);
  }
  if (marked.empty()) return std::nullopt;
  IndexRange best{marked.front(), marked.back() - marked.front() + 1};
  for (std::size_t i = 1; is_closed && i < marked.size(); ++i) {
    const IndexRange around{marked[i], marked[i - 1] + size - marked[i] + 1};
    if (around.count < best.count) best = around;
  }
  return best;
}

IndexRange selected_range(const Selection& selection, ModelAxes::Axis axis, const ModelAxes& axes) {
  if (!selection.ranges[axis]) return {0, axes.shape()[axis]};
  const Coordinate1D& along = *std::array{&axes.time, &axes.depth, &axes.y, &axes.x}[axis];
  std::vector<bool> is_in = axis == time_axis ? selected_snapshots(selection, axes)
                                              : std::vector<bool>(along.values.size());
  const auto is_hole = [&](std::int64_t i) { return along.place_of(i) == Coordinate1D::in_hole; };
  if (axis != time_axis) {
    const Interval interval(selection, axis, axes);
    for (std::int64_t i = 0; i < std::ssize(is_in); ++i)
      is_in[i] = interval.holds(along.values[i]) && !is_hole(i);
  }
  const std::optional<IndexRange> range = range_around(is_in, axis == x_axis && axes.periodic());
  const std::string extent =
      extent_of(along, std::span(axes.dates).first(axis == time_axis ? axes.dates.size() : 0));
  if (!range) refuse(selection, axis, "selects nothing, since the files go from " + extent);
  for (std::int64_t i = range->first; i < range->first + range->count; ++i) {
    if (is_in[i % std::ssize(is_in)] || is_hole(i)) continue;
    refuse(
        selection, axis,
        fmt::format("selects separate parts of the files, which go from {}; select one", extent));
  }
  return *range;
}

}  // namespace grids
}  // namespace bw
