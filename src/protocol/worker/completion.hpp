#pragma once

#include "protocol/plan/round_sequence.hpp"
#include "protocol/worker/block_table.hpp"

namespace bw {

// How far some blocks have come, for a progress bar. No decision rests on it.
struct Completion {
  float fraction = 0;  // of the plan, as a mean over the blocks
  std::uint32_t blocks = 0;
  Round round;                    // the earliest that any of them is in
  std::uint32_t blocks_done = 0;  // that have done their own work of that round
};

// `sequence` is null until the worker has begun its epoch.
Completion completion_of(const detail::Plan& plan, const BlockTable& blocks,
                         const RoundSequence* sequence);

// Takes in the completion of other blocks.
void combine(Completion& total, const Completion& more);

}  // namespace bw
