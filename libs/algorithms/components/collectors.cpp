#include "algorithms/components/collectors.hpp"

#include <algorithm>
#include <set>

namespace bw::components {
namespace {

// A row is all the blocks that hold the same snapshots. At most this many of them are collectors,
// since every block of the row needs a link to each.
constexpr std::int64_t max_collectors_in_row = 16;

// Maps consecutive indices to fractions between 0 and 1 that lie far apart.
double scattered(std::int64_t index) {
  constexpr double golden_ratio = 0.6180339887498949;
  const double multiple = static_cast<double>(index) * golden_ratio;
  return multiple - static_cast<double>(static_cast<std::int64_t>(multiple));
}

}  // namespace

Collectors::Collectors(const Decomposition& decomposition, int track_axis)
    : decomposition_(decomposition),
      axis_(track_axis),
      holders_(decomposition.block_count() / decomposition.blocks()[track_axis]) {
  for (std::int64_t index = 0; index < decomposition.window_count(); ++index) {
    const Decomposition window = decomposition.in_window(index);
    const std::int64_t before = std::ssize(chain_);
    for (std::int64_t row = 0; row < window.blocks()[axis_]; ++row) {
      const Box bounds = window.bounds(holder(row, 0));
      const std::int64_t snapshots = bounds.shape()[axis_];
      const std::int64_t count = std::min({snapshots, holders_, max_collectors_in_row});
      // A worker often holds the same positions in every row. Each row therefore has its collectors
      // at other positions, which spreads them over the workers.
      const auto offset = static_cast<std::int64_t>(scattered(row) * static_cast<double>(holders_));
      for (std::int64_t i = 0; i < count; ++i) {
        chain_.push_back({holder(row, (i * holders_ + offset) / count),
                          bounds.lower[axis_] + i * snapshots / count, index});
      }
    }
    longest_chain_ = std::max(longest_chain_, std::ssize(chain_) - before);
  }
}

std::optional<BlockId> Collectors::later_in_window(std::int64_t snapshot,
                                                   std::int64_t distance) const {
  const std::size_t place = place_of(snapshot);
  if (place + distance >= chain_.size()) return std::nullopt;
  const Collector& later = chain_[place + distance];
  return later.window == chain_[place].window ? std::optional(later.block) : std::nullopt;
}

bool Collectors::precedes_next_window(std::int64_t snapshot) const {
  return place_of(snapshot) + 1 < chain_.size() && !later_in_window(snapshot, 1);
}

Collectors::Pairs Collectors::blocks_and_collectors() const {
  std::set<BlockId> blocks;
  for (const Collector& collector : chain_) blocks.insert(collector.block);
  Pairs pairs;
  for (const BlockId collector : blocks) {
    const std::int64_t row = decomposition_.position(collector)[axis_];
    for (std::int64_t i = 0; i < holders_; ++i) pairs.emplace_back(holder(row, i), collector);
  }
  return pairs;
}

Collectors::Pairs Collectors::collectors_apart(std::int64_t distance, bool across_windows) const {
  Pairs pairs;
  for (std::size_t place = 0; place + distance < chain_.size(); ++place) {
    const Collector& earlier = chain_[place];
    const Collector& later = chain_[place + distance];
    if (across_windows || earlier.window == later.window) {
      pairs.emplace_back(earlier.block, later.block);
    }
  }
  return pairs;
}

std::size_t Collectors::place_of(std::int64_t snapshot) const {
  return std::ranges::upper_bound(chain_, snapshot, {}, &Collector::first_snapshot) -
         chain_.begin() - 1;
}

BlockId Collectors::holder(std::int64_t row, std::int64_t number) const {
  const Coords& blocks = decomposition_.blocks();
  std::int64_t inner = 1;  // how many ids lie between one row and the next
  for (int axis = axis_ + 1; axis < blocks.size(); ++axis) inner *= blocks[axis];
  return BlockId((number / inner * blocks[axis_] + row) * inner + number % inner);
}

}  // namespace bw::components
