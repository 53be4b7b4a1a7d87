#pragma once

#include <blockwork/bytes.hpp>
#include <blockwork/grid.hpp>
#include <blockwork/input.hpp>
#include <blockwork/io/encoding.hpp>
#include <cstring>
#include <memory>

#include "census/analysis/slice.hpp"
#include "census/geometry.hpp"
#include "census/kernel.hpp"

namespace census {

using bw::Encoding;

// The cells of a box in one snapshot, as floats in C order.
using Velocities = Components<bw::Bytes>;

// A rectangle of one level.
struct Rect {
  std::int64_t first_row = 0;
  std::int64_t first_column = 0;
  std::int64_t rows = 0;
  std::int64_t columns = 0;

  static Rect of(const bw::Box& box) {
    return {box.lower[y_axis], box.lower[x_axis], box.upper[y_axis] - box.lower[y_axis],
            box.upper[x_axis] - box.lower[x_axis]};
  }
  static Rect of_plane(const bw::Box& box) {  // of (row, column), as box() gives it
    return {box.lower[0], box.lower[1], box.shape()[0], box.shape()[1]};
  }
  bw::Box box() const {
    return {{first_row, first_column}, {first_row + rows, first_column + columns}};
  }
  std::int64_t cells() const { return rows * columns; }
  Rect first_rows(std::int64_t count) const {
    return {first_row, first_column, std::min(count, rows), columns};
  }
  Rect widened(std::int64_t by) const {
    return {first_row - by, first_column - by, rows + 2 * by, columns + 2 * by};
  }
  Rect intersect(const Rect& other) const;
  bool has_row(std::int64_t row) const { return row >= first_row && row < first_row + rows; }
  bool operator==(const Rect&) const = default;
};

// The floats of a rectangle, wherever they happen to lie.
struct Plane {
  const std::byte* first = nullptr;
  std::int64_t stride_bytes = 0;  // from one row to the next

  const std::byte* row(std::int64_t index) const { return first + index * stride_bytes; }
};

// The rows of a block's sides are so short that a call of memcpy would take most of their time.
inline void copy_row(const std::byte* from, std::size_t bytes, void* out) {
  const auto copy_ends = [&](std::size_t part) {
    std::memcpy(out, from, part);
    std::memcpy(static_cast<std::byte*>(out) + bytes - part, from + bytes - part, part);
  };
  if (bytes < 8 || bytes > 64) {
    std::memcpy(out, from, bytes);
  } else {
    bytes >= 32 ? copy_ends(32) : bytes >= 16 ? copy_ends(16) : copy_ends(8);
  }
}

void copy_rows(const Plane& from, std::int64_t rows, std::int64_t row_bytes, std::byte* out,
               std::int64_t out_stride_bytes);

// The least or the greatest value of a field, and the shapes of the cells that hold it.
struct Extreme {
  double height = -INFINITY;  // the value; of the least, its negative
  std::int64_t flat = 0;      // squares of nine such cells
  std::int64_t in_sea = 0;    // those of the squares that a mask says are water
  // Steps from a square to another value: those over twice as high as the next step, and the rest.
  std::int64_t sharp = 0;
  std::int64_t smooth = 0;

  void add(const Extreme& more) {
    if (more.height > height) {
      *this = more;
      height += 0.0;  // Which zero is seen first depends on the width of vectors.
    } else if (more.height == height) {
      flat += more.flat;
      in_sea += more.in_sea;
      sharp += more.sharp;
      smooth += more.smooth;
    }
  }
};
using Extremes = Components<std::array<Extreme, 2>>;  // of each field, the least and the greatest

// What the blocks note of their cells, for the checks that need the whole input.
struct Survey {
  Extremes extremes;
  Sea sea = Sea::none;
  // Whether the files hold more than land and a sea at rest could. It is looked for only beside a
  // mask, and while no moving sea has been found.
  bool has_varied_values = false;

  void add(const Survey& more) {
    for (const int field : {0, 1}) {
      for (const int side : {0, 1}) extremes[field][side].add(more.extremes[field][side]);
    }
    sea = std::max(sea, more.sea);
    has_varied_values |= more.has_varied_values;
  }
};

// Reads from one snapshot of one box.
class Reader {
 public:
  virtual ~Reader() = default;

  // Valid until the next call.
  virtual Components<Plane> read(std::int64_t level, const Rect& rect) = 0;

