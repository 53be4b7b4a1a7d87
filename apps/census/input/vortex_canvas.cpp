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
constexpr int tiers = PaintedRows::most / tile_rows;
using Tile = Registers<Floats, tile_rows>;

// The first cell past a position.
HWY_INLINE std::int64_t after(double position) {
  return static_cast<std::int64_t>(__builtin_floor(position)) + 1;
}

HWY_INLINE void bound_files(std::size_t discs, Level& level) {
  std::int32_t end = INT32_MIN;
  for (std::size_t i = 0; i < discs; ++i)
    level.files.end[i / lanes] = end = std::max(end, level.rows.end[i]);
  std::int32_t first = INT32_MAX;
  for (std::size_t i = discs; i-- > 0;)
    level.files.first[i / lanes] = first = std::min(first, level.rows.first[i]);
}

void place_discs(std::span<const Vortex> vortices, float depth_share, const Rect block,
                 Level& level) {
  for (std::size_t i = 0; const Vortex vortex : vortices) {
    __builtin_prefetch(vortices.data() + i + 32);
    const float x = vortex.x + vortex.tilt_x * depth_share;
    const double y = vortex.y + vortex.tilt_y * depth_share;
    const auto column = static_cast<std::int32_t>(vortex.column - block.first_column);
    const float inverse_square = 1 / (vortex.radius * vortex.radius);
    const std::int64_t west = after(x - vortex.radius);
    const std::int64_t east = after(x + vortex.radius);
    const std::int64_t south = after(y - vortex.radius);
    const std::int64_t north = after(y + vortex.radius);
    level.columns.first[i] = column + west;
    level.columns.end[i] = column + east;
    level.rows.first[i] = south - block.first_row;
    level.rows.end[i] = north - block.first_row;
    const float outside =
        std::min(std::min(x - static_cast<float>(west - 1), static_cast<float>(east) - x),
                 static_cast<float>(
                     std::min(y - static_cast<double>(south - 1), static_cast<double>(north) - y)));
    level.discs[i++] = {.y = y,
                        .column = column,
                        .x = x,
                        .spin = vortex.spin,
                        .inverse_square = inverse_square,
                        .outer_square = vortex.radius * vortex.radius + 0.1F,
                        .spills = outside * outside * inverse_square < 1};
  }
  bound_files(vortices.size(), level);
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
    hn::StoreU(Compressor(bits).numbers() + hn::Set(ints, index), ints, list + count);
    count += std::popcount(bits);
  }
  return count;
}

// Keeps a disc that spills within its ranges.
HWY_NOINLINE void confine(Stroke& stroke, const Level& level, std::int32_t index, const Rect& at) {
  stroke.first_column = static_cast<float>(level.columns.first[index] - at.first_column);
  stroke.end_column = static_cast<float>(level.columns.end[index] - at.first_column);
  for (int j = 0; j < PaintedRows::most; ++j) {
    if (at.first_row + j < level.rows.first[index] || at.first_row + j >= level.rows.end[index])
      stroke.dy_squared[j] = INFINITY;
  }
}

// Flips `bit` at the first tile that a stroke may reach in a tier, and past the last. Toward the
// top and the bottom of a disc those are far fewer than its columns.
HWY_INLINE void mark_chord(const Stroke& stroke, int tier, int tiles, std::uint64_t bit,
                           VortexCanvas::StrokeBits& bits) {
  constexpr float to_middle = (tile_rows - 1) / 2.0F;
  const float beyond = std::abs(stroke.dy[tier * tile_rows] + to_middle) - to_middle;
  const float nearest = (beyond + std::abs(beyond)) / 2;
  const float square = stroke.disc.outer_square - nearest * nearest;
  const float half = std::sqrt(std::abs(square));
  const float middle = stroke.column + stroke.disc.x;
  const auto tile_at = [&](float column) {
    return std::min(std::max(static_cast<int>(column / vector_lanes), 0), tiles);
  };
  bit &= -std::uint64_t{square > 0};
  bits[tile_at(middle + 1 - half)] ^= bit;
  bits[tile_at(middle + vector_lanes + half)] ^= bit;
}

