// A table of Statistics is an array of doubles. Each row has the first and the last position along
// each axis, and then for each field the sum, the minimum, the maximum, and the remainders of those
// two; see Summary.

#include <blockwork/algorithms/label.hpp>
#include <blockwork/detail/divisor.hpp>
#include <cmath>

#include "algorithms/components/strides.hpp"

namespace bw {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

// The nearest double to a number, and what that lacks. Such pairs are in the order of the numbers.
using Exact = std::pair<double, double>;

Exact exact(auto number) {
  const auto nearest = static_cast<double>(number);
  if constexpr (std::is_integral_v<decltype(number)>) {
    return {nearest, static_cast<double>(static_cast<long double>(number) - nearest)};
  } else {
    return {nearest, 0};
  }
}

struct RowFormat {
  int axes;
  std::size_t fields;

  std::size_t field(std::size_t index) const { return 2 * axes + 5 * index; }
  std::size_t width() const { return field(fields); }

  static double* rows_of(const Bytes& table) { return reinterpret_cast<double*>(table.data()); }

  // Of regions that have no cells yet.
  Bytes new_table(std::size_t rows) const {
    std::vector<double> empty;
    for (int axis = 0; axis < axes; ++axis) empty.insert(empty.end(), {infinity, -infinity});
    for (std::size_t i = 0; i < fields; ++i)
      empty.insert(empty.end(), {0, infinity, -infinity, 0, 0});
    Bytes table(rows * width() * sizeof(double));
    for (std::size_t row = 0; row < rows; ++row) {
      std::ranges::copy(empty, rows_of(table) + row * width());
    }
    return table;
  }

  void add(double* total, const double* row) const {
    for (int axis = 0; axis < axes; ++axis, total += 2, row += 2) widen(total, row[0], row[1]);
    for (std::size_t i = 0; i < fields; ++i, total += 5, row += 5) {
      add_summary(total, {row[0], row[1], row[2], row[3], row[4]});
    }
  }

  static void add_summary(double* total, const Summary<double>& more) {
    total[0] += more.sum;
    std::tie(total[1], total[3]) =
        std::min(Exact(total[1], total[3]), Exact(more.min, more.min_remainder));
    std::tie(total[2], total[4]) =
        std::max(Exact(total[2], total[4]), Exact(more.max, more.max_remainder));
  }

  static void widen(double* range, double least, double greatest) {
    range[0] = std::min(range[0], least);
    range[1] = std::max(range[1], greatest);
  }

  Summary<double> summary(const double* row, std::size_t index) const {
    const double* values = row + field(index);
    if (values[1] > values[2]) return {values[0], NAN, NAN};
    return {values[0], values[1], values[2], values[3], values[4]};
  }
};

// Adds the cells of a run to a sum, a minimum and a maximum. No comparison with NaN holds, so the
// last two leave it out by themselves.
template <class T>
void add_cells(const T* cells, std::int64_t stride, std::uint32_t count, double* totals) {
  double sum = 0;
  using Limits = std::numeric_limits<T>;
  T least = Limits::has_infinity ? Limits::infinity() : Limits::max();
  T greatest = Limits::has_infinity ? -Limits::infinity() : Limits::min();
  for (std::uint32_t i = 0; i < count; ++i) {
    const T value = cells[i * stride];
    sum += std::isnan(value) ? 0 : static_cast<double>(value);
    least = value < least ? value : least;
    greatest = value > greatest ? value : greatest;
  }
  if constexpr (Limits::digits <= std::numeric_limits<double>::digits) {  // so no remainders
    totals[0] += sum;
    RowFormat::widen(totals + 1, least, greatest);
  } else {
    const auto [min, min_remainder] = exact(least);
    const auto [max, max_remainder] = exact(greatest);
    RowFormat::add_summary(totals, {sum, min, max, min_remainder, max_remainder});
  }
}

// Finds where runs lie, in the grid and in an array, without a branch on where their rows end.
class RunPlaces {
 public:
  RunPlaces(const RunLayout& layout, const Box& array)
      : layout_(layout), origin_(Values::offset_in(array, layout.box().lower)) {
    const Coords shape = layout.box().shape();
    for (std::int64_t axis = shape.size() - 1, stride = 1; axis >= 0; --axis) {
      divisors_[axis] = detail::Divisor(layout.stride(axis));
      array_strides_[axis] = stride;
      stride *= array.upper[axis] - array.lower[axis];
    }
  }

