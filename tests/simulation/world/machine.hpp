#pragma once

#include "world/disk.hpp"
#include "world/node_process.hpp"
#include "world/processor.hpp"

namespace bw::sim {

// What a bad machine does to the job's callbacks.
enum class Defect : std::uint8_t {
  none,
  flaps,        // its workers keep dying, between callbacks
  crashes,      // as on a processor that lacks an instruction
  cannot_read,  // callbacks throw
  hangs,
};

// A disk, a clock, and at most one live node with its workers.
class Machine {
 public:
  Machine(World& world, std::size_t index);

  const std::size_t index;
  const std::string name;
  Disk disk;
  Processor processor;  // for its node's messages; the workers yield to that
  int partition_from_ledger = 0;
  int cannot_write_ledger = 0;  // except for the status
  int cannot_reach_lasting_place = 0;
  int lacks_mount = 0;  // of the lasting place, so that it sees its own disk there
  int blocks_datagrams = 0;
  int slow_link = 0;  // a trickle of bytes always arrives, and no large pong gets through in time
  bool is_given_word = false;  // its next node is started with --unchanged
  std::uint32_t slowness = 1;  // it is overloaded: callbacks take this many times as long
  double pace = 1;             // the same, for a cause that its operating system does not see
  Defect defect = Defect::none;
  std::uint32_t defect_one_in = 1;  // of its callbacks
  std::vector<Action> on_repaired;  // wakes the workers that hang
  Duration queue{};                 // how long what other machines send to it waits at its link
  Duration measured_rtt{};          // the longest such wait of what it has sent

  Time clock() const;
  void jump_clock(Duration forward) { clock_offset_ += forward; }

  bool powered() const { return powered_; }
  bool up() const { return !nodes_.empty() && nodes_.back().alive(); }
  NodeProcess* node() { return nodes_.empty() ? nullptr : &nodes_.back(); }  // the latest
  std::deque<NodeProcess>& nodes() { return nodes_; }                        // the dead too

  // The machine through which this one joins, if it has one, and whether that would greet it now.
  Machine* peer() const;
  bool would_be_greeted() const;

  void boot();
  // Its peers' connections break at once, and unsynced writes survive.
  void kill();
  // Nobody is told, and unsynced writes are at risk.
  void lose_power();
  // Stops every process, and returns what wakes them.
  Action pause();

 private:
  World& world_;
  Duration clock_offset_{};
  bool powered_ = true;
  std::deque<NodeProcess> nodes_;
};

}  // namespace bw::sim
