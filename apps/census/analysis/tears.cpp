#include "census/analysis/tears.hpp"

#include <map>
#include <set>

namespace census {
namespace {

using Cell = std::array<std::int64_t, 2>;

// In steps along rows and columns.
std::int64_t distance(const Cell& point, const bw::Box& box) {
  std::int64_t steps = 0;
  for (const int axis : {0, 1})
    steps += std::abs(point[axis] - std::clamp(point[axis], box.lower[axis], box.upper[axis] - 1));
  return steps;
}

// Of the block and the points next to its sides, those that a tear may have reached.
std::set<Cell> points_near(std::span<const bw::Box> tears, const Rect& own, std::int64_t width) {
  std::set<Cell> points;
  for (const bw::Box& tear : tears) {
    const Rect near = Rect::of_plane(tear).widened(width).intersect(own.widened(1));
    for (std::int64_t j = near.first_row; j < near.first_row + near.rows; ++j) {
      for (std::int64_t i = near.first_column; i < near.first_column + near.columns; ++i) {
        if (distance({j, i}, own.box()) <= 1 && distance({j, i}, tear) < width)
          points.insert({j, i});
      }
    }
  }
  return points;
}

}  // namespace

Tears::Tears(const bw::detail::TileMap& map, const Rect& own, std::int64_t width)
    : map_(map), own_(own) {
  const auto [patches, tears] = map.unfold(map.tile_of(own.first_row), own.widened(width).box());
  std::map<Cell, std::int32_t> numbers;
  const auto node_of = [&](const Cell& cell, std::int64_t steps) {
    const auto [known, is_new] = numbers.emplace(cell, nodes_.size());
    if (is_new) nodes_.push_back({cell, steps});
    return known->second;
  };
  // The block's own cells come first, so that each node is found by its fewest steps.
  const std::set<Cell> points = points_near(tears, own, width);
  for (const std::int64_t steps : {0, 1}) {
    for (const Cell& point : points) {
      if (distance(point, own.box()) != steps) continue;
      for (const bw::detail::TilePatch& patch : patches) {
        if (patch.points.contains({point[0], point[1]}))
          targets_.push_back({point, node_of(patch.cell_at(point[0], point[1]), steps)});
      }
    }
  }
  std::ranges::sort(targets_, {}, &Target::point);
  for (std::size_t at = 0; at < nodes_.size() && nodes_[at].steps < width; ++at) {
    for (const bw::TileSide side : bw::tile_sides) {
      const std::optional<Cell> next = map.neighbor(nodes_[at].cell, side);
      const std::int32_t node = next ? node_of(*next, nodes_[at].steps + 1) : none;
      nodes_[at].neighbors[static_cast<std::size_t>(side)] = node;
    }
  }
}

// The cells lie around corners, so each quarter of a tile gets a box of its own.
std::vector<bw::Box> Tears::sources() const {
  std::map<Cell, bw::Box> quarters;
  for (const Node& node : nodes_) {
    const auto [j, i] = node.cell;
    const Cell quarter{2 * j / map_.rows(), 2 * i / map_.columns()};
    bw::Box& box = quarters.try_emplace(quarter, bw::Box{{j, i}, {j + 1, i + 1}}).first->second;
    for (const int axis : {0, 1}) {
      box.lower[axis] = std::min(box.lower[axis], node.cell[axis]);
      box.upper[axis] = std::max(box.upper[axis], node.cell[axis] + 1);
    }
  }
  std::vector<bw::Box> boxes;
  boxes.reserve(quarters.size());
  for (const auto& [quarter, box] : quarters) boxes.push_back(box);
  return boxes;
}

void Tears::take(std::span<const Patch> patches) {
  for (Node& node : nodes_) {
    const auto [j, i] = node.cell;
    const auto patch = std::ranges::find_if(patches, [j = j, i = i](const Patch& one) {
      return one.kind == Patch::Kind::around_tear && one.rect.intersect({j, i, 1, 1}).cells() > 0;
    });
    if (patch == patches.end()) throw std::logic_error("a cell beside a corner has not been sent");
    const Rect& rect = patch->rect;
    const std::int64_t at = (j - rect.first_row) * rect.columns + i - rect.first_column;
    node.stored = {patch->cells[0] + at * sizeof(float), patch->cells[1] + at * sizeof(float)};
    node.level_bytes = rect.cells() * std::int64_t{sizeof(float)};
  }
}

// The farthest nodes lack their neighbors. That spoils one more ring of nodes in each pass, and so
// never reaches a value that is used.
void Tears::smooth(std::int64_t level_in_batch, std::int64_t passes, Land land) {
  for (std::vector<float>& values : values_) values.clear();
  for (const Node& node : nodes_) {
    Components<float> cell{};
    for (const int c : {0, 1})
      std::memcpy(&cell[c], node.stored[c] + level_in_batch * node.level_bytes, sizeof(float));
    const bool is_kept = land == Land::marked || is_sea(cell[0], cell[1], land == Land::also_zero);
    for (const int c : {0, 1}) values_[c].push_back(is_kept ? cell[c] : undefined);
  }
  std::vector<float> next(nodes_.size());
  for (std::vector<float>& values : values_) {
    for (std::int64_t pass = 0; pass < passes; ++pass, values.swap(next)) {
      for (std::size_t at = 0; at < nodes_.size(); ++at) {
        const auto side = [&](int which) {
          const std::int32_t node = nodes_[at].neighbors[which];
          return node == none || std::isnan(values[node]) ? values[at] : values[node];
        };
        next[at] = (((side(0) + side(1)) + (side(2) + side(3))) + 4 * values[at]) * 0.125F;
      }
    }
  }
}

void Tears::mend(std::int64_t row, const Components<float*>& out) const {
  const auto row_of = [](const Target& target) { return target.point[0]; };
  for (const Target& target :
       std::ranges::equal_range(targets_, own_.first_row + row, {}, row_of)) {
    for (const int c : {0, 1})
      out[c][target.point[1] - own_.first_column] = values_[c][target.node];
  }
}

}  // namespace census
