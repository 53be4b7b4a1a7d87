#include <fmt/format.h>

#include <blockwork/algorithms/halo.hpp>
#include <blockwork/detail/tile_map.hpp>
#include <blockwork/io/map_layout.hpp>

namespace bw {
namespace {

// A box may reach past the end of a periodic axis. An image is the cells of the grid that one part
// of the box stands for, with the shift from those cells to that part.
struct Image {
  Box cells;
  Coords shift;
};

// One image for each time that the box wraps around, along each axis in turn.
std::vector<Image> images_of(const Box& box, const Grid& grid) {
  std::vector<Image> images{{box, box.lower}};
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    const std::int64_t length = grid.cells[axis];
    const std::int64_t turns_below =
        (std::max<std::int64_t>(-box.lower[axis], 0) + length - 1) / length;
    const std::int64_t first = grid.periodic[axis] ? -turns_below * length : 0;
    const std::int64_t end = grid.periodic[axis] ? box.upper[axis] : 1;
    std::vector<Image> divided;
    for (Image image : images) {
      for (std::int64_t shift = first; shift < end; shift += length) {
        image.shift[axis] = shift;
        image.cells.lower[axis] = std::max<std::int64_t>(box.lower[axis] - shift, 0);
        image.cells.upper[axis] = std::min(box.upper[axis] - shift, length);
        if (image.cells.lower[axis] < image.cells.upper[axis]) divided.push_back(image);
      }
    }
    images = std::move(divided);
  }
  return images;
}

// Whether the point at that offset in the box is a cell of the grid, or an image of one.
bool has_cell(const Grid& grid, const Box& box, std::int64_t offset) {
  for (int axis = box.lower.size() - 1; axis >= 0; offset /= box.shape()[axis--]) {
    const std::int64_t at = box.lower[axis] + offset % box.shape()[axis];
    if (!grid.periodic[axis] && (at < 0 || at >= grid.cells[axis])) return false;
  }
  return true;
}

bool is_within(const Box& part, const Box& box) { return box.intersect(part) == part; }

}  // namespace

Box with_halo(const Box& bounds, const Halo& halo) {
  if (halo.depth.size() != bounds.lower.size() || std::ranges::min(halo.depth) < 0) {
    throw BadInput(fmt::format("a halo needs a depth of 0 or more for each of the grid's {} axes",
                               bounds.lower.size()));
  }
  Box box = bounds;
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    box.lower[axis] -= halo.depth[axis];
    box.upper[axis] += halo.depth[axis];
  }
  return box;
}

template <ValueType T>
void read_with_halo(const Field& field, const Grid& grid, const Box& box, T fill,
                    std::span<T> cells) {
  detail::refuse_tiles(grid, "a halo that is read from the input");
  std::vector<Image> images = images_of(box, grid);
  std::int64_t covered = 0;
  for (const Image& image : images) covered += image.cells.cells();
  if (covered < box.cells()) std::ranges::fill(cells, fill);

  // Once a block has read its cells of a chunk, the chunk may be dropped. So the largest image
  // comes last, and it also serves the images that lie within it, as when a block spans a periodic
  // axis.
  std::ranges::stable_sort(images, {}, [](const Image& image) { return image.cells.cells(); });
  const auto copy = [&](const Values& values, const Image& image) {
    values.for_each_row(values.box().intersect(image.cells), [&](Coords cell, auto row) {
      for (int axis = 0; axis < cell.size(); ++axis) cell[axis] += image.shift[axis];
      std::ranges::transform(row, &cells[Values::offset_in(box, cell)],
                             [](auto value) { return static_cast<T>(value); });
    });
  };
  for (auto image = images.begin(); image != images.end(); ++image) {
    const auto contains_it = [&](const Image& other) {
      return is_within(image->cells, other.cells);
    };
    if (std::any_of(image + 1, images.end(), contains_it)) continue;
    field.for_each_batch(image->cells, [&](const Values& batch) {
      for (auto served = images.begin(); served <= image; ++served) {
        if (is_within(served->cells, image->cells)) copy(batch, *served);
      }
    });
  }
}

std::optional<detail::HaloFold> detail::fold_in_halo(const Field& field, std::size_t number,
                                                     const Grid& grid, const Halo& halo) {
  refuse_tiles(grid, "a halo that is read from the input");
  if (!field.variable()) return std::nullopt;
  const Variable& variable = *field.variable();
  const bool is_stated = number < halo.fold.size();
  const AcrossFold how = is_stated ? halo.fold[number] : AcrossFold::scalar;
  const auto fold = fold_within_depth(variable, grid, halo.depth, how == AcrossFold::edge);
  if (!fold) return std::nullopt;
  if (!is_stated && !is_stated_scalar(variable.info())) {
    throw BadInput(fmt::format(
        "the halo of '{}' reaches across the north fold, where a vector's component along the grid "
        "changes its sign: say in Halo::fold whether it is a scalar or a vector",
        variable.info().name));
  }
  return HaloFold{*fold, how == AcrossFold::vector};
}

template <std::floating_point T>
void detail::read_across(const HaloFold& across, const Field& field, const Grid& grid,
                         Array<T>& array) {
  const int y = grid.cells.size() - 2;
  const Box& box = array.box();
  Box twins = box;
  twins.lower[y] = across.fold.row_sum + 1 - box.upper[y];
  twins.upper[y] = across.fold.row_sum + 1 - std::max(box.lower[y], grid.cells[y]);
  twins.lower[y + 1] = across.fold.column_sum + 1 - box.upper[y + 1];
  twins.upper[y + 1] = across.fold.column_sum + 1 - box.lower[y + 1];
  if (box.upper[y] <= grid.cells[y] || box.cells() == 0) return;
  std::vector<T> cells(twins.cells());
  read_with_halo<T>(field, grid, twins, std::numeric_limits<T>::quiet_NaN(), cells);
  // In each plane, the twins in reverse order are the last cells of the array.
  const std::int64_t count = twins.shape()[y] * twins.shape()[y + 1];
  const std::int64_t plane = box.shape()[y] * box.shape()[y + 1];
  for (std::int64_t at = 0; at < std::ssize(cells); ++at) {
    if (!has_cell(grid, twins, at)) continue;  // so it keeps the fill
    array.values()[(at / count + 1) * plane - 1 - at % count] =
        across.negates ? -cells[at] : cells[at];
  }
}

template void detail::read_across(const HaloFold&, const Field&, const Grid&, Array<float>&);
template void detail::read_across(const HaloFold&, const Field&, const Grid&, Array<double>&);
template void read_with_halo(const Field&, const Grid&, const Box&, float, std::span<float>);
template void read_with_halo(const Field&, const Grid&, const Box&, double, std::span<double>);
template void read_with_halo(const Field&, const Grid&, const Box&, std::int64_t,
                             std::span<std::int64_t>);
template void read_with_halo(const Field&, const Grid&, const Box&, std::uint64_t,
                             std::span<std::uint64_t>);

}  // namespace bw
