#pragma once

#include <array>
#include <blockwork/ids.hpp>
#include <blockwork/tiles.hpp>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

namespace bw {

inline constexpr int max_axes = 4;

// One whole number for each axis of a grid, the slowest axis first.
class Coords {
 public:
  Coords() = default;
  Coords(std::int64_t value) : Coords({value}) {}  // NOLINT(google-explicit-constructor)
  Coords(std::initializer_list<std::int64_t> values)
      : Coords(std::span(values.begin(), values.size())) {}
  explicit Coords(std::span<const std::int64_t> values);  // BadInput beyond max_axes

  int size() const { return size_; }
  std::int64_t& operator[](int axis) { return values_[axis]; }
  std::int64_t operator[](int axis) const { return values_[axis]; }
  const std::int64_t* begin() const { return values_.data(); }
  const std::int64_t* end() const { return values_.data() + size_; }
  std::int64_t product() const;

  friend bool operator==(const Coords&, const Coords&) = default;
  void serialize(auto& archive) { archive(values_, size_); }

 private:
  std::array<std::int64_t, max_axes> values_{};
  int size_ = 0;
};

// The cells from `lower` up to, but not including, `upper`.
struct Box {
  Coords lower;
  Coords upper;

  // The number of cells along each axis.
  Coords shape() const;
  std::int64_t cells() const;  // 0 if it is empty along any axis
  bool contains(const Coords& cell) const;
  // The cells that are in both, which may be none.
  Box intersect(const Box& other) const;
  friend bool operator==(const Box&, const Box&) = default;
};

// Takes a long axis, usually time, a few blocks at a time, so that a job's memory does not depend
// on the length of that axis. See Job::each_window.
struct Windows {
  int axis = 0;
  std::int64_t blocks = 1;  // along the axis, in each window
  // If set, a block that is longer than this along the axis is divided at the multiples of it.
  std::optional<std::int64_t> max_block_cells{};
};

// What an analyst declares. A job that has no grid gives only `.blocks = count`.
struct Grid {
  Coords cells{};                // along each axis; by default, one for each block
  Coords blocks{};               // along each axis; by default, one
  Coords ghost{};                // the width of the ghost layer: one number for all axes, or each
  std::vector<bool> periodic{};  // for each axis; by default, none is
  // For an axis, the first cell of every block after the first. By default, sizes are near equal.
  std::vector<std::vector<std::int64_t>> boundaries{};
  std::optional<Windows> windows{};
  // No block lies in two tiles, so the blocks along the rows are a multiple of the tiles' count,
  // and by default that count. Links, ghosts and labels cross the joins.
  std::optional<Tiles> tiles{};
};

// A grid divided into blocks. Immutable, and cheap to copy.
//
// If the grid has windows, this describes one of them. Every window has the same block ids, links
// and merges, and an id stands for other cells in each. The last window may reach past the end of
// the grid, and its blocks there have no cells.
class Decomposition {
 public:
  // Describes the first window. Throws BadInput, with the reason, if the grid cannot be divided so.
  explicit Decomposition(Grid grid);

  int axes() const { return blocks_.size(); }
  const Grid& grid() const { return *declared_; }   // all of it, with every default filled in
  const Coords& blocks() const { return blocks_; }  // along each axis, in one window
  std::uint32_t block_count() const { return block_count_; }

  // A grid without windows counts as one window.
  std::int64_t window() const { return window_.value_or(0); }
  // As first made, and for a callback outside Job::each_window, it gives the first window's bounds.
  // Those cells are only a part of the input, and reading just them is most likely a mistake.
  bool is_outside_windows() const { return declared_->windows && !window_; }
  std::int64_t window_count() const;
  std::int64_t window_of(const Coords& cell) const;    // std::out_of_range outside the grid
  Decomposition in_window(std::int64_t window) const;  // std::out_of_range if there is none
  Box window_bounds() const;                           // the cells of all its blocks

  // In the grid of blocks. This and the bounds throw std::out_of_range if there is no such block.
  Coords position(BlockId block) const;
  // These wrap along periodic axes, and throw std::out_of_range past the ends of the others.
  BlockId block_at(const Coords& position) const;
  BlockId owner(const Coords& cell) const;  // in whichever window has the cell

  // The cells that the block owns. Every cell of the grid has exactly one owner.
  Box bounds(BlockId block) const;
  // The bounds widened by the ghost layer on every side, also past the edges of the grid.
  Box ghost_bounds(BlockId block) const;

 private:
  Coords position_in_grid(const Coords& cell) const;

  std::shared_ptr<const Grid> declared_;
  std::shared_ptr<const Grid> divided_;  // the same, after Windows::max_block_cells
  Coords blocks_;
  std::uint32_t block_count_ = 0;
  std::optional<std::int64_t> window_;
};

// The blocks along a Z-order curve, for Job::order.
std::vector<BlockId> morton_order(const Decomposition& decomposition);
// The same, of these blocks only.
std::vector<BlockId> morton_order(const Decomposition& decomposition, std::vector<BlockId> blocks);

}  // namespace bw