// Makes the strokes of the picked discs. `at` counts from the block's first row, which is `origin`.
// The lists for the tiles are made here, so that their loops need not wait for any vector.
HWY_INLINE void make_strokes(std::size_t count, std::int64_t origin, const Rect at, Level& level) {
  Stroke* const strokes = level.strokes.make_room(round_up(count, 64));
  const std::size_t list_count = divide_up(count, 64) * tiers;
  const std::span lists(level.stroke_bits.make_room(list_count), list_count);
  const auto tiles = static_cast<int>(divide_up(at.columns, vector_lanes));
  const bool is_narrow = tiles <= 2;
  for (std::size_t i = 0; i < list_count; ++i) {
    const std::size_t rest = std::min<std::size_t>(count - i / tiers * 64, 64);
    if (is_narrow) {
      lists[i][0] = lists[i][1] = UINT64_MAX >> (64 - rest);
    } else {
      std::fill_n(lists[i].begin(), tiles + 1, 0);
    }
  }
  const std::int32_t* const picked = level.picked.data();
  const VortexCanvas::Disc* const discs = level.discs.data();
  const Doubles south = hn::Set(doubles, static_cast<double>(origin + at.first_row));
  for (std::size_t k = 0; k < count; ++k) {
    Stroke& stroke = strokes[k];
    const VortexCanvas::Disc& disc = discs[picked[k]];
    stroke.disc = disc;
    stroke.column = static_cast<float>(disc.column - at.first_column);
    for (int j = 0; j < PaintedRows::most; j += double_lanes) {
      constexpr hn::Rebind<float, decltype(doubles)> narrow;
      const auto dy = hn::DemoteTo(narrow, hn::Iota(doubles, j) + south - hn::Set(doubles, disc.y));
      hn::StoreU(dy, narrow, &stroke.dy[j]);
      hn::StoreU(dy * dy, narrow, &stroke.dy_squared[j]);
    }
    if (HWY_UNLIKELY(disc.spills)) confine(stroke, level, picked[k], at);
    for (int tier = 0; tier < tiers && !is_narrow; ++tier)
      mark_chord(stroke, tier, tiles, std::uint64_t{1} << k % 64, lists[k / 64 * tiers + tier]);
  }
  if (is_narrow) return;
  for (auto& list : lists)
    std::partial_sum(list.begin(), list.begin() + tiles, list.begin(), std::bit_xor());
}

// Of floats that are not NaN. As whole numbers, they leave the units that multiply free.
HWY_INLINE Floats at_least_zero(Floats values) {
  return hn::BitCast(floats, hn::Max(hn::BitCast(ints, values), hn::Zero(ints)));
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
    const Floats inside = at_least_zero(hn::Set(floats, 1) - squares * inverse_square);
    const Floats turn = spin * inside * inside;
    u[j] -= turn * hn::Set(floats, stroke.dy[first_row + j]);
    v[j] += turn * dx;
  }
}

