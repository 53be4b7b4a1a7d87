#include "census/analysis/stages.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {
namespace {

// See journal/census-deep-smoothing.md for these.
constexpr std::int64_t widest_single_layer = 48;
constexpr double max_single_share = 0.75;      // ghosts for each cell of a block
constexpr double negligible_ghosts = 1 << 21;  // in all blocks together
constexpr std::int64_t narrowest_layer = 4;
constexpr std::int64_t widest_layer = 17;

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

double Stages::ghost_share(const bw::Coords& cells, const bw::Coords& blocks, std::int64_t width) {
  const auto grown = [&](Axis axis) {
    const auto extent = static_cast<double>(divide_up(cells[axis], blocks[axis]));
    return 1 + 2 * static_cast<double>(width) / extent;
  };
  return grown(y_axis) * grown(x_axis) - 1;
}

Stages Stages::choose(const bw::Coords& cells, const bw::Coords& blocks, std::int64_t smooth) {
  const auto share = [&](std::int64_t width) { return ghost_share(cells, blocks, width); };
  const std::int64_t reach = smooth + 1;
  if (reach <= widest_single_layer &&
      (share(reach) <= max_single_share ||
       share(reach) * static_cast<double>(cells.product()) <= negligible_ghosts)) {
    return {.ghost_width = reach, .single = true};
  }
  std::int64_t width = widest_layer;
  while (width > narrowest_layer && share(width) > 1) --width;
  width = divide_up(reach, divide_up(reach, width));  // no wider than that many swaps need
  return {.ghost_width = width, .early_swaps = smooth / width, .single = smooth < width};
}

Batch::Batch(Source& source, const bw::Box& box, const Criteria& criteria, Survey& survey)
    : levels_(box.shape()[depth_axis]), box_(box) {
  box_.lower[time_axis] = box_.lower[depth_axis] = 0;
  box_.upper[time_axis] = 1;
  box_.upper[depth_axis] = box.shape()[time_axis] * levels_;
  if (box.cells() == 0) return;
  for (std::vector<float>& values : values_) values.resize(box_.cells());

  const Rect rect = Rect::of(box);
  std::int64_t filled = 0;
  for (std::int64_t t = box.lower[time_axis]; t < box.upper[time_axis]; ++t) {
    const std::unique_ptr<Reader> reader = source.open(box, t);
    for (std::int64_t k = box.lower[depth_axis]; k < box.upper[depth_axis]; ++k) {
      unpack_rect(*reader, k, rect, criteria.zero_is_land,
                  {&values_[0][filled], &values_[1][filled]});
      filled += rect.cells();
    }
    for (const std::int64_t unwritten : reader->look_for_lost_land(survey, !criteria.threshold)) {
      for (std::vector<float>& values : values_)
        std::fill_n(&values[filled - (levels_ - unwritten) * rect.cells()], rect.cells(),
                    undefined);
    }
  }
  source.release(box);
}

void Batch::send(const GhostRoutes& routes, const bw::Block& block,
                 bw::Outbox<GhostMessage>& outbox) const {
  const auto open = [this](std::int64_t) { return std::make_unique<BatchReader>(box_, values_); };
  send_ghosts(box_, open, routes, block, outbox);
}

void Batch::smooth(bw::Inbox<GhostMessage>& inbox, const Stages& stages, const Geometry& geometry) {
  BatchReader reader(box_, values_);
  const std::vector ghosts = receive_ghosts(box_, inbox);
  const Field field{box_, reader, ghosts[0], stages.ghost_width, true};
  smooth_only(field, geometry, {values_[0].data(), values_[1].data()});
}

std::vector<std::vector<Slice>> Batch::finish(bw::Inbox<GhostMessage>& inbox, const Stages& stages,
                                              const Geometry& geometry,
                                              const Criteria& criteria) const {
  if (box_.cells() == 0) return {};
  Criteria rest = criteria;
  rest.smooth -= static_cast<int>(stages.early_swaps * stages.ghost_width);
  BatchReader reader(box_, values_);
  const std::vector ghosts = receive_ghosts(box_, inbox);
  const Field field{box_, reader, ghosts[0], stages.ghost_width, true};
  std::vector<std::vector<Slice>> snapshots;
  for (Slice& slice : okubo_weiss(field, geometry, rest)) {
    if (snapshots.empty() || std::ssize(snapshots.back()) == levels_) snapshots.emplace_back();
    snapshots.back().push_back(std::move(slice));
  }
  return snapshots;
}

}  // namespace census