  // Returns the index in the array of the run's first cell. Widens `ranges`, which has a first and
  // a last position for each axis, to hold the run.
  std::int64_t locate(const LabelRun& run, double* ranges) const {
    const Coords& lower = layout_.box().lower;
    std::int64_t index = origin_;
    std::uint32_t rest = run.begin;
    for (int axis = 0; axis < lower.size(); ++axis) {
      const std::uint32_t steps = divisors_[axis].quotient(rest);
      rest -= steps * layout_.stride(axis);
      index += steps * array_strides_[axis];
      const std::int64_t first = lower[axis] + steps;
      const std::int64_t last = first + (axis == layout_.row_axis() ? run.cells() - 1 : 0);
      RowFormat::widen(ranges + 2 * axis, static_cast<double>(first), static_cast<double>(last));
    }
    return index;
  }

 private:
  const RunLayout& layout_;
  std::int64_t origin_;
  std::array<detail::Divisor, max_axes> divisors_;
  std::array<std::int64_t, max_axes> array_strides_{};
};

struct RowPlace {
  std::int64_t id;
  std::uint32_t table;
  std::uint32_t row;
};

// Each table is sorted, so merging them is quicker than sorting, and takes next to no time where
// they already follow each other.
std::vector<RowPlace> sorted_by_id(std::span<const RegionTable> tables) {
  std::vector<std::size_t> starts{0};
  for (const RegionTable& table : tables) starts.push_back(starts.back() + table.regions.size());
  std::vector<RowPlace> places;
  places.reserve(starts.back());
  for (std::uint32_t table = 0; table < tables.size(); ++table) {
    for (std::uint32_t row = 0; const Component& region : tables[table].regions) {
      places.push_back({region.id, table, row++});
    }
  }
  const auto at = [&](std::size_t table) {
    return places.begin() + static_cast<std::ptrdiff_t>(starts[std::min(table, tables.size())]);
  };
  for (std::size_t width = 1; width < tables.size(); width *= 2) {
    for (std::size_t first = 0; first + width < tables.size(); first += 2 * width) {
      const auto middle = at(first + width);
      const auto end = at(first + 2 * width);
      if (middle == at(first) || middle == end || middle[-1].id < middle->id) continue;
      std::ranges::inplace_merge(at(first), middle, end, {}, &RowPlace::id);
    }
  }
  return places;
}

}  // namespace

Bytes RegionStatistics::measure(const RunLayout& layout, std::span<const LabelRun> runs,
                                std::uint32_t components, std::span<const Values> fields) const {
  const RowFormat format{axes_, fields_};
  Bytes table = format.new_table(components);
  double* const rows = RowFormat::rows_of(table);
  for (std::size_t field = 0; field < fields_; ++field) {
    const std::int64_t stride = components::row_stride(fields[field], layout);
    const RunPlaces places(layout, fields[field].box());
    fields[field].visit([&](auto cells) {
      // The cells have usually left the cache, so it asks for those of many runs before it adds
      // any.
      std::array<std::int64_t, 32> firsts;
      for (std::size_t done = 0; done < runs.size(); done += firsts.size()) {
        const auto batch = runs.subspan(done, std::min(firsts.size(), runs.size() - done));
        for (std::size_t i = 0; i < batch.size(); ++i) {
          if (batch[i].component == LabelRun::no_component) continue;
          firsts[i] = places.locate(batch[i], rows + batch[i].component * format.width());
          __builtin_prefetch(&cells[firsts[i]]);
          __builtin_prefetch(&cells[firsts[i] + (batch[i].cells() - 1) * stride]);
        }
        for (std::size_t i = 0; i < batch.size(); ++i) {
          if (batch[i].component == LabelRun::no_component) continue;
          add_cells(&cells[firsts[i]], stride, batch[i].cells(),
                    rows + batch[i].component * format.width() + format.field(field));
        }
      }
    });
  }
  return table;
}

