#pragma once

#include "protocol/coordinator/capacity.hpp"
#include "protocol/segments/segment_table.hpp"

namespace bw {

// A machine that may be dealt work, and what it has in hand.
struct Hand {
  MachineId machine;
  std::int64_t cores = 1;
  std::int64_t lanes = 1;
  Seconds window_time{};  // on one of its cores
  std::int64_t windows_timed = 0;
  std::uint64_t window_bytes = 0;
  std::int64_t uncomputed = 0;       // windows
  std::int64_t open = 0;             // attempts that are not accepted
  Seconds free_in = Seconds::max();  // until its first lane is free
  bool is_full = false;
  // A machine that is in a team is dealt nothing else, so that two teams never wait for each other.
  bool is_in_team = false;

  double rate() const { return static_cast<double>(cores) / window_time.count(); }  // a second
  Seconds turn() const { return window_time * lanes / cores; }  // for a window in each lane
  Seconds time_alone() const { return window_time / cores; }    // for one window on all its cores
  Seconds time_for(std::int64_t windows) const;
  std::int64_t idle_lanes() const { return is_in_team ? 0 : std::max(lanes - uncomputed, 0L); }
  bool is_idle() const { return idle_lanes() == lanes; }
  // A machine without room is dealt only the lowest open segment.
  bool has_room() const;
};

// How long these machines would take together for a window with that many blocks.
Seconds time_as_team(std::span<Hand* const> team, std::int64_t blocks);
// Whether they would be clearly quicker than the first of them alone.
bool does_team_pay(std::span<Hand* const> team, std::int64_t blocks);

// The machines that may be dealt work, for one decision.
class Hands {
 public:
  Hands(const ClusterSnapshot& cluster, SegmentTable& table, const Burdens& burdens);

  std::vector<Hand>& all() { return hands_; }
  // Also visits the standbys, which are kept idle only to succeed the coordinator or the writer.
  // They are dealt nothing but lost segments, which they can begin at once.
  void for_each(const auto& visit) {
    std::ranges::for_each(hands_, visit);
    std::ranges::for_each(standbys_, visit);
  }
  Hand* find(MachineId machine);
  std::vector<Hand*> idle(bool needs_room);  // the fastest first
  // That of the median machine, or nothing before any window has been computed.
  std::optional<Seconds> typical_window_time() const { return typical_; }
  // How many more windows it should be dealt, if all machines are to end together.
  double fair_share(const Hand& hand) const;
  bool answers(MachineId machine) const;
  // Whether all of the attempt's machines answer.
  bool is_alive(const SegmentTable::Attempt& attempt) const;

  // Adds an attempt at the segment that begins at `first`. Several hands make a team.
  void deal(std::int64_t first, std::int64_t end, std::span<Hand* const> hands);
  void deal(std::int64_t first, std::int64_t end, Hand* hand) { deal(first, end, {&hand, 1}); }

 private:
  void count_in_hand(const SegmentTable::Attempt& attempt);

  const ClusterSnapshot& cluster_;
  SegmentTable& table_;
  std::vector<Hand> hands_;  // Both are by rising id.
  std::vector<Hand> standbys_;
  std::optional<Seconds> typical_;
  double seconds_left_ = 0;  // of the job
};

}  // namespace bw
