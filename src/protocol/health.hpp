#pragma once

// What the ledger remembers of machines that have failed the job. It is in the record, and not in
// the coordinator's memory, because the coordinator may itself be the machine that keeps failing.

#include <blockwork/block.hpp>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/timeouts.hpp"

namespace bw {

// A place in the job's own code: which callback a worker is running, and for which block.
struct CallSite {
  // Values of `step` that are not steps of the plan.
  static constexpr std::uint32_t loading = std::numeric_limits<std::uint32_t>::max();
  static constexpr std::uint32_t starting = loading - 1;  // the worker has no block yet

  BlockId block{};
  Round round{};
  std::uint32_t step = loading;  // an index into the plan's steps

  bool is_at(const CallSite& other) const { return block == other.block && round == other.round; }
  friend bool operator==(const CallSite&, const CallSite&) = default;
};

// One failure that cost a machine its workers.
struct Incident {
  enum class Kind : std::uint8_t {
    lost,           // they were killed or stopped, or their node was restarted
    crashed,        // a callback ended its process
    threw,          // a callback threw, which includes every error in reading
    hung,           // a callback took far longer than its peers
    not_started,    // the program failed before it could join the job
    out_of_memory,  // the system killed a worker for lack of it
    cannot_spill,   // its blocks fit neither in its memory nor on its disk
    silent,         // the machine timed out, though it may never have stopped running
    // The coordinator keeps the rest out of the record. See standing.hpp.
    cut_off,     // it could not reach another machine
    store_full,  // its disk refused writes
    starved,     // other programs took most of its processors
    slow_io,     // its link or its disk is far slower than those of the others
  };

  Kind kind = Kind::lost;
  std::string machine;
  std::optional<CallSite> site{};  // for a worker that was killed, only if inside a callback
  std::string detail{};            // one short line
  float seconds = 0;               // for which a callback had hung

  bool is_kill() const { return kind == Kind::lost || kind == Kind::out_of_memory; }
};

// Every wait that grows with repeated failures comes from here.
constexpr auto back_off(auto first, std::uint64_t doublings) {
  constexpr std::uint64_t max_doublings = 12;
  return first * (1 << std::min(doublings, max_doublings));
}

struct MachineHistory {
  std::uint32_t failures = 0;
  std::uint32_t quarantine_seconds = 0;  // the length of its latest quarantine
  bool quarantined = false;              // it gets no blocks, unless no other machine can take them
  Incident last;                         // of those failures
  // Its first few evictions for silence may have been mistakes, and are not among its failures.
  std::uint32_t excused_silences = 0;
  bool is_excused = false;  // it has not come back from the last of those yet

  bool is_flapping() const {
    return quarantined &&
           (last.kind == Incident::Kind::lost || last.kind == Incident::Kind::silent);
  }
  // A quarantine lasts twice as long as the one before.
  void add(const Incident& incident);
};

struct Health {
  std::map<std::string, MachineHistory> machines;  // by name; only those that have lately failed
  std::vector<Incident> incidents;                 // the latest of those that have a site
  // By step, the longest of the hangs for which that list has no more room.
  std::map<std::uint32_t, float> earlier_hang_seconds;

  const MachineHistory& of(const std::string& machine) const;

  // Counts the incident against its machine.
  void add(Incident incident);
  // The machine is admitted. If its node has been restarted, its silence was a loss after all.
  void on_admission(const std::string& machine, bool is_same_node);
};

// Such as "block 3 crashed in round 0 (Illegal instruction)".
std::string describe(const Incident& incident);

}  // namespace bw
