#pragma once

// Arrays of accumulators, and the vectorized loops that add rows of cells to them.

#include <blockwork/kernel.hpp>

#include "algorithms/statistics/accumulators.hpp"

namespace bw::statistics {

// An array of one kind of accumulator; see accumulators.hpp.
template <class Kind>
struct Planes {
  using Sums = typename Kind::Sums;
  using Number = typename Sums::value_type;
  static constexpr std::size_t count = Kind::empty.size();

  static std::vector<Number> make(std::size_t cells) {
    std::vector<Number> numbers;
    numbers.reserve(count * cells);
    for (const Number number : Kind::empty) numbers.insert(numbers.end(), cells, number);
    return numbers;
  }
  static Planes in(Numbers& numbers) {
    auto* typed = std::get_if<std::vector<Number>>(&numbers);
    if (typed == nullptr) throw BadInput("blocks gave a reduction cells of different types");
    return {typed->data(), typed->size() / count};
  }
  static Planes at(void* first, std::size_t cells) { return {static_cast<Number*>(first), cells}; }

  [[gnu::always_inline]] Sums get(std::size_t cell) const {
    Sums sums;
    for (std::size_t i = 0; i < count; ++i) sums[i] = first[i * stride + cell];
    return sums;
  }
  [[gnu::always_inline]] void set(std::size_t cell, const Sums& sums) const {
    for (std::size_t i = 0; i < count; ++i) first[i * stride + cell] = sums[i];
  }
  Planes from(std::size_t cell) const { return {first + cell, stride}; }

  Number* first;
  std::size_t stride;
};

// Here and below, `weights` is read only by the kinds that take a weight.
template <class Kind, class T>
[[gnu::always_inline]] inline void add_one(typename Kind::Sums& sums, const T* row,
                                           const double* weights, std::size_t i) {
  if constexpr (requires { Kind::add(sums, row[i], weights[i]); }) {
    Kind::add(sums, row[i], weights[i]);
  } else {
    Kind::add(sums, row[i]);
  }
}

template <class Kind, class T>
[[gnu::always_inline]] inline void add_each_inline(Planes<Kind> to, const T* row,
                                                   const double* weights, std::size_t first,
                                                   std::size_t size) {
#pragma GCC ivdep
  for (std::size_t i = 0; i < size; ++i) {
    typename Kind::Sums sums = to.get(i);
    add_one<Kind>(sums, row, weights, first + i);
    to.set(i, sums);
  }
}

template <class Kind>
[[gnu::always_inline]] inline void merge_each_inline(Planes<Kind> to, Planes<Kind> later,
                                                     std::size_t size) {
#pragma GCC ivdep
  for (std::size_t i = 0; i < size; ++i) {
    typename Kind::Sums sums = to.get(i);
    Kind::merge(sums, later.get(i));
    to.set(i, sums);
  }
}

// Adds each cell of a row to its own accumulator.
template <class Kind, class T>
BW_KERNEL void add_each(Planes<Kind> to, std::span<const T> row, const double* weights) {
  add_each_inline(to, row.data(), weights, 0, row.size());
}

template <class Kind>
BW_KERNEL void merge_each(Planes<Kind> to, Planes<Kind> later) {
  merge_each_inline(to, later, to.stride);
}

// Adds all cells of a row to the first accumulator. A long row goes through a fixed number of
// lanes, so that the order of the additions is the same on every processor.
template <class Kind, class T>
BW_KERNEL void add_all(Planes<Kind> to, std::span<const T> row, const double* weights) {
  constexpr std::size_t lane_count = 16;
  typename Kind::Sums sums = to.get(0);
  std::size_t next = 0;
  if (row.size() >= 4 * lane_count) {
    std::array<typename Planes<Kind>::Number, Planes<Kind>::count * lane_count> numbers{};
    const Planes<Kind> lanes{numbers.data(), lane_count};
    for (std::size_t lane = 0; lane < lane_count; ++lane) lanes.set(lane, Kind::empty);
    for (; next + lane_count <= row.size(); next += lane_count) {
      add_each_inline(lanes, row.data(), weights, next, lane_count);
    }
    for (std::size_t half = lane_count / 2; half > 0; half /= 2) {
      merge_each_inline(lanes, lanes.from(half), half);
    }
    Kind::merge(sums, lanes.get(0));
  }
  for (; next < row.size(); ++next) add_one<Kind>(sums, row.data(), weights, next);
  to.set(0, sums);
}

// Calls `use` with the accumulator for cells of type T.
template <class T>
void with_kind(Accumulator accumulator, const auto& use) {
  switch (accumulator) {
    case Accumulator::total:
      return use(Total());
    case Accumulator::count:
      return use(Count());
    case Accumulator::mean:
      return use(Mean());
    case Accumulator::weighted_mean:
      return use(WeightedMean());
    case Accumulator::variance:
      return use(Variance());
    case Accumulator::weighted_variance:
      return use(WeightedVariance());
    case Accumulator::min:
      return use(Extreme<T, true>());
    case Accumulator::max:
      return use(Extreme<T, false>());
  }
}

// The same for the accumulators that `numbers` holds.
void with_kind_of(const Numbers& numbers, Accumulator accumulator, const auto& use) {
  std::visit([&]<class T>(const std::vector<T>&) { with_kind<T>(accumulator, use); }, numbers);
}

}  // namespace bw::statistics
