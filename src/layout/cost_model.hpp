#pragma once

// Predicts how long a merge takes, and so chooses how to run it. See journal/merge-cost-model.md.

#include <blockwork/merging.hpp>
#include <map>

#include "layout/placement.hpp"
#include "layout/schedule.hpp"

namespace bw {

// What it costs to get bytes from one worker to another. The defaults hold for TCP inside one host.
struct NetworkSpeed {
  double latency_seconds = 40e-6;        // one way, which is mostly waking up
  double message_seconds = 6e-6;         // for each further peer that a worker deals with at once
  double stream_bytes_per_second = 2e9;  // from one peer
  double intake_bytes_per_second = 3e9;  // from several at once
};

// A receiver can do nothing until this much of a message has left its sender.
inline constexpr double packet_bytes = 64 << 10;

std::string describe(const NetworkSpeed& network);

// What the first worker to reach a merge saw of its values.
struct MergeSample {
  std::uint64_t value_bytes = 0;  // of one block, on average
  float growth = 1;  // the size of two values combined over that of one: 1 for a sum, 2 for a list
  std::chrono::nanoseconds combine_time{};  // for two values; 0 if it had no two to try

  double exponent() const;  // of the block count in a value's size: 0 for a sum, 1 for a list
  // The size of the value of this many blocks.
  double bytes_of(double blocks) const;
};

inline MergeKind kind_of(const detail::Merge& merge) {
  if (merge.array) return merge.array->keep ? MergeKind::scatter : MergeKind::array;
  return merge.scan ? MergeKind::scan : MergeKind::plain;
}

// The result of the last step stays with the root, unless a gather or a join may read it.
inline bool is_broadcast(const detail::Plan& plan, const detail::Merge& merge) {
  return plan.gather_reads_merges || plan.slide ||
         &merge != std::get_if<detail::Merge>(&plan.steps.back());
}

struct MergeFacts {
  MergeKind kind = MergeKind::plain;
  MergeSample sample;
  // The size of what is handed back, where that is not the merged value.
  std::optional<std::uint64_t> result_bytes;
  bool hands_back = true;
  // It is in a loop of short iterations, so the cost of opening connections is soon paid off.
  bool repeats = false;
  // A block holds all values of its group at once. They may take this much, unless they are only
  // two.
  std::uint64_t max_group_bytes = UINT64_MAX;
};

// A large result is handed back in chunks of this size, each passed on as soon as it has arrived.
inline constexpr std::uint64_t broadcast_chunk_bytes = 128 << 10;

class CostModel {
 public:
  // `order` is the merge order, or empty for C order.
  CostModel(const MergeFacts& facts, const NetworkSpeed& network, const Placement& placement,
            std::span<const BlockId> order);

  // The cheapest way that the hints allow. A schedule of its own choosing has only powers of two.
  MergeChoice choose(const MergeHints& hints = {});

  // The best fan-out for these levels, and the time that they take.
  MergeChoice price(Schedule schedule, std::uint32_t split_levels);
  // The same for a merge whose last levels are swap rounds.
  MergeChoice price_swapped(Schedule schedule, std::uint32_t swap_levels);

 private:
  // How the runs of some number of consecutive blocks lie on their homes: workers, or machines.
  struct Scatter {
    double max_runs = 0;  // that begin on any one
    double per_run = 0;   // how many a run touches, on average
  };
  struct Shape {
    Scatter workers;
    Scatter machines;
  };
  struct Path {
    Schedule schedule;  // the first few levels
    double seconds = 0;
  };

  struct Pairing;

  const Shape& shape(std::uint64_t span);
  Pairing pairing_of(Stage from, Stage to) const;
  double round_seconds(Stage from, Stage to);
  double moving_seconds(const Pairing& round, Scatter Shape::*homes, const NetworkSpeed& network);
  double receiving_seconds(const Pairing& round);
  double fold_seconds(double values, double bytes_each) const;
  double broadcast_seconds(std::uint32_t fan_out);
  double swap_seconds(std::uint64_t stride, std::uint64_t from_span, std::uint64_t to_span);
  std::vector<Path> cheapest_paths(Stage start, const Path& so_far, bool split);
  std::vector<MergeChoice> swapped_choices(const MergeHints& hints);

  MergeFacts facts_;
  NetworkSpeed network_;
  std::uint32_t block_count_;
  std::vector<std::uint32_t> worker_at_;  // by position in the order
  std::vector<std::uint32_t> machine_at_;
  std::map<std::uint64_t, Shape> shapes_;
};

}  // namespace bw
