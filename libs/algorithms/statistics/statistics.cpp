#include <fmt/format.h>

#include <algorithm>
#include <blockwork/algorithms/statistics.hpp>
#include <blockwork/kernel.hpp>
#include <cmath>

namespace bw {
namespace {

// Each lane has its own extremes, so that the loop can be vectorized. NaN fails both comparisons.
template <class T>
BW_KERNEL void widen(ValueRange& range, std::span<const T> row) {
  constexpr std::size_t lanes = 16;
  std::array<double, lanes> least{};
  std::array<double, lanes> greatest{};
  least.fill(range.min);
  greatest.fill(range.max);
  const auto add = [&](std::size_t first, std::size_t count) {
    for (std::size_t lane = 0; lane < count; ++lane) {
      const auto value = static_cast<double>(row[first + lane]);
      least[lane] = value < least[lane] ? value : least[lane];
      greatest[lane] = value > greatest[lane] ? value : greatest[lane];
    }
  };
  std::size_t first = 0;
  for (; first + lanes <= row.size(); first += lanes) add(first, lanes);
  add(first, row.size() - first);
  range = {std::ranges::min(least), std::ranges::max(greatest)};
}

bool comes_first(const RankedCell& a, const RankedCell& b) {
  return std::tie(b.value, b.remainder, a.id) < std::tie(a.value, a.remainder, b.id);
}

template <class T>
RankedCell ranked(std::int64_t id, T exact) {
  const auto value = static_cast<double>(exact);
  if constexpr (std::is_floating_point_v<T>) {
    return {id, value};
  } else {
    __extension__ using Wide = __int128;
    return {id, value, static_cast<double>(static_cast<Wide>(exact) - static_cast<Wide>(value))};
  }
}

}  // namespace

void ValueRange::add(const Values& values, const Box& cells) {
  values.for_each_row(cells, [&](const Coords&, auto row) { widen(*this, row); });
}

void ValueRange::merge(const ValueRange& other) {
  min = std::min(min, other.min);
  max = std::max(max, other.max);
}

Histogram Histogram::with_edges(std::vector<double> edges) {
  const auto is_nan = [](double edge) { return std::isnan(edge); };
  if (edges.size() < 2 || std::ranges::any_of(edges, is_nan) || !std::ranges::is_sorted(edges)) {
    throw BadInput("the edges of a histogram's bins must be two or more numbers that do not fall");
  }
  std::vector<std::int64_t> counts(edges.size() - 1);
  return {std::move(edges), std::move(counts)};
}

// The edges are exactly those that numpy.histogram would choose.
Histogram Histogram::with_even_bins(std::int64_t count, ValueRange range) {
  if (count < 1) throw BadInput(fmt::format("a histogram needs 1 bin or more, and not {}", count));
  if (range.min > range.max) range = {0, 1};
  if (range.min == range.max) range = {range.min - 0.5, range.max + 0.5};
  if (!std::isfinite(range.max - range.min)) {
    throw BadInput(
        fmt::format("the values from {} to {} cannot be divided into even bins: give "
                    "the edges of the bins",
                    range.min, range.max));
  }
  const double width = (range.max - range.min) / static_cast<double>(count);
  std::vector<double> edges(count + 1, range.max);
  for (std::int64_t i = 0; i < count; ++i) edges[i] = static_cast<double>(i) * width + range.min;
  return with_edges(std::move(edges));
}

// It first tries the bin that a value would be in if the bins were even.
void Histogram::add(const Values& values, const Box& cells) {
  const double first = edges.front();
  const double last = edges.back();
  const auto last_bin = static_cast<double>(counts.size() - 1);
  const double bins_per_unit = static_cast<double>(counts.size()) / (last - first);
  values.for_each_row(cells, [&](const Coords&, auto row) {
    for (const auto stored : row) {
      const auto value = static_cast<double>(stored);
      const bool is_inside = value >= first && value <= last;
      if (!is_inside) continue;
      const double guess = (value - first) * bins_per_unit;
      auto bin = static_cast<std::int64_t>(guess < last_bin ? guess : last_bin);
      if (value < edges[bin] || value >= edges[bin + 1]) {
        bin = std::upper_bound(edges.begin(), edges.end() - 1, value) - edges.begin() - 1;
      }
      ++counts[bin];
    }
  });
}

void Histogram::merge(const Histogram& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
}

TopCells::TopCells(std::int64_t count) : count_(count) {
  if (count < 0) throw BadInput(fmt::format("cannot find the {} largest cells", count));
}

void TopCells::add(const Values& values, const Box& cells, const Coords& grid_shape) {
  constexpr std::uint64_t min_spare_cells = 1024;
  if (count_ == 0) return;
  const Box grid{Coords(std::vector<std::int64_t>(grid_shape.size())), grid_shape};
  const auto keep_the_best = [&] {
    const auto worst = cells_.begin() + static_cast<std::ptrdiff_t>(count_) - 1;
    std::ranges::nth_element(cells_, worst, comes_first);
    threshold_ = worst->value;
    cells_.resize(count_);
  };
  values.for_each_row(cells, [&](const Coords& first, auto row) {
    const std::int64_t first_id = Values::offset_in(grid, first);
    for (std::int64_t i = 0; i < std::ssize(row); ++i) {
      if (static_cast<double>(row[i]) >= threshold_) {
        cells_.push_back(ranked(first_id + i, row[i]));
        if (cells_.size() >= count_ + std::max(count_, min_spare_cells)) keep_the_best();
      }
    }
  });
}

void TopCells::sort() {
  std::ranges::sort(cells_, comes_first);
  cells_.resize(std::min<std::uint64_t>(cells_.size(), count_));
}

void TopCells::merge(const TopCells& other) {
  const auto theirs = cells_.insert(cells_.end(), other.cells_.begin(), other.cells_.end());
  std::ranges::inplace_merge(cells_, theirs, comes_first);
  cells_.resize(std::min<std::uint64_t>(cells_.size(), count_));
}

}  // namespace bw
