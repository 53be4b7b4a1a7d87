#pragma once

#include "protocol/plan/block_state.hpp"
#include "protocol/worker/mailbox.hpp"
#include "protocol/worker/spilled_values.hpp"
#include "protocol/worker/steady_cost.hpp"

namespace bw {

// One of a worker's blocks. A small block's turn takes less than a microsecond, so what the
// worker's parts know about it is kept together here, where it costs the fewest cache misses.
struct alignas(64) LocalBlock {
  // A block is loaded once, and then goes from `ready` to `sent` in every round.
  enum class Phase : std::uint8_t {
    absent,    // It waits for its saved state to arrive.
    unloaded,  // It can be loaded from the input, or decoded from `saved`.
    ready,     // It has finished the previous round. Only now can it be checkpointed.
    prepared,  // It has run the round's local steps.
    sent,      // It waits for the round's envelopes, or for a broadcast value.
    finished,  // It has reached the end of the plan.
  };

  // Delivering an envelope touches only the first cache line, which ends inside the mailbox.
  Round round;
  std::uint32_t expected = 0;  // how many envelopes it waits for, once it has sent its own
  Phase phase = Phase::absent;
  // These two belong to BlockScheduler. Both hold if an envelope wakes a block that is parked.
  bool queued = false;
  bool parked = false;
  bool in_checkpoint = false;  // belongs to CheckpointWriter, which has saved it in this generation
  Mailbox mailbox;

  BlockData data;
  BlockId id;
  std::uint32_t rank = 0;  // its place in Morton order among the blocks of its worker
  BlockLoad load;
  std::vector<Bytes> spent;     // belongs to Exchanger: buffers that it keeps through a merge
  bool is_catching_up = false;  // it was restored on a worker whose other blocks were under way
  Bytes saved;                  // its state from the last commit, until that is decoded
  std::unique_ptr<SpilledBytes> spilled_saved;    // takes the place of `saved` when memory is short
  std::unique_ptr<SpilledValues> spilled_values;  // null until it has had any

  bool loaded() const { return phase > Phase::unloaded; }
  bool is_in_loop() const { return load.iteration_seconds.has_value(); }  // or has been in one
  bool has_its_envelopes() const { return mailbox.count(round) >= expected; }
  // Whether it waits for the envelopes of that round, and they have all come.
  bool has_all_it_awaits_of(Round of) const {
    return has_its_envelopes() && round == of && phase == Phase::sent;
  }
};

}  // namespace bw