// `at` is the rectangle of `rows` within the block. A plain tile is all sea, and all inside it.
template <bool IsPlain>
HWY_INLINE void finish_tile(const Tile& u, const Tile& v, const PaintedRows& rows,
                            const std::uint8_t* heights, const Rect& at, int first_row,
                            std::int64_t i) {
  constexpr hn::Rebind<std::uint8_t, decltype(ints)> bytes;
  const Floats v_scale = hn::Set(floats, rows.v_scale);
  const Ints lowest_land = hn::Set(ints, rows.sea_level + 1);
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

HWY_INLINE void add_strokes(const Stroke* strokes, std::uint64_t bits, int first_row,
                            Floats columns, Tile& u, Tile& v) {
  for (; bits != 0; bits &= bits - 1)
    add_stroke(strokes[std::countr_zero(bits)], first_row, columns, u, v);
}

HWY_INLINE Floats columns_of(std::size_t tile) {
  return hn::Iota(floats, 0) + hn::Set(floats, static_cast<int>(tile) * vector_lanes);
}

// Paints any vector of columns from `i` on, with the first `strokes` of the level's.
HWY_INLINE void paint_columns(Level& level, std::size_t strokes, const PaintedRows& rows,
                              const Ground& ground, const Rect& at, std::int64_t i) {
  const std::int64_t west = at.first_column + i;
  const Ground::Heights heights = ground.near(at.first_row, west);
  if (heights.lowest > rows.sea_level) {
    for (int j = 0; j < at.rows; ++j) {
      for (float* out : rows.out[j])
        store_up_to(at.columns - i, hn::Set(floats, undefined), out + i);
    }
    return;
  }
  // Away from the coasts, nothing has prefetched the ground.
  static constexpr std::array<std::uint8_t, Ground::square_rows * Ground::square_columns> deep{};
  const std::uint8_t* const cells =
      heights.highest <= rows.sea_level ? deep.data() : ground.at(at.first_row, west);
  const std::size_t tile = static_cast<std::size_t>(i) / vector_lanes % VortexCanvas::most_tiles;
#pragma GCC unroll 2
  for (int tier = 0; tier < tiers; ++tier) {
    const int first_row = tier * tile_rows;
    if (first_row >= at.rows) return;
    Tile u(hn::Zero(floats));
    Tile v(hn::Zero(floats));
    for (std::size_t first = 0; first < strokes; first += 64) {
      add_strokes(&level.strokes[first], level.stroke_bits[first / 64 * tiers + tier][tile],
                  first_row, columns_of(tile), u, v);
    }
    finish_tile<false>(u, v, rows, cells, at, first_row, i);
  }
}

// The usual case, with all rows and one list of strokes. It paints whole vectors from `i` on while
// they are all sea, and returns where it stopped.
HWY_INLINE std::size_t paint_open_sea(const Level& level, const PaintedRows& rows,
                                      const Ground& ground, const Rect& at, std::size_t i,
                                      std::size_t end) {
  const Stroke* const strokes = level.strokes.data();
  const VortexCanvas::StrokeBits* const lists = level.stroke_bits.data();
  const Ground::Heights* const squares = &ground.near(at.first_row, 0);
  std::size_t tile = i / vector_lanes % VortexCanvas::most_tiles;
  Floats columns = columns_of(tile);
  for (; i + vector_lanes <= end; i += vector_lanes, ++tile) {
    if (squares[(at.first_column + i) / Ground::square_columns].highest > rows.sea_level) break;
#pragma GCC unroll 2
    for (int tier = 0; tier < tiers; ++tier) {
      Tile u(hn::Zero(floats));
      Tile v(hn::Zero(floats));
      add_strokes(strokes, lists[tier][tile], tier * tile_rows, columns, u, v);
      finish_tile<true>(u, v, rows, nullptr, at, tier * tile_rows, i);
    }
    columns += hn::Set(floats, vector_lanes);
  }
  return i;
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
    const bool is_usual = strokes > 0 && strokes <= 64 && at.rows == PaintedRows::most;
    for (std::int64_t i = west; i < east; i += vector_lanes) {
      if (is_usual) i = paint_open_sea(level, rows, ground, at, i, east);
      if (i < east) paint_columns(level, strokes, rows, ground, at, i);
    }
  }
}

std::int64_t tile_columns() { return vector_lanes; }

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

std::int64_t PaintedRows::column_unit() { return CENSUS_DISPATCH(tile_columns)(); }

void VortexCanvas::Ranges::make_room(std::size_t count) {
  std::fill_n(first.make_room(count + lanes) + count, lanes, 0);
  std::fill_n(end.make_room(count + lanes) + count, lanes, 0);
}

void VortexCanvas::start_level(float depth_share) {
  level_.discs.make_room(vortices_.size());
  level_.rows.make_room(vortices_.size());
  level_.columns.make_room(vortices_.size());
  level_.files.make_room(divide_up(vortices_.size(), lanes));
  level_.picked.make_room(vortices_.size() + lanes);
  CENSUS_DISPATCH(place_discs)(vortices_, depth_share, ground_.bounds(), level_);
}

void VortexCanvas::paint(const PaintedRows& rows) {
  const std::int64_t south = rows.rect.first_row - ground_.bounds().first_row;
  const auto move_to = [&](std::int64_t row, const Scratch<std::int32_t>& limits,
                           std::size_t& file) {
    while (file > 0 && limits[file - 1] >= row) --file;
    while (file * lanes < vortices_.size() && limits[file] < row) ++file;
  };
  move_to(south + 1, level_.files.end, first_file_);
  move_to(south + rows.rect.rows, level_.files.first, end_file_);
  CENSUS_DISPATCH(paint_rows)(level_, first_file_ * lanes, end_file_ * lanes, rows, ground_);
}

}  // namespace census
#endif
