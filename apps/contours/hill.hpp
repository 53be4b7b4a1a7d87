#pragma once

// The closed contours around one maximum: step 3 of docs/spec/contours.md, and the tests of step 5
// that concern cells. No other contour can be an eddy's, so none is traced.

#include "contours/ring.hpp"

namespace contours {

struct Cell {
  int row = 0;
  int column = 0;  // It has no jump at the seam.
};

class Hill {
 public:
  // The plane must outlive it. Level `k` is the height `k * step`.
  Hill(const Lattice& lattice, const Plane& height, double step, std::int64_t max_cells);

  // Looks at the plane anew, and gives its maxima from south to north. Of those that touch, it
  // gives one. Cells stay taken from the last search if `keeps_taken`, as for the other polarity.
  std::vector<Cell> find_peaks(bool keeps_taken);

  // Gathers the cells that are joined to a peak, a level at a time, for as long as they are not too
  // many, and none of them is on the coast, is another maximum, or is taken.
  void grow(Cell peak);

  // The levels that the last call of grow() has reached. There are none if these are out of order.
  std::int64_t lowest_level() const { return lowest_level_; }
  std::int64_t highest_level() const { return highest_level_; }
  std::int64_t cells_above(std::int64_t level) const { return stage_at(level).cells; }

  // Gives the contour at one of those levels, anticlockwise, and returns how many cells it
  // encloses. That is more than cells_above() if it surrounds a hollow.
  std::int64_t trace(std::int64_t level, Ring& ring) const;

  // Keeps later hills out of the cells above one of those levels.
  void take(std::int64_t level);

 private:
  // What has been gathered at `level` and, until the next stage, below it.
  struct Stage {
    std::int64_t level = 0;
    std::int64_t cells = 0;
    Cell easternmost;
  };
  // A cell that joins at any level below `height`.
  struct Candidate {
    double height = 0;
    Cell cell;
  };
  enum class Maximum : std::uint8_t { none, unlisted, listed, of_this_hill };
  // What is known of a cell. It fits a byte, since waiting for memory is most of a hill's time.
  struct Marks {
    Maximum maximum : 2 = Maximum::none;
    bool is_queued : 1 = false;
    bool is_gathered : 1 = false;
    bool is_taken : 1 = false;
  };

  Marks& marks(Cell cell) { return marks_[height_.index(cell.row, cell.column)]; }
  double at(Cell cell) const { return height_.at(cell.row, cell.column); }
  double height_of(std::int64_t level) const { return static_cast<double>(level) * step_; }
  std::int64_t level_below(double height) const;
  const Stage& stage_at(std::int64_t level) const;
  void mark_plateau(Cell first, Maximum state);
  void descend(Cell peak);
  bool gather(Cell cell);

  Lattice lattice_;
  const Plane& height_;
  double step_;
  std::int64_t max_cells_;
  std::vector<Marks> marks_;
  std::vector<Cell> maxima_;

  std::vector<Cell> plateau_;
  std::vector<Marks*> queued_;
  std::vector<Cell> cells_;  // in the order in which they were gathered
  std::vector<Candidate> frontier_;
  std::vector<Stage> stages_;
  Cell easternmost_;
  int westernmost_column_ = 0;
  std::int64_t lowest_level_ = 0;
  std::int64_t highest_level_ = 0;
};

}  // namespace contours