Regroup RegionStatistics::regroup() const {
  return [format = RowFormat{axes_, fields_}](std::span<const Bytes> tables,
                                              std::span<const std::uint32_t> group_of,
                                              std::uint32_t groups) {
    const std::size_t width = format.width();
    Bytes totals = format.new_table(groups);
    auto next = group_of.begin();
    for (const Bytes& table : tables) {
      for (std::size_t at = 0; at < table.size() / sizeof(double); at += width) {
        const std::uint32_t group = *next++;
        if (group == LabelRun::no_component) continue;
        format.add(RowFormat::rows_of(totals) + group * width, RowFormat::rows_of(table) + at);
      }
    }
    return totals;
  };
}

std::vector<Region<Statistics>> RegionStatistics::take(Labelling& labelling) const {
  const RegionColumns all = columns(labelling.take_regions());
  const Coords origin{std::vector<std::int64_t>(axes_)};
  std::vector<Region<Statistics>> regions;
  regions.reserve(all.id.size());
  for (std::size_t i = 0; i < all.id.size(); ++i) {
    Statistics statistics{origin, origin};
    for (int axis = 0; axis < axes_; ++axis) {
      statistics.first[axis] = all.first[axis][i];
      statistics.last[axis] = all.last[axis][i];
    }
    for (const auto& [sum, min, max, min_remainder, max_remainder] : all.fields) {
      statistics.fields.push_back({sum[i], min[i], max[i], min_remainder[i], max_remainder[i]});
    }
    const std::int64_t track = all.track.empty() ? no_label : all.track[i];
    regions.push_back({all.id[i], all.cells[i], track, std::move(statistics)});
  }
  return regions;
}

RegionColumns RegionStatistics::columns(std::span<const RegionTable> tables) const {
  const RowFormat format{axes_, fields_};
  const std::vector<RowPlace> places = sorted_by_id(tables);
  RegionColumns all;
  const auto reserve = [&](auto&... columns) { (columns.reserve(places.size()), ...); };
  reserve(all.id, all.cells, all.track);
  for (int axis = 0; axis < axes_; ++axis) {
    reserve(all.first.emplace_back(), all.last.emplace_back());
  }
  all.fields.resize(fields_);
  for (auto& field : all.fields)
    reserve(field.sum, field.min, field.max, field.min_remainder, field.max_remainder);

  for (const RowPlace& place : places) {
    const RegionTable& table = tables[place.table];
    const double* row = RowFormat::rows_of(table.measures) + place.row * format.width();
    all.id.push_back(place.id);
    all.cells.push_back(table.regions[place.row].cells);
    if (!table.tracks.empty()) all.track.push_back(table.tracks[place.row]);
    for (int axis = 0; axis < axes_; ++axis) {
      all.first[axis].push_back(static_cast<std::int64_t>(row[2 * axis]));
      all.last[axis].push_back(static_cast<std::int64_t>(row[2 * axis + 1]));
    }
    for (std::size_t field = 0; field < fields_; ++field) {
      const Summary<double> summary = format.summary(row, field);
      all.fields[field].sum.push_back(summary.sum);
      all.fields[field].min.push_back(summary.min);
      all.fields[field].max.push_back(summary.max);
      all.fields[field].min_remainder.push_back(summary.min_remainder);
      all.fields[field].max_remainder.push_back(summary.max_remainder);
    }
  }
  return all;
}

}  // namespace bw
