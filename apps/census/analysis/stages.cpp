#include "census/analysis/stages.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {
namespace {

// See journal/census-deep-smoothing.md for these.
constexpr std::int64_t widest_single_layer = 48;
constexpr double most_single_share = 0.75;     // ghosts for each cell of a block
constexpr double negligible_ghosts = 1 << 21;  // in all blocks together
constexpr std::int64_t narrowest_layer = 4;
constexpr std::int64_t widest_layer = 17;
constexpr std::int64_t most_batches = 16;
constexpr std::int64_t batch_cells = 1 << 22;  // about 20 ms of work, and a few MB of ghosts
constexpr std::int64_t most_single_batches = 256;

const Components<Encoding> plain_floats{};

class BatchReader : public Reader {
 public:
  BatchReader(const bw::Box& box, const Components<std::vector<float>>& values)
      : own_(Rect::of(box)), values_(values) {}

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    const std::int64_t row = level * own_.rows + rect.first_row - own_.first_row;
    const std::int64_t first = row * own_.columns + rect.first_column - own_.first_column;
    const auto plane = [&](const std::vector<float>& values) {
      return Plane{reinterpret_cast<const std::byte*>(&values[first]),
                   own_.columns * std::int64_t{sizeof(float)}};
    };
    return {plane(values_[0]), plane(values_[1])};
  }

 private:
  Rect own_;
  const Components<std::vector<float>>& values_;
};

}  // namespace

Stages Stages::choose(const bw::Coords& cells, const bw::Coords& blocks, std::int64_t smooth) {
  const auto extent = [&](Axis axis) { return divide_up(cells[axis], blocks[axis]); };
  const auto share = [&](std::int64_t width) {
    const auto grown = [&](Axis axis) {
      return 1 + 2 * static_cast<double>(width) / static_cast<double>(extent(axis));
    };
    return grown(y_axis) * grown(x_axis) - 1;
  };
  const std::int64_t reach = smooth + 1;
  if (reach <= widest_single_layer &&
      (share(reach) <= most_single_share ||
       share(reach) * static_cast<double>(cells.product()) <= negligible_ghosts)) {
    const std::int64_t block_cells =
        extent(time_axis) * extent(depth_axis) * extent(y_axis) * extent(x_axis);
    const std::int64_t batches =
        std::min({divide_up(block_cells, batch_cells), extent(time_axis), most_single_batches});
    return {.ghost_width = reach,
            .batches = blocks[y_axis] * blocks[x_axis] > 1 ? batches : 1,
            .single = true};
  }

  const std::int64_t batches = std::min(extent(time_axis) * extent(depth_axis), most_batches);
  // A batch and its ghosts are held at once, so with few batches there is less room for ghosts.
  const double most_share = batches > 2 ? 1 : 0.4;
  std::int64_t width = widest_layer;
  while (width > narrowest_layer && share(width) > most_share) --width;
  width = divide_up(reach, divide_up(reach, width));  // no wider than that many swaps need
  return {.ghost_width = width,
          .early_swaps = smooth / width,
          .batches = batches,
          .single = smooth < width && batches == 1};
}

Batch::Batch(Source& source, const bw::Box& bounds, bool zero_is_land, std::int64_t index,
             std::int64_t batches)
    : box_(bounds) {
  const std::int64_t levels = bounds.shape()[depth_axis];
  const std::int64_t slices = bounds.shape()[time_axis] * levels;
  first_slice_ = slices * index / batches;
  const std::int64_t end = slices * (index + 1) / batches;
  box_.lower[time_axis] = box_.lower[depth_axis] = 0;
  box_.upper[time_axis] = 1;
  box_.upper[depth_axis] = end - first_slice_;
  for (std::vector<float>& values : values_) values.resize(box_.cells());

  const Rect rect = Rect::of(bounds);
  for (std::int64_t slice = first_slice_; slice < end;) {
    const std::int64_t t = slice / levels;
    const std::int64_t snapshot = bounds.lower[time_axis] + t;
    const std::unique_ptr<Reader> reader = source.open(bounds, snapshot);
    for (; slice < std::min(end, (t + 1) * levels); ++slice) {
      const std::int64_t before = (slice - first_slice_) * rect.cells();
      unpack_rect(*reader, source.encodings(snapshot), bounds.lower[depth_axis] + slice % levels,
                  rect, zero_is_land, {&values_[0][before], &values_[1][before]});
    }
  }
}

Rim Batch::rim(const bw::Block& block, const bw::Links& links) const {
  Rim rim;
  BatchReader reader(box_, values_);
  if (box_.cells() > 0) RimRects(block, links).copy(reader, plain_floats, box_, 0, rim);
  return rim;
}

void Batch::smooth(std::span<const Patch> ghosts, const Stages& stages, const Geometry& geometry) {
  BatchReader reader(box_, values_);
  const Field field{box_, reader, ghosts, plain_floats, stages.ghost_width, true};
  smooth_only(field, geometry, {values_[0].data(), values_[1].data()});
}

std::vector<Slice> Batch::finish(std::span<const Patch> ghosts, const Stages& stages,
                                 const Geometry& geometry, const Criteria& criteria) const {
  Criteria rest = criteria;
  rest.smooth -= static_cast<int>(stages.early_swaps * stages.ghost_width);
  BatchReader reader(box_, values_);
  return okubo_weiss({box_, reader, ghosts, plain_floats, stages.ghost_width, true}, geometry,
                     rest);
}

}  // namespace census
