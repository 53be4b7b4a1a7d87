#pragma once

#include <blockwork/grid.hpp>
#include <blockwork/serialize.hpp>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

namespace bw {
namespace detail {

// An array with its element type erased.
struct Cells {
  Box box;
  std::size_t cell_bytes;
  std::byte* data;
};

// For memory that malloc has just given out. It does nothing for a small array.
void prefer_huge_pages(void* memory, std::size_t bytes);

}  // namespace detail

// A value for each cell of a box, in C order, indexed by the coordinates of the whole grid.
// Make it over Block::ghost_bounds() to use it with Job::swap_ghosts.
// Indices are checked only in a program that is compiled with -DBLOCKWORK_CHECK_BOUNDS. An index
// outside the array then fails the job, where it would corrupt memory. That is off because it tests
// every access in the inner loops, at a cost that was not measured. Turn it on until a new job
// works. It has no journal entry; docs/tutorial.md shows its use.
template <class T>
class Array {
 public:
  // An array owns its values, and a copy copies them. The first of these has no cells.
  Array() = default;
  explicit Array(const Box& box, T fill = {}) : box_(box) {
    values_.reserve(box.cells());
    detail::prefer_huge_pages(values_.data(), values_.capacity() * sizeof(T));
    values_.assign(box.cells(), fill);
  }

  const Box& box() const { return box_; }
  // All values, ghost cells included. The span is valid until the array is assigned to or
  // destroyed.
  std::span<T> values() { return values_; }
  std::span<const T> values() const { return values_; }

  // The value of one cell, which must lie in box(). With bounds checks, std::out_of_range
  // otherwise.
  T& operator[](const Coords& cell) { return values_[offset(cell)]; }
  const T& operator[](const Coords& cell) const { return values_[offset(cell)]; }
  T& operator()(std::integral auto... cell) { return values_[offset_of(cell...)]; }
  const T& operator()(std::integral auto... cell) const { return values_[offset_of(cell...)]; }

  // For the library.
  detail::Cells cells() { return {box_, sizeof(T), reinterpret_cast<std::byte*>(values_.data())}; }
  void serialize(auto& archive) { archive(box_, values_); }

 private:
  static_assert(detail::is_packed<T>(), "cells are numbers (not bool) or structs without padding");

  std::int64_t offset(const auto& cell) const {
#ifdef BLOCKWORK_CHECK_BOUNDS
    check(cell);
#endif
    std::int64_t offset = 0;
    for (int axis = 0; axis < static_cast<int>(cell.size()); ++axis) {
      offset = offset * (box_.upper[axis] - box_.lower[axis]) + (cell[axis] - box_.lower[axis]);
    }
    return offset;
  }
  std::int64_t offset_of(auto... cell) const {
    return offset(std::array{static_cast<std::int64_t>(cell)...});
  }

  void check(const auto& cell) const {
    const auto axes = static_cast<int>(cell.size());
    if (axes != static_cast<int>(box_.lower.size())) {
      throw std::out_of_range("an Array of " + std::to_string(box_.lower.size()) +
                              " axes was indexed with " + std::to_string(axes));
    }
    for (int axis = 0; axis < axes; ++axis) {
      if (cell[axis] >= box_.lower[axis] && cell[axis] < box_.upper[axis]) continue;
      throw std::out_of_range(
          "index " + std::to_string(cell[axis]) + " on axis " + std::to_string(axis) +
          " is outside an Array from " + std::to_string(box_.lower[axis]) + " to " +
          std::to_string(box_.upper[axis] - 1) + ": use the whole grid's coordinates");
    }
  }

  Box box_;
  std::vector<T> values_;
};

}  // namespace bw
