#include "algorithms/components/collectors.hpp"

#include <algorithm>
#include <blockwork/serialize.hpp>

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

// The blocks at one position along the track axis hold the same snapshots. This numbers them.
BlockId holder(const Decomposition& decomposition, int track_axis, std::int64_t row,
               std::int64_t number) {
  const Coords& blocks = decomposition.blocks();
  std::int64_t inner = 1;  // how many ids lie between one row and the next
  for (int axis = track_axis + 1; axis < blocks.size(); ++axis) inner *= blocks[axis];
  return BlockId((number / inner * blocks[track_axis] + row) * inner + number % inner);
}

// A function that gives the blocks which are paired with a key.
template <class Key>
auto lookup_in(std::vector<std::pair<Key, BlockId>> pairs) {
  using Pairs = decltype(pairs);
  std::ranges::sort(pairs);
  const auto sorted =
      std::make_shared<const Pairs>(pairs.begin(), std::unique(pairs.begin(), pairs.end()));
  return [sorted](Key key) {
    std::vector<BlockId> blocks;
    for (const auto& pair : std::ranges::equal_range(*sorted, key, {}, &Pairs::value_type::first))
      blocks.push_back(pair.second);
    return blocks;
  };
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
      const Box bounds = window.bounds(holder(decomposition_, axis_, row, 0));
      const std::int64_t snapshots = bounds.shape()[axis_];
      const std::int64_t count = std::min({snapshots, holders_, max_collectors_in_row});
      // A worker often holds the same positions in every row. Each row therefore has its collectors
      // at other positions, which spreads them over the workers.
      const auto offset = static_cast<std::int64_t>(scattered(row) * static_cast<double>(holders_));
      for (std::int64_t i = 0; i < count; ++i) {
        chain_.push_back({holder(decomposition_, axis_, row, (i * holders_ + offset) / count),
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

Links::Rule Collectors::blocks_to_collectors() const {
  std::vector<std::pair<std::int64_t, BlockId>> by_row;
  for (const Collector& collector : chain_)
    by_row.emplace_back(decomposition_.position(collector.block)[axis_], collector.block);
  const auto collectors_of = [in_row = lookup_in(std::move(by_row)), blocks = decomposition_,
                              axis = axis_](BlockId block) {
    return in_row(blocks.position(block)[axis]);
  };
  const auto senders_to = [collectors_of, blocks = decomposition_, axis = axis_,
                           holders = holders_](BlockId block) {
    std::vector<BlockId> senders;
    if (std::ranges::count(collectors_of(block), block) == 0) return senders;
    const std::int64_t row = blocks.position(block)[axis];
    for (std::int64_t i = 0; i < holders; ++i) senders.push_back(holder(blocks, axis, row, i));
    return senders;
  };
  return {to_bytes(std::string("to collectors"), decomposition_.grid(), axis_), collectors_of,
          senders_to};
}

Links::Rule Collectors::collectors_apart(std::int64_t distance, std::int64_t jumps,
                                         bool across_windows) const {
  std::vector<std::pair<BlockId, BlockId>> forward;
  std::vector<std::pair<BlockId, BlockId>> backward;
  for (std::size_t place = 0; place < chain_.size(); ++place) {
    for (std::int64_t jump = 1; jump <= jumps && place + jump * distance < chain_.size(); ++jump) {
      const Collector& earlier = chain_[place];
      const Collector& later = chain_[place + jump * distance];
      if (!across_windows && earlier.window != later.window) continue;
      forward.emplace_back(earlier.block, later.block);
      backward.emplace_back(later.block, earlier.block);
    }
  }
  return {to_bytes(std::string("collectors apart"), decomposition_.grid(), axis_, distance, jumps,
                   across_windows),
          lookup_in(std::move(forward)), lookup_in(std::move(backward))};
}

std::size_t Collectors::place_of(std::int64_t snapshot) const {
  return std::ranges::upper_bound(chain_, snapshot, {}, &Collector::first_snapshot) -
         chain_.begin() - 1;
}

}  // namespace bw::components
