#include "census/input/vortex_canvas.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>

#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/input/vortex_canvas.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

using Level = VortexCanvas::Level;
using Ranges = VortexCanvas::Ranges;
using Stroke = VortexCanvas::Stroke;

static_assert(PaintedRows::most <= Ground::square_rows && lanes <= Ground::square_columns);

// A tile is one vector wide, and its sums of u and v take half of the registers.
constexpr int tile_rows = HWY_TARGET == HWY_AVX3 || HWY_ARCH_ARM_A64 ? 8 : 4;
using Tile = Registers<Floats, tile_rows>;

// The first cell past a position.
HWY_INLINE std::int64_t after(double position) {
  return static_cast<std::int64_t>(__builtin_floor(position)) + 1;
}

void place_discs(std::span<const Vortex> vortices, float depth_share, const Rect block,
                 Level& level) {
  for (std::size_t i = 0; const Vortex vortex : vortices) {
    __builtin_prefetch(vortices.data() + i + 32);
    const float x = vortex.x + vortex.tilt_x * depth_share;
    const double y = vortex.y + vortex.tilt_y * depth_share;
    const auto column = static_cast<std::int32_t>(vortex.column - block.first_column);
    const float inverse_square = 1 / (vortex.radius * vortex.radius);
    const auto is_inside = [&](std::int64_t offset) {
      const float dx = static_cast<float>(offset) - x;
      return dx * dx * inverse_square < 1;
    };
    const std::int64_t west = after(x - vortex.radius);
    const std::int64_t east = after(x + vortex.radius);
    level.columns.first[i] = column + west;
    level.columns.end[i] = column + east;
    level.rows.first[i] = after(y - vortex.radius) - block.first_row;
    level.rows.end[i] = after(y + vortex.radius) - block.first_row;
    level.discs[i++] = {y,           column,         x,
                        vortex.spin, inverse_square, is_inside(west - 1) || is_inside(east)};
  }
}

// A bit for each of a vector of ranges that has any cell from `first` up to `end`.
HWY_INLINE std::uint32_t meeting(const Ranges& ranges, std::size_t index, std::int64_t first,
                                 std::int64_t end) {
  const auto meets = hn::And(hn::Lt(hn::LoadU(ints, &ranges.first[index]), hn::Set(ints, end)),
                             hn::Gt(hn::LoadU(ints, &ranges.end[index]), hn::Set(ints, first)));
  return bits_of(hn::RebindMask(floats, meets));
}

// Lists the indices from `first` on whose bits `bits_at(index)` sets, and returns their number.
HWY_INLINE std::size_t pick(std::size_t first, std::size_t end, const auto& bits_at,
                            std::int32_t* list) {
  std::size_t count = 0;
  for (std::size_t index = first; index < end; index += vector_lanes) {
    const std::uint32_t bits = bits_at(index);
    const Floats indices = hn::BitCast(floats, hn::Iota(ints, 0) + hn::Set(ints, index));
    hn::StoreU(hn::BitCast(ints, Compressor(bits)(indices)), ints, list + count);
    count += std::popcount(bits);
  }
  return count;
}

