#pragma once

#include <array>
#include <blockwork/ids.hpp>
#include <cstdint>
#include <initializer_list>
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

  Coords shape() const;
  std::int64_t cells() const;  // 0 if it is empty along any axis
  bool contains(const Coords& cell) const;
  Box intersect(const Box& other) const;
  friend bool operator==(const Box&, const Box&) = default;
};

// What an analyst declares. A job that has no grid gives only `.blocks = count`.
struct Grid {
  Coords cells{};                // along each axis; by default, one for each block
  Coords blocks{};               // along each axis; by default, one
  Coords ghost{};                // the width of the ghost layer: one number for all axes, or each
  std::vector<bool> periodic{};  // for each axis; by default, none is
  // For an axis, the first cell of every block after the first. By default, sizes are near equal.
  std::vector<std::vector<std::int64_t>> cuts{};
};

// A grid cut into blocks.
class Decomposition {
 public:
  explicit Decomposition(Grid grid);  // BadInput if it cannot be cut as declared

  int axes() const { return grid_.cells.size(); }
  const Grid& grid() const { return grid_; }  // with every default filled in
  std::uint32_t block_count() const { return block_count_; }

  // In the grid of blocks. This and the bounds throw std::out_of_range if there is no such block.
  Coords position(BlockId block) const;
  // These wrap along periodic axes, and throw std::out_of_range past the ends of the others.
  BlockId block_at(const Coords& position) const;
  BlockId owner(const Coords& cell) const;

  Box bounds(BlockId block) const;
  // The bounds widened by the ghost layer on every side, also past the edges of the grid.
  Box ghost_bounds(BlockId block) const;

 private:
  Grid grid_;
  std::uint32_t block_count_ = 0;
};

// The blocks along a Z-order curve, for Job::order.
std::vector<BlockId> morton_order(const Decomposition& decomposition);
// The same, of these blocks only.
std::vector<BlockId> morton_order(const Decomposition& decomposition, std::vector<BlockId> blocks);

}  // namespace bw
