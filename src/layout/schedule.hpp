#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace bw {

// The group size at each level of a merge. The product is at least the block count: any excess
// stands for absent blocks at the end of the order. One block has no levels.
using Schedule = std::vector<std::uint32_t>;

// Throws BadInput, suggesting another, unless a schedule that a user gave multiplies to the count.
void check_schedule(const Schedule& schedule, std::uint32_t block_count);

// Without the levels that so few blocks have no use for. A schedule for a whole grid is so fitted
// to one of its windows.
Schedule fit_schedule(Schedule schedule, std::uint32_t block_count);

std::uint64_t count_absent(const Schedule& schedule, std::uint32_t block_count);

enum class MergeKind : std::uint8_t {
  plain,    // values that cannot be split
  array,    // arrays, whose result ends up at the root
  scatter,  // arrays, whose result is shared out among the blocks
  scan,     // plain values go up the tree, and prefixes come down
};

inline bool can_split(MergeKind kind) {
  return kind == MergeKind::array || kind == MergeKind::scatter;
}

inline bool can_swap(MergeKind kind) {
  return kind == MergeKind::plain || kind == MergeKind::array;
}

// All that workers must agree on before they run a merge.
struct MergeChoice {
  Schedule schedule;
  std::uint32_t split_levels = 0;  // the last so many go radix-k
  std::uint32_t fan_out = 8;       // machines below each, in the tree that hands the result back
  bool throttled = false;          // its streams would overflow the queue of a slow link
  // The last so many levels are swap rounds, which leave the result with many blocks and not only
  // with the root. A merge has either these or split levels.
  std::uint32_t swap_levels = 0;
  // For the report.
  std::uint64_t value_bytes = 0;
  double predicted_seconds = 0;
  bool automatic = false;

  friend bool operator==(const MergeChoice&, const MergeChoice&) = default;
};

// The blocks at every so-manyth position of the order end up with the result of a merge. Without
// swap levels, that is only the root.
std::uint64_t result_stride(const MergeChoice& choice);

// Such as "16,8,4 with the last 2 split".
std::string describe(const Schedule& schedule, std::uint32_t split_levels,
                     std::uint32_t swap_levels = 0);

// Where the partial values are between two rounds. The order is divided into runs of `span` blocks,
// and each run's value is shared, in even slices and in order, among every `stride`-th of its
// blocks.
struct Stage {
  std::uint64_t span = 1;
  std::uint64_t stride = 1;

  bool is_whole() const { return stride >= span; }
};

// The stage after a level with groups of `size`.
Stage after_level(Stage stage, std::uint32_t size, bool split);

// Every stage: each block with its own value, one for each level, and those that bring the slices
// of an array to the root, or spread them.
std::vector<Stage> stages_of(const MergeChoice& choice, MergeKind kind, std::uint32_t block_count);

}  // namespace bw