// Makes the strokes of the picked discs. `at` counts from the block's first row, which is `origin`.
// The lists for the tiles are made here, so that their loops need not wait for any vector.
HWY_INLINE void make_strokes(std::size_t count, std::int64_t origin, const Rect at, Level& level) {
  level.strokes.make_room(round_up(count, 64));
  const std::span lists(level.stroke_bits.make_room(divide_up(count, 64)), divide_up(count, 64));
  const std::int64_t tiles = divide_up(at.columns, vector_lanes);
  for (auto& list : lists) {
    list.halves = {};
    std::fill_n(list.columns.begin(), tiles + 1, 0);
  }
  const std::int64_t row = at.first_row;
  constexpr hn::Rebind<float, decltype(doubles)> narrow;
  constexpr hn::RebindToSigned<decltype(narrow)> narrow_ints;
  for (std::size_t k = 0; k < count; ++k) {
    const std::int32_t index = level.picked[k];
    const VortexCanvas::Disc& disc = level.discs[index];
    const auto south = hn::Set(narrow_ints, level.rows.first[index]);
    const auto north = hn::Set(narrow_ints, level.rows.end[index]);
    Stroke& stroke = level.strokes[k];
    const std::int64_t first = level.columns.first[index] - at.first_column;
    const std::int64_t end = level.columns.end[index] - at.first_column;
    const std::uint64_t bit = std::uint64_t{1} << k % 64;
    auto& [halves, columns] = lists[k / 64];
    columns[static_cast<std::size_t>(std::max<std::int64_t>(first, 0)) / vector_lanes] ^= bit;
    columns[(std::min<std::size_t>(end, at.columns) + vector_lanes - 1) / vector_lanes] ^= bit;
    if (tile_rows < PaintedRows::most) {
      halves[0] |= level.rows.first[index] < row + tile_rows ? bit : 0;
      halves[1] |= level.rows.end[index] > row + tile_rows ? bit : 0;
    }
    stroke.column = static_cast<float>(disc.column - at.first_column);
    if (disc.spills) {
      stroke.first_column = static_cast<float>(first);
      stroke.end_column = static_cast<float>(end);
    }
    stroke.disc = disc;
    for (int j = 0; j < PaintedRows::most; j += double_lanes) {
      const Doubles y = hn::Iota(doubles, j) + hn::Set(doubles, static_cast<double>(origin + row));
      const auto dy = hn::DemoteTo(narrow, y - hn::Set(doubles, disc.y));
      const auto rows = hn::Iota(narrow_ints, j) + hn::Set(narrow_ints, row);
      const auto is_reached =
          hn::RebindMask(narrow, hn::AndNot(hn::Lt(rows, south), hn::Lt(rows, north)));
      hn::StoreU(dy, narrow, &stroke.dy[j]);
      hn::StoreU(hn::IfThenElse(is_reached, dy * dy, hn::Set(narrow, INFINITY)), narrow,
                 &stroke.dy_squared[j]);
    }
  }
  for (auto& [halves, columns] : lists)
    std::partial_sum(columns.begin(), columns.begin() + tiles, columns.begin(), std::bit_xor());
}

HWY_INLINE void add_stroke(const Stroke& stroke, int first_row, Floats columns, Tile& u, Tile& v) {
  const Floats dx = (columns - hn::Set(floats, stroke.column)) - hn::Set(floats, stroke.disc.x);
  Floats dx_squared = dx * dx;
  if (HWY_UNLIKELY(stroke.disc.spills)) {
    const Mask is_reached = hn::And(hn::Ge(columns, hn::Set(floats, stroke.first_column)),
                                    hn::Lt(columns, hn::Set(floats, stroke.end_column)));
    dx_squared = hn::IfThenElse(is_reached, dx_squared, hn::Set(floats, INFINITY));
  }
  const Floats spin = hn::Set(floats, stroke.disc.spin);
  const Floats inverse_square = hn::Set(floats, stroke.disc.inverse_square);
#pragma GCC unroll 8
  for (int j = 0; j < tile_rows; ++j) {
    const Floats squares = dx_squared + hn::Set(floats, stroke.dy_squared[first_row + j]);
    const Floats inside = hn::Max(hn::Set(floats, 1) - squares * inverse_square, hn::Zero(floats));
    const Floats turn = spin * inside * inside;
    u[j] -= turn * hn::Set(floats, stroke.dy[first_row + j]);
    v[j] += turn * dx;
  }
}

// `at` is the rectangle of `rows` within the block. A plain tile is all sea, and all inside it.
template <bool IsPlain>
HWY_INLINE void finish_tile(const Tile& u, const Tile& v, const PaintedRows& rows,
                            const Ground& ground, const Rect& at, int first_row, std::int64_t i) {
  constexpr hn::Rebind<std::uint8_t, decltype(ints)> bytes;
  const Floats v_scale = hn::Set(floats, rows.v_scale);
  const Ints lowest_land = hn::Set(ints, rows.sea_level + 1);
  const std::uint8_t* const heights = ground.at(at.first_row, at.first_column + i);
#pragma GCC unroll 8
  for (int k = 0; k < tile_rows; ++k) {
    const int j = first_row + k;
    if (!IsPlain && j >= at.rows) return;
    const Floats east = (u[k] + hn::Set(floats, rows.flow[j])) * hn::Set(floats, rows.u_scale[j]);
    const Floats north = v[k] * v_scale;
    if constexpr (IsPlain) {
      hn::StoreU(east, floats, rows.out[j][0] + i);
      hn::StoreU(north, floats, rows.out[j][1] + i);
    } else {
      const Ints height =
          hn::PromoteTo(ints, hn::LoadU(bytes, heights + j * Ground::square_columns));
      const Mask is_sea = hn::RebindMask(floats, hn::Lt(height, lowest_land));
      store_up_to(at.columns - i, undefined_unless(is_sea, east), rows.out[j][0] + i);
      store_up_to(at.columns - i, undefined_unless(is_sea, north), rows.out[j][1] + i);
    }
  }
}

