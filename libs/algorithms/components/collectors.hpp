#pragma once

// With tracks, each snapshot has a collector: one of the blocks that hold it, which joins all of
// its components. A collector has consecutive snapshots, and the collectors of a window form a
// chain.

#include <blockwork/links.hpp>
#include <optional>

namespace bw::components {

class Collectors {
 public:
  Collectors(const Decomposition& decomposition, int track_axis);

  BlockId collector_of(std::int64_t snapshot) const { return chain_[place_of(snapshot)].block; }

  // The collector that is `distance` places after that of `snapshot`, if the same window has it.
  std::optional<BlockId> later_in_window(std::int64_t snapshot, std::int64_t distance) const;
  // Whether the collector of `snapshot` is the last of its window, and another window follows.
  bool precedes_next_window(std::int64_t snapshot) const;
  // The most collectors that any window has.
  std::int64_t longest_chain() const { return longest_chain_; }

  // Links from each block to the collectors of its snapshots, in any window.
  Links::Rule blocks_to_collectors() const;
  // Links from each collector to those that are 1 to `jumps` times `distance` places later in its
  // window, or in any window.
  Links::Rule collectors_apart(std::int64_t distance, std::int64_t jumps,
                               bool across_windows) const;

 private:
  struct Collector {
    BlockId block;
    std::int64_t first_snapshot;
    std::int64_t window;
  };
  std::size_t place_of(std::int64_t snapshot) const;

  Decomposition decomposition_;
  int axis_;
  std::int64_t holders_;
  std::vector<Collector> chain_;  // of all windows in turn
  std::int64_t longest_chain_ = 0;
};

}  // namespace bw::components
