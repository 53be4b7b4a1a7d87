#pragma once

// Decides when blocks should move to even out the load, and knows which machines are slow. A move
// takes a whole commit, so it is made only when it will be repaid.

#include "protocol/coordinator/capacity.hpp"

namespace bw {

class Rebalancer {
 public:
  // A machine that has blocks, or may be given some.
  struct Sample {
    MachineId machine;
    std::uint16_t workers = 0;  // none, if it may be given no more
    Load load;
    bool has_blocks = true;
  };

  explicit Rebalancer(Time now) : even_at_(now) {}

  // Call one of these before each decision: the second while some machine's load is not known.
  void observe(std::span<const Sample> machines, Time now);
  void observe_nothing(Time now);
  // In place of those, where the gain from a move is known by other means.
  void expect(Seconds gain) { prospect_ = {gain}; }

  bool move_pays(Seconds commit_cost, Time now) const;

  // Blocks are placed by this. A machine still counts as slow for a while after its last block has
  // left.
  const Slowness& slowness() const { return slowness_; }
  void on_move();
  // The load is uneven for a new reason, so earlier moves say nothing about the next.
  void on_recovery() { moves_tried_ = 0; }

 private:
  // What a move would gain, going by the last observation.
  struct Prospect {
    Seconds gain{};
    Duration must_last{};
    double iteration_seconds = 0;  // after the move
  };

  void estimate_slowness(std::span<const Sample> machines, Time now);
  double slowness_of(MachineId machine) const;

  Time even_at_;  // when the load was last not known to be uneven
  std::optional<Prospect> prospect_;
  int moves_tried_ = 0;

  Slowness slowness_;
  std::map<MachineId, Time> found_slow_at_;
  std::optional<double>
      promised_iteration_seconds_;  // by a move off slow machines, until it is checked
  Time ignore_slowness_until_{};
};

}  // namespace bw