// Paints the vector of columns from `i` on, with the first `strokes` of the level's.
HWY_INLINE void paint_columns(Level& level, std::size_t strokes, const PaintedRows& rows,
                              const Ground& ground, const Rect& at, std::int64_t i) {
  const std::int64_t west = at.first_column + i;
  const std::int64_t east = at.first_column + std::min(i + vector_lanes, at.columns);
  const Ground::Heights heights = ground.near(at.first_row, west);
  if (heights.lowest > rows.sea_level) {
    for (int j = 0; j < at.rows; ++j) {
      for (float* out : rows.out[j]) store_up_to(east - west, hn::Set(floats, undefined), out + i);
    }
    return;
  }
  const bool is_plain = heights.highest <= rows.sea_level && at.rows == PaintedRows::most &&
                        east - west == vector_lanes;
  const std::size_t tile = static_cast<std::size_t>(i) / vector_lanes % VortexCanvas::most_tiles;
  const Floats columns =
      hn::Iota(floats, 0) + hn::Set(floats, static_cast<int>(tile) * vector_lanes);
  for (int first_row = 0; first_row < std::min<int>(at.rows, PaintedRows::most);
       first_row += tile_rows) {
    Tile u(hn::Zero(floats));
    Tile v(hn::Zero(floats));
    for (std::size_t first = 0; first < strokes; first += 64) {
      const VortexCanvas::StrokeBits& list = level.stroke_bits[first / 64];
      std::uint64_t bits = list.columns[tile];
      if (tile_rows < PaintedRows::most) bits &= list.halves[first_row / tile_rows];
      for (; bits != 0; bits &= bits - 1)
        add_stroke(level.strokes[first + std::countr_zero(bits)], first_row, columns, u, v);
    }
    is_plain ? finish_tile<true>(u, v, rows, ground, at, first_row, i)
             : finish_tile<false>(u, v, rows, ground, at, first_row, i);
  }
}

// Only the discs from `first` up to `end` can reach the rows.
void paint_rows(Level& level, std::size_t first, std::size_t end, const PaintedRows& rows,
                const Ground& ground) {
  constexpr std::int64_t piece_columns = VortexCanvas::most_tiles * vector_lanes;
  const Rect& block = ground.bounds();
  const Rect at{rows.rect.first_row - block.first_row, rows.rect.first_column - block.first_column,
                rows.rect.rows, rows.rect.columns};
  ground.prefetch_north_of(at.first_row, at.first_column, at.columns);
  for (std::int64_t west = 0; west < at.columns; west += piece_columns) {
    const std::int64_t east = std::min(west + piece_columns, at.columns);
    const auto bits_at = [&](std::size_t index) HWY_ATTR {
      return meeting(level.rows, index, at.first_row, at.first_row + at.rows) &
             meeting(level.columns, index, at.first_column + west, at.first_column + east);
    };
    const std::size_t strokes = pick(first, end, bits_at, level.picked.data());
    make_strokes(strokes, block.first_row,
                 {at.first_row, at.first_column + west, at.rows, east - west}, level);
    for (std::int64_t i = west; i < east; i += vector_lanes)
      paint_columns(level, strokes, rows, ground, at, i);
  }
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

void VortexCanvas::Ranges::make_room(std::size_t count) {
  std::fill_n(first.make_room(count + lanes) + count, lanes, 0);
  std::fill_n(end.make_room(count + lanes) + count, lanes, 0);
}

void VortexCanvas::start_level(float depth_share) {
  level_.discs.make_room(vortices_.size());
  level_.rows.make_room(vortices_.size());
  level_.columns.make_room(vortices_.size());
  level_.picked.make_room(vortices_.size() + lanes);
  CENSUS_DISPATCH(place_discs)(vortices_, depth_share, ground_.bounds(), level_);
}

void VortexCanvas::paint(const PaintedRows& rows) {
  // The vortices are nearly in order, so a bisection finds an index with none far north of `row`
  // before it, and none far south of it from `coarsest` later on.
  constexpr std::size_t coarsest = 32;
  const auto index_near = [&](std::int64_t row) {
    std::size_t low = 0;
    for (std::size_t step = std::bit_floor(vortices_.size()); step >= coarsest; step /= 2) {
      if (low + step < vortices_.size() && vortices_[low + step].y < static_cast<double>(row))
        low += step;
    }
    return low;
  };
  const std::size_t first = index_near(rows.rect.first_row - 2 * Vortex::reach);
  const std::size_t last = index_near(rows.rect.first_row + rows.rect.rows + 2 * Vortex::reach);
  CENSUS_DISPATCH(paint_rows)
  (level_, first, std::min(last + coarsest, vortices_.size()), rows, ground_);
}

}  // namespace census
#endif