  // The cells that it can give, if those of its box are `own`. See Source::offer_margin.
  virtual Rect reach(const Rect& own) const { return own; }

  // A reader may put a whole row of its reach straight where it is wanted.
  // A vector's worth of cells past its end may be read and written back. If it returns false, use
  // read().
  virtual bool make_row(std::int64_t /*level*/, std::int64_t /*row*/, float* /*u*/, float* /*v*/) {
    return false;
  }
  // The same for several rows from `row` on, for a reader that is quicker so.
  virtual bool make_rows(std::int64_t /*level*/, std::int64_t /*row*/,
                         std::span<const Components<float*>> /*out*/) {
    return false;
  }

  // Throws BadInput for land that has become a number: see lost_land.hpp. Call it once every cell
  // of the box has been read, and before the box is released. Returns the levels that were never
  // written, counted from the box's first. Their cells must be taken for land.
  virtual std::vector<std::int64_t> look_for_lost_land(Survey& /*survey*/,
                                                       bool /*needs_sigma*/) const {
    return {};
  }
};

// A variable of --measure, which measured.hpp reads.
struct MeasuredField {
  std::string name;
  std::string units;
  // As in ModelGrid::measured. Without them, it is the source's own u or v.
  std::optional<bw::Variable> values{};
};

// Where velocities come from. Made before the job runs, and then used in each worker by itself.
//
// Fresh memory costs more than the census's arithmetic, so no block keeps a copy of its cells. They
// are used where they lie in the dataset's cache, or made as they are needed.
class Source {
 public:
  virtual ~Source() = default;

  virtual const Axes& axes() const = 0;
  // Of both components, in the cache.
  virtual std::int64_t stored_cell_bytes() const { return 2 * sizeof(float); }

  // The shape of the chunks, which can only be read whole.
  virtual bw::Coords chunk_shape() const { return {1, 1, 1, 1}; }
  // The first snapshot of every chunk but the first. With several files, chunks may differ in
  // length.
  virtual std::vector<std::int64_t> chunk_starts() const;

  // The shape of the chunks that are best fetched together, as those of a shard in a store are.
  virtual bw::Coords request_shape() const { return chunk_shape(); }

  // Whether it reads no input, and so needs no cache.
  virtual bool computes_cells() const { return false; }

  // Whether no cache holds its cells, so that reading them early would only double the work.
  virtual bool pays_for_each_read() const { return false; }

  // Whether each read takes tens of milliseconds, so that many must be under way.
  virtual bool is_remote() const { return false; }

  virtual bw::Rereadable rereadable() const { return {}; }

  // Before the job runs, this asks that readers reach `width` cells beyond their boxes, as far as
  // the grid goes. If the source agrees, blocks send each other ghosts only across the seam.
  virtual void offer_margin(std::int64_t /*width*/) {}
  virtual bool has_margin() const { return false; }

  virtual std::unique_ptr<Reader> open(const bw::Box& box, std::int64_t snapshot) = 0;

  // Those of bw::ModelGrid. One block calls them before any other has read a cell.
  virtual std::span<const bw::CellCheck> cell_checks() const { return {}; }
  // Throws BadInput if the extremes of all blocks show land that has become a number.
  virtual void check_no_packed_land(const Extremes& /*extremes*/) const {}
  // The same if the survey of all blocks shows no sea.
  virtual void check_has_sea(const Survey& /*survey*/) const {}

  // Hints that a box will be read soon, and that this block has read it for the last time.
  virtual void prefetch(const bw::Box& /*box*/) {}
  virtual void prefetch_for_all(const bw::Box& /*box*/) {}  // of its snapshots and levels
  virtual void release(const bw::Box& /*box*/) {}
  virtual bool is_on_its_way(const bw::Box& /*box*/) const { return false; }  // as bw::Variable's
  // A hint that a block has read the last of its levels.
  virtual void finish(const bw::Box& /*bounds*/) {}

  std::vector<MeasuredField> measured;  // set before the layout is chosen
};

// Reads a rectangle into floats, in C order, with both components undefined on land.
void unpack_rect(Reader& reader, std::int64_t level, const Rect& rect, bool zero_is_land,
                 const Components<float*>& out);

// A rectangle of a reader's box, and room for its floats at all levels, in C order.
struct RectCopy {
  Rect rect;
  Components<std::byte*> out;
};

void copy_rects(Reader& reader, const bw::Box& box, std::span<const RectCopy> copies);

}  // namespace census
