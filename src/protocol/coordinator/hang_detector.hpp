#pragma once

// Tells a callback that hangs from one that is merely slow. Nothing bounds the time of a callback,
// so the only evidence is that the same step took far less time elsewhere. The workers of one
// machine may be waiting for each other, so a callback is not compared with others that are still
// running on its own machine.

#include <span>

#include "protocol/coordinator/standing.hpp"
#include "protocol/messages/node.hpp"

namespace bw {

struct CallbackSample {
  MachineId machine;
  std::string_view name;
  const CallbackTimes* times = nullptr;
  bool has_blocks = true;
};
struct LongCall {
  MachineId machine;
  std::string_view name;
  RunningCallback callback;
  bool is_outlier = false;  // it has taken far longer than its peers
  bool is_hung = false;     // and for long enough that its block should be run elsewhere
};

// Returns the longest callback of each machine, if that is long, with the longest of all first. A
// block that has hung on another machine may well be slow everywhere, and so may the blocks that
// were moved with it. Those are given much longer before they count as hung.
std::vector<LongCall> find_long_calls(std::span<const CallbackSample> samples, const Health& health,
                                      const Standings& standings, Time now);

// Clears each machine that was quarantined for a hang of a block which has now proved as slow on
// another machine. Returns nothing if there is no such machine.
std::optional<Health> acquit_of_hangs(std::span<const LongCall> calls, const Health& health);

}  // namespace bw
