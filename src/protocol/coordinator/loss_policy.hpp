#pragma once

// Decides when a job gives up its commit, and for which other. That begins a new lineage.
//
// Blocks that have no live replica pause the job. If its input can be read again, it waits for a
// bounded time, and then goes back to the newest commit that is wholly there. The commit that it
// gives up is set aside, and is taken up again if its holders return while it is still ahead. So is
// a lasting copy that cannot be read, until its place has all of it again.

#include "protocol/coordinator/epoch_change.hpp"

namespace bw {

class LossPolicy {
 public:
  // What the rest of the coordinator knows that bears on this.
  struct Situation {
    bool is_paused = false;  // for missing blocks
    bool ledger_works = true;
    Seconds run_time{};                         // of the job so far
    Round slowest{};                            // the round that the status shows
    std::optional<Generation> returned_copy{};  // one of those that are set aside
    bool has_holder_answered = false;           // a probe, since the last observe()
  };

  // `deserted_since` is when the last status before this coordinator's was written, if no node has
  // reached the ledger in between.
  explicit LossPolicy(std::optional<Time> deserted_since = {}) : deserted_since_(deserted_since) {}

  // Call it before and after each decision.
  void observe(const ClusterSnapshot& cluster, const Situation& situation);

  // Each of these makes `change` begin a lineage, if its reason holds.
  static void restart_if_asked(const ClusterSnapshot& cluster, EpochChange& change);
  void reinstate_if_whole(const ClusterSnapshot& cluster, EpochChange& change) const;
  void redo_if_due(const ClusterSnapshot& cluster, EpochChange& change) const;

  // Until a redo is due. Nothing unless the job is paused, and will not wait for any time.
  std::optional<Seconds> time_left() const { return time_left_; }

 private:
  Time due_at(const ClusterSnapshot& cluster, Seconds run_time) const;

  std::optional<Time> deserted_since_;
  std::optional<Time> paused_since_;
  Time silent_since_{};  // no holder has given a sign since then, though it could have
  std::optional<std::pair<Epoch, std::uint64_t>> seen_;  // the record's epoch and signs
  std::optional<Seconds> time_left_;
  Round slowest_;
  std::optional<Generation> returned_copy_;
};

// Whether the commit is in the lasting place, and no machine has room to retrieve it. That is no
// sign that it is lost, nor could the job finish without room. So a paused job then only waits.
bool lacks_room_for_its_copy(const ClusterSnapshot& cluster);

// Changes the commit of `next`, which is the record of an epoch that restores every block.
void begin_lineage(const ClusterSnapshot& cluster, const EpochChange::Origin& origin, Record& next);

// Lets go of what is set aside, if `next` leaves no use for it.
void release_if_overtaken(Record& next);

}  // namespace bw
