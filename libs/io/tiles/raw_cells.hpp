#pragma once

// Where the cells of MITgcm's raw files lie. A level is a sequence of lines, each of which is one
// row of one tile.

#include "io/tiles/restated_file.hpp"

namespace bw::io {

struct RawLayout {
  // By the lengths of x and y in a .meta. Nothing for those of any other grid.
  static std::optional<RawLayout> of(std::int64_t columns, std::int64_t rows);

  std::int64_t side = 0;
  // The tiles of a facet follow each other, and each of its rows runs through all of them.
  std::vector<std::int64_t> facet_tiles;

  bool operator==(const RawLayout&) const = default;
  std::int64_t tiles() const;
  std::int64_t lines() const { return tiles() * side; }  // of a level
  std::int64_t cells() const { return lines() * side; }

  // The lines of some rows of one tile, counted through all levels.
  struct Lines {
    std::int64_t first = 0;
    std::int64_t step = 1;
    std::int64_t count = 0;
    bool ends_rows = false;  // whether the tile is the last of its facet

    std::int64_t at(std::int64_t row) const { return first + row * step; }
    std::int64_t end() const { return at(count - 1) + 1; }
  };
  // Calls `visit` with each level and tile of a box of (..., [level,] rows, i), and its part there.
  void for_each_part(const Box& box, bool has_levels,
                     const std::function<void(const Lines&, const Box&)>& visit) const;
};

// Says which cells a shrunk file has: a .bits file, or a .data file that is above 0 there.
class RawMask {
 public:
  // Counts the wet cells of each line in the first `levels`, once for all the machines of a job.
  RawMask(Variable stored, const RawLayout& layout, std::int64_t levels);

  const Variable& stored() const { return stored_; }
  std::int64_t wet_before(std::int64_t line) const { return starts_[line]; }

  // A bit for each of the first `columns` of each line, the lowest first, in whole words.
  std::vector<std::uint64_t> bits(const RawLayout::Lines& lines, std::int64_t columns) const;

 private:
  Variable stored_;
  std::int64_t side_;
  std::vector<std::int64_t> starts_;
};

// Each of these supplies a variable on (..., [level,] rows, i). `stored` has one axis.
Supplier supply_data(const Variable& stored, const RawLayout& layout, bool has_levels);
Supplier supply_shrunk(const Variable& stored, const RawLayout& layout, bool has_levels,
                       const std::shared_ptr<const RawMask>& mask);
Supplier supply_bits(const Variable& stored, const RawLayout& layout, bool has_levels);

}  // namespace bw::io
