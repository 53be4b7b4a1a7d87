#pragma once

// What a job may say about a merge, and what it is told afterwards.

#include <cstdint>
#include <vector>

namespace bw {

// Whether a merge of arrays goes radix-k, each member of a group taking one slice.
enum class Split : std::uint8_t { when_it_pays, never, always };

// Overrides the library's choices for one merge.
struct MergeHints {
  std::vector<std::uint32_t> schedule{};  // group sizes; by default, what --schedule says
  Split split = Split::when_it_pays;
  // A promise that `fill` sets every element of its array, which then need not be zeroed first.
  // A drill of merges of 2 MiB took 1.09 to 1.10 s with it, and 1.27 to 1.29 s without. It is off
  // because an element that `fill` skips would be merged as garbage. Turn it on for large arrays
  // whose every element is assigned (journal/quiet-mistakes.md).
  bool fill_sets_all = false;
  // A promise that `combine` and `finish` give the same bits on every machine. Several blocks may
  // then each compute the result of a small merge, which saves broadcasting it. It goes without
  // saying for numbers that are combined by an operator such as std::plus.
  // Among 32 machines a merge of 64 bytes took 25.7 ms for 47.2 with 20 ms added each way, and
  // gained hardly more than the noise on a plain network. It is off because nothing would notice if
  // the blocks' results differed. Turn it on for a small, deterministic merge in a loop, on a slow
  // network (journal/all-reduce.md).
  bool pure = false;
};

// Which blocks of a group are given the result of Job::merge_along.
enum class Receivers : std::uint8_t {
  all,
  first,  // in the declared order
};

struct GroupMergeOptions {
  Receivers receivers = Receivers::all;
  // How many values are combined in one place in each round: a power of two, which changes no bit
  // of the result. Small values go faster with more, and large ones with fewer.
  std::uint32_t ways = 8;
};

// How one merge of the plan was run.
struct MergeStats {
  std::uint32_t number = 0;  // among the merges that the job declared, from 1
  std::vector<std::uint32_t> schedule;
  bool automatic = false;           // the group sizes were the library's choice
  std::uint32_t split_levels = 0;   // the last so many levels went radix-k
  std::uint32_t swap_levels = 0;    // the last so many were an all-reduce, with no way down
  std::uint64_t absent_blocks = 0;  // that pad the block count to the schedule's product
  std::uint32_t fan_out = 0;        // of the tree of machines that broadcasts the result
  std::uint64_t value_bytes = 0;    // of one block, as sampled
  double predicted_seconds = 0;
  // The slowest worker's best time, which includes any wait for blocks that came later.
  // 0 if a recovery came between, and nobody timed the whole of it.
  double measured_seconds = 0;
};

}  // namespace bw
