#include "contours/hill.hpp"

#include <algorithm>
#include <blockwork/kernel.hpp>

namespace contours {
namespace {

// East, north, west and south: each is a left turn from the one before.
constexpr std::array<Cell, 4> directions{{{0, 1}, {1, 0}, {0, -1}, {-1, 0}}};
constexpr int south = 3;

Cell operator+(Cell cell, Cell step) { return {cell.row + step.row, cell.column + step.column}; }

// It settles a saddle. Each pair is a diagonal, so the bits are the same from every corner.
double mean_of_corners(double one, double opposite, double left, double right) {
  return ((one + opposite) + (left + right)) / 4;
}

// Whether a cell is sea, and no cell above, below or beside it in the plane's memory is higher.
BW_KERNEL void screen(const double* cells, std::int64_t width, int count, char* __restrict out) {
  for (int i = 0; i < count; ++i) {
    const double own = cells[i];
    const bool is_lower = (cells[i - width] > own) | (cells[i + width] > own) |
                          ((i > 0) & (cells[i - 1] > own)) |
                          ((i + 1 < count) & (cells[i + 1] > own));
    out[i] = static_cast<char>((own == own) & !is_lower);
  }
}

}  // namespace

Hill::Hill(const Lattice& lattice, const Plane& height, double step, std::int64_t max_cells)
    : lattice_(lattice),
      height_(height),
      step_(step),
      max_cells_(max_cells),
      marks_(height.values().size()) {}

std::vector<Cell> Hill::find_peaks(bool keeps_taken) {
  if (!keeps_taken) std::ranges::fill(marks_, Marks());
  for (const Cell cell : maxima_) marks(cell).maximum = Maximum::none;
  maxima_.clear();
  std::vector<char> may_be_maximum(lattice_.columns);
  for (int row = 0; row < lattice_.rows; ++row) {
    screen(height_.row(row), height_.width(), lattice_.columns, may_be_maximum.data());
    for (int column = 0; column < lattice_.columns; ++column) {
      if (may_be_maximum[column] == 0) continue;
      const Cell cell{row, column};
      bool is_lower = false;
      for (int k = 0; k < 9; ++k) is_lower |= at(cell + Cell{k / 3 - 1, k % 3 - 1}) > at(cell);
      if (is_lower) continue;
      marks(cell).maximum = Maximum::unlisted;
      maxima_.push_back(cell);
    }
  }
  std::vector<Cell> peaks;
  for (const Cell cell : maxima_) {
    if (marks(cell).maximum != Maximum::unlisted) continue;
    peaks.push_back(cell);
    mark_plateau(cell, Maximum::listed);
  }
  return peaks;
}

void Hill::mark_plateau(Cell first, Maximum state) {
  const Maximum before = marks(first).maximum;
  marks(first).maximum = state;
  for (plateau_ = {first}; !plateau_.empty();) {
    const Cell cell = plateau_.back();
    plateau_.pop_back();
    for (int k = 0; k < 9; ++k) {
      const Cell other = cell + Cell{k / 3 - 1, k % 3 - 1};
      if (marks(other).maximum != before) continue;
      marks(other).maximum = state;
      plateau_.push_back({other.row, (other.column + height_.width()) % height_.width()});
    }
  }
}

std::int64_t Hill::level_below(double height) const {
  auto level = static_cast<std::int64_t>(height / step_) + 1;
  while (height_of(level) >= height) --level;
  return level;
}

// Returns false if no contour around this cell can be an eddy's.
bool Hill::gather(Cell cell) {
  Marks& own = marks(cell);
  if (own.is_gathered) return true;
  if (!own.is_queued) queued_.push_back(&own);
  own.is_gathered = own.is_queued = true;
  cells_.push_back(cell);
  if (cell.column > easternmost_.column) easternmost_ = cell;
  westernmost_column_ = std::min(westernmost_column_, cell.column);
  const bool circles_the_globe = easternmost_.column - westernmost_column_ + 2 >= height_.width();
  if (own.is_taken || own.maximum == Maximum::listed || std::ssize(cells_) > max_cells_ ||
      circles_the_globe) {
    return false;
  }
  std::array<double, 4> beside{};
  for (int k = 0; k < 4; ++k) {
    const Cell other = cell + directions[k];
    beside[k] = at(other);
    if (std::isnan(beside[k]))
      return false;  // The contour would end at the coast, or enclose land.
    Marks& theirs = marks(other);
    if (theirs.is_queued) continue;
    theirs.is_queued = true;
    queued_.push_back(&theirs);
    frontier_.push_back({beside[k], other});
  }
  for (int k = 0; k < 4; ++k) {
    const int left = (k + 1) % 4;
    const Cell other = cell + directions[k] + directions[left];
    const double pass = std::max(beside[k], beside[left]);
    if (!(at(other) > pass)) continue;
    const double saddle = mean_of_corners(at(cell), at(other), beside[k], beside[left]);
    if (saddle > pass) frontier_.push_back({std::min(at(other), saddle), other});
  }
  return true;
}

void Hill::grow(Cell peak) {
  mark_plateau(peak, Maximum::of_this_hill);
  descend(peak);
  mark_plateau(peak, Maximum::listed);
  for (Marks* one : queued_) one->is_queued = one->is_gathered = false;
  queued_.clear();
}

void Hill::descend(Cell peak) {
  cells_.clear();
  stages_.clear();
  frontier_ = {{at(peak), peak}};
  easternmost_ = peak;
  westernmost_column_ = peak.column;
  highest_level_ = level_below(at(peak));
  for (std::int64_t level = highest_level_;;) {
    lowest_level_ = level + 1;
    const double height = height_of(level);
    double next_height = -std::numeric_limits<double>::infinity();
    std::size_t waiting = 0;
    // The frontier grows within this loop.
    for (std::size_t i = 0; i < frontier_.size(); ++i) {  // NOLINT(modernize-loop-convert)
      const Candidate candidate = frontier_[i];
      if (candidate.height <= height) {
        next_height = std::max(next_height, candidate.height);
        frontier_[waiting++] = candidate;
      } else if (!gather(candidate.cell)) {
        return;
      }
    }
    frontier_.resize(waiting);  // The cell east of the easternmost is always left.
    stages_.push_back({level, std::ssize(cells_), easternmost_});
    level = level_below(next_height);
  }
}

const Hill::Stage& Hill::stage_at(std::int64_t level) const {
  return *std::prev(
      std::ranges::partition_point(stages_, [&](const Stage& one) { return one.level >= level; }));
}

// Each vertex lies between a cell that is inside and its neighbor in the direction `outward`.
std::int64_t Hill::trace(std::int64_t level, Ring& ring) const {
  const double height = height_of(level);
  const Cell first = stage_at(level).easternmost;
  ring.resize(0);
  std::int64_t enclosed = 0;
  Cell cell = first;
  int outward = 0;
  // The ring is to begin south of the first cell in its westernmost column.
  std::int64_t start = 0;
  std::int64_t start_order = INT64_MAX;
  double inside = at(cell);
  double outside = at(cell + directions[outward]);
  do {
    const Cell out = directions[outward];
    const double share = (inside - height) / (inside - outside);
    const std::int64_t order =
        outward == south ? std::int64_t{cell.column} * lattice_.rows + cell.row : INT64_MAX;
    start = order < start_order ? std::ssize(ring.x) : start;
    start_order = std::min(start_order, order);
    ring.x.push_back(cell.column + share * out.column);
    ring.y.push_back(cell.row + share * out.row);
    enclosed += out.column * cell.column + (outward == 0 ? 1 : 0);
    const Cell ahead = cell + directions[(outward + 1) & 3];
    const double straight = at(ahead);
    const double diagonal = at(ahead + out);
    if (diagonal > height &&
        (straight > height || mean_of_corners(inside, diagonal, straight, outside) > height)) {
      cell = ahead + out;
      inside = diagonal;
      outward = (outward + 3) & 3;
    } else if (straight > height) {
      cell = ahead;
      inside = straight;
      outside = diagonal;
    } else {
      outside = straight;
      outward = (outward + 1) & 3;
    }
  } while (outward != 0 || cell.row != first.row || cell.column != first.column);
  for (std::vector<double>* values : {&ring.x, &ring.y})
    std::ranges::rotate(*values, values->begin() + start);
  return enclosed;
}

void Hill::take(std::int64_t level) {
  for (const Cell cell : std::span(cells_).first(cells_above(level))) marks(cell).is_taken = true;
}

}  // namespace contours
