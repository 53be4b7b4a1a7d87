#pragma once

#include "protocol/node/save_marker.hpp"
#include "protocol/notes.hpp"

namespace bw {

// The newest record that this node knows the ledger to hold, and the way to change it. A record
// counts only once it is known to be there. So a compare-and-swap whose result is unknown needs no
// special care, since whatever is read next is the truth.
class LedgerView {
 public:
  using Changed = std::function<void(const Record& before)>;

  LedgerView(NodeContext& context, Changed changed)
      : context_(context), changed_(std::move(changed)) {}

  void start() { started_at_ = context_.host.now(); }

  // Until the ledger has a record, this has version 0 and no view.
  const Record& record() const { return record_; }
  bool was_read() const { return read_at_.has_value(); }
  bool was_read_since(Time time) const { return read_at_ >= time; }
  bool unreachable() const { return unreachable_; }  // the last read got no answer

  // Whether the last few compare-and-swaps had no effect, the last of them just now.
  bool refuses_writes() const;

  // Takes in a record that is known to be in the ledger, if it is newer.
  void learn(Record record);

  // Reads the ledger, unless a read is under way or began less than `age` ago.
  void refresh(Duration age);

  // Tries to make `next` the record after the present one. It must keep the rules of INVARIANTS.md.
  // The notes are logged once the ledger is known to have taken it.
  void propose(Record next, Notes notes = {});
  bool can_propose() const { return write_ == Write::idle; }

  // The present coordinator's latest status, and for how long that has been seen not to change, or
  // to say that the ledger refuses its writes.
  const CoordinatorStatus& coordinator_status() const { return status_; }
  Duration status_stalled_for() const { return status_stalled_for_; }
  // This comes from the last status that was read, whichever coordinator wrote it.
  const CheckpointHistory& checkpoint_history() const { return checkpoint_history_; }
  const std::vector<MachineId>& away() const { return away_; }
  std::optional<Duration> under_way_at() const { return under_way_at_; }
  // When the last status was written, if that was before this process began. Any node that had
  // reached the ledger since would have taken over, and written another.
  std::optional<Time> deserted_since() const;

 private:
  enum class Write : std::uint8_t {
    idle,
    in_flight,
    unsure,  // A compare-and-swap did not win, and nothing has been read since.
  };

  struct Proposal {
    Bytes record;
    Notes notes;
  };

  void learn(Record record, Notes notes);
  void note(Notes notes);
  std::shared_ptr<Proposal> find_proposal(const Bytes& record) const;
  std::shared_ptr<Proposal> remember_proposal(Bytes record, Notes notes);
  void refuse_other_run();
  void refuse_lost_commit();
  void on_entry(const Ledger::Entry& entry, Time asked_at, std::uint64_t known);
  void on_status(const Bytes& bytes, Time asked_at);

  NodeContext& context_;
  Changed changed_;
  Record record_;
  SaveMarker marker_{context_};
  // This node's latest tries at the next version. One that got no answer may yet take effect.
  std::deque<std::shared_ptr<Proposal>> proposals_;
  bool reading_ = false;
  bool unreachable_ = false;
  std::optional<Time> asked_at_;
  std::optional<Time> read_at_;
  Write write_ = Write::idle;
  int failed_swaps_ = 0;  // since the record last changed
  Time swap_failed_at_{};

  CoordinatorStatus status_;
  std::optional<Time> status_seen_at_;
  Duration status_stalled_for_{};
  CheckpointHistory checkpoint_history_;
  std::vector<MachineId> away_;
  std::optional<Duration> under_way_at_;
  Time started_at_{};  // on the host's clock, which also runs while this process is stopped
  std::optional<Duration> first_written_at_;  // of the statuses that were read
  Duration last_written_at_{};
};

}  // namespace bw
