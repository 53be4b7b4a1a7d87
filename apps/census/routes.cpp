#include "census/routes.hpp"

#include <algorithm>
#include <set>

namespace census {
namespace {

// Where blocks hold many snapshots, this many share the collecting. More would add to every block's
// links.
constexpr std::int64_t max_collectors = 16;

// Numbers from 0 up to 1, of which any few in a row lie far apart.
double scattered(std::int64_t index) {
  constexpr double golden_ratio = 0.6180339887498949;
  const double multiple = static_cast<double>(index) * golden_ratio;
  return multiple - static_cast<double>(static_cast<std::int64_t>(multiple));
}

}  // namespace

Routes::Routes(const bw::Decomposition& decomposition) : decomposition_(decomposition) {
  const std::int64_t holders = per_snapshot(decomposition.blocks());
  for (std::int64_t index = 0; index < decomposition.window_count(); ++index) {
    const bw::Decomposition window = decomposition.in_window(index);
    const bw::Box whole = window.window_bounds();
    max_window_snapshots_ = std::max(max_window_snapshots_, whole.shape()[time_axis]);
    window_ends_.resize(whole.upper[time_axis], whole.upper[time_axis]);
    for (std::int64_t row = 0; row < window.blocks()[time_axis]; ++row) {
      const bw::BlockId first(row * holders);
      const std::int64_t snapshots = window.bounds(first).shape()[time_axis];
      const std::int64_t count = std::min({snapshots, holders, max_collectors});
      // A worker often has the same blocks of every row, so each row takes others as collectors.
      for (std::int64_t t = 0; t < snapshots; ++t) {
        const std::int64_t share = t * count / snapshots;
        const double place = (static_cast<double>(share) + scattered(row)) *
                             static_cast<double>(holders) / static_cast<double>(count);
        collectors_.push_back(first + static_cast<std::uint32_t>(place));
      }
    }
  }
}

bw::BlockId Routes::first_block_of(std::int64_t snapshot) const {
  return decomposition_.owner({snapshot, 0, 0, 0});
}

std::optional<bw::BlockId> Routes::block_after(const bw::Block& block, std::int64_t snapshot,
                                               Axis axis) const {
  const bw::Grid& grid = decomposition_.grid();
  const bw::Box bounds = block.bounds();
  bw::Coords cell = bounds.lower;
  cell[axis] = axis == time_axis ? snapshot + 1 : bounds.upper[axis];
  if (cell[axis] == grid.cells[axis] && !grid.periodic[axis]) return std::nullopt;
  return decomposition_.owner(cell);
}

std::optional<std::int64_t> Routes::later_in_window(std::int64_t snapshot,
                                                    std::int64_t distance) const {
  if (snapshot + distance >= window_ends_[snapshot]) return std::nullopt;
  return snapshot + distance;
}

std::optional<std::int64_t> Routes::start_of_next_window(std::int64_t snapshot) const {
  const std::int64_t next = snapshot + 1;
  if (next != window_ends_[snapshot] || next == std::ssize(window_ends_)) return std::nullopt;
  return next;
}

bw::Links Routes::to_blocks_after() const {
  const bw::Coords& blocks = decomposition_.blocks();
  return {decomposition_.block_count(), [&](bw::BlockId block) {
            std::vector<bw::BlockId> targets{block};  // for the next of its own snapshots
            for (const Axis axis : {time_axis, depth_axis, y_axis, x_axis}) {
              const bool wraps = axis == time_axis ? decomposition_.window_count() > 1
                                                   : decomposition_.grid().periodic[axis];
              bw::Coords next = decomposition_.position(block);
              if (++next[axis] == blocks[axis] && !wraps) continue;
              next[axis] %= blocks[axis];
              targets.push_back(decomposition_.block_at(next));
            }
            return targets;
          }};
}

bw::Links Routes::to_collectors() const {
  const std::int64_t holders = per_snapshot(decomposition_.blocks());
  std::vector<std::set<bw::BlockId>> by_row(decomposition_.blocks()[time_axis]);
  for (const bw::BlockId collector : collectors_) {
    by_row[collector.value / holders].insert(collector);
  }
  return {decomposition_.block_count(), [&](bw::BlockId block) {
            const std::set<bw::BlockId>& targets = by_row[block.value / holders];
            return std::vector(targets.begin(), targets.end());
          }};
}

bw::Links Routes::from_collectors() const {
  const std::int64_t holders = per_snapshot(decomposition_.blocks());
  const std::set<bw::BlockId> collectors(collectors_.begin(), collectors_.end());
  return {decomposition_.block_count(), [&](bw::BlockId block) {
            std::vector<bw::BlockId> targets;
            for (std::int64_t i = 0; collectors.contains(block) && i < holders; ++i) {
              targets.emplace_back(block.value / holders * holders + i);
            }
            return targets;
          }};
}

bw::Links Routes::to_later_collectors(std::int64_t distance) const {
  return between_collectors([&](std::int64_t t) { return later_in_window(t, distance); });
}

bw::Links Routes::to_next_window() const {
  return between_collectors([&](std::int64_t t) { return start_of_next_window(t); });
}

bw::Links Routes::between_collectors(const Follow& follow) const {
  std::vector<std::vector<bw::BlockId>> targets(decomposition_.block_count());
  for (std::int64_t t = 0; t < std::ssize(collectors_); ++t) {
    if (const auto later = follow(t)) targets[collectors_[t].value].push_back(collectors_[*later]);
  }
  return {decomposition_.block_count(), [&](bw::BlockId block) { return targets[block.value]; }};
}

}  // namespace census
