#include <fmt/format.h>

#include <blockwork/algorithms/halo.hpp>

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

template void read_with_halo(const Field&, const Grid&, const Box&, float, std::span<float>);
template void read_with_halo(const Field&, const Grid&, const Box&, double, std::span<double>);
template void read_with_halo(const Field&, const Grid&, const Box&, std::int64_t,
                             std::span<std::int64_t>);
template void read_with_halo(const Field&, const Grid&, const Box&, std::uint64_t,
                             std::span<std::uint64_t>);

}  // namespace bw
