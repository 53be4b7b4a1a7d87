#pragma once

// Stencils and filters over fields that need not fit in memory. Each block reads its own cells with
// a halo around them, so no block keeps any cells, and none waits for another. The reader still
// inflates each chunk only once. For arrays in the blocks' states, use Job::swap_ghosts instead.
// Link with Blockwork::algorithms.

#include <blockwork/algorithms/field.hpp>
#include <blockwork/fold.hpp>
#include <blockwork/io/adjacency.hpp>
#include <blockwork/io/field.hpp>
#include <blockwork/job.hpp>

namespace bw {

// How a field goes on across the north fold of a tripolar grid. A vector's component along the grid
// changes its sign there. With `edge`, the halo beyond the fold is filled as beyond any other edge.
enum class AcrossFold : std::uint8_t { scalar, vector, edge };

struct Halo {
  Coords depth;  // in cells on each side, along each axis; it may be deeper than the grid is long
  double fill = std::numeric_limits<double>::quiet_NaN();  // beyond an edge that is not periodic
  // For each field, in order. A Variable needs it if the halo reaches across a fold in its last two
  // axes, of which the last is periodic, unless its attributes show that it is a scalar.
  std::vector<AcrossFold> fold{};
};

// Sets every cell of `box` to the field's value. The box may reach outside the grid, where the
// field wraps around along the grid's periodic axes, and is `fill` along the others. `cells` has an
// element for each cell of the box, in C order.
template <ValueType T>
void read_with_halo(const Field& field, const Grid& grid, const Box& box, T fill,
                    std::span<T> cells);

// A block's bounds with the halo on every side. Throws BadInput unless the halo has a depth of 0 or
// more for each axis.
Box with_halo(const Box& bounds, const Halo& halo);

namespace detail {

inline void check_halo_fits(const Field& field, const Grid& grid, const Halo& halo) {
  if (field.variable()) bw::check_halo_fits(*field.variable(), grid, halo.depth);
}

struct HaloFold {
  Fold fold;
  bool negates = false;
};

// Asks the 2-D coordinates of a Variable, which is the one of that number among the halo's fields.
// Throws BadInput if the halo would reach across a hole, or across a fold in an unknown way.
std::optional<HaloFold> fold_in_halo(const Field& field, std::size_t number, const Grid& grid,
                                     const Halo& halo);

// Overwrites the cells that lie beyond the grid's last row with their twins.
template <std::floating_point T>
void read_across(const HaloFold& across, const Field& field, const Grid& grid, Array<T>& array);

template <std::floating_point T>
Array<T> read_with_checked_halo(const Field& field, const Block& block, const Halo& halo,
                                const std::optional<HaloFold>& fold) {
  Array<T> array(with_halo(bounds_to_read(block), halo));
  read_with_halo(field, block.decomposition().grid(), array.box(), static_cast<T>(halo.fill),
                 array.values());
  if (fold) read_across(*fold, field, block.decomposition().grid(), array);
  return array;
}

}  // namespace detail

// A block's cells with their halo, converted to T. Here and in map_overlap, a Variable is refused
// if the halo would reach across a hole in its x or y. A halo goes on across its north fold.
template <std::floating_point T = float>
Array<T> read_with_halo(const Field& field, const Block& block, const Halo& halo) {
  const Grid& grid = block.decomposition().grid();
  detail::check_halo_fits(field, grid, halo);
  return detail::read_with_checked_halo<T>(field, block, halo,
                                           detail::fold_in_halo(field, 0, grid, halo));
}

// Writes `Array<R> function(const std::vector<Array<T>>&)` of every block to `output`. The function
// is given the block's cells of each field, with their halo, and its result must cover the block's
// bounds. Like any callback it may also take the block. If the grid has windows, this goes through
// them, and so must not stand inside Job::each_window.
template <std::floating_point T = float, class State>
void map_overlap(Job<State>& job, std::vector<Field> fields, const Halo& halo, auto function,
                 const FieldOutput& output) {
  std::vector<std::optional<detail::HaloFold>> folds;
  for (const Field& field : fields) {
    detail::check_field_fits(field, job.decomposition());
    detail::check_halo_fits(field, job.decomposition().grid(), halo);
    folds.push_back(detail::fold_in_halo(field, folds.size(), job.decomposition().grid(), halo));
    for (const Field& other : fields) field.check_matches(other);
    detail::plan_of(job).describe("map_overlap", field.description(), halo);
  }
  with_halo(job.decomposition().bounds(BlockId(0)), halo);
  const auto declare = [&] {
    job.write_field(output, [=](State&, const Block& block) {
      std::vector<Array<T>> arrays;
      for (const Field& field : fields) {
        arrays.push_back(
            detail::read_with_checked_halo<T>(field, block, halo, folds[arrays.size()]));
      }
      return detail::call(function, block, std::as_const(arrays));
    });
  };
  job.decomposition().grid().windows ? job.each_window(declare) : declare();
}

}  // namespace bw
