#pragma once

#include <string_view>

namespace bw {

// What a process can note in its log. Operators' scripts may search for these names, so they do not
// change. The detail that goes with an event is only for people.
struct Event {
  using Name = std::string_view;

  // The coordinator
  static constexpr Name start = "start";  // The first epoch begins.
  static constexpr Name epoch = "epoch";  // The members change, and no block is lost.
  // Lost blocks are restored, and the others resend their envelopes.
  static constexpr Name replay = "replay";
  static constexpr Name rollback = "rollback";  // Every block goes back to the last commit.
  static constexpr Name move = "move";          // Blocks move at a commit, to even out the load.
  // Blocks waited to be moved, but no move would help.
  static constexpr Name move_useless = "move-useless";
  // A slow machine is evicted, and its blocks are replayed.
  static constexpr Name move_by_replay = "move-by-replay";
  static constexpr Name pause = "pause";  // Some blocks have no live replica.
  static constexpr Name unpause = "unpause";
  static constexpr Name no_room = "no-room";  // The job pauses because no store takes its result.
  static constexpr Name checkpoint = "checkpoint";  // The round of a checkpoint is announced.
  static constexpr Name checkpoint_dropped = "checkpoint-dropped";
  static constexpr Name commit = "commit";
  static constexpr Name repair = "repair";  // The record lists more holders for the last commit.
  static constexpr Name schedule = "schedule";  // A schedule is chosen for a merge.
  static constexpr Name round = "round";        // Every block has finished one of the first rounds.
  // Every part of the result has been made, and waits for its replicas.
  static constexpr Name result_made = "result-made";
  static constexpr Name quarantine = "quarantine";
  static constexpr Name release = "release";  // A quarantine ends.

  // Any node
  static constexpr Name node_started = "node-started";
  static constexpr Name takeover = "takeover";  // This node becomes the coordinator.
  // The same, although the last coordinator is still at work.
  static constexpr Name takeover_from_live = "takeover-from-live";
  // For so long had this machine run no callback when a recovery began.
  static constexpr Name idle_before_recovery = "idle-before-recovery";
  static constexpr Name rejoin = "rejoin";  // This machine was evicted, and starts new workers.
  static constexpr Name worker_ended = "worker-ended";  // A worker process has died or stopped.
  // A worker no longer runs at all, as after SIGSTOP.
  static constexpr Name worker_stopped = "worker-stopped";
  // A worker is blocked outside any callback.
  static constexpr Name worker_blocked = "worker-blocked";
  // The node starts new workers, for either of those reasons.
  static constexpr Name worker_lost = "worker-lost";
  static constexpr Name congestion = "congestion";  // Timeouts are lengthened for a congested link.
  static constexpr Name ledger_unreachable = "ledger-unreachable";
  static constexpr Name cas_lost = "cas-lost";        // Another node changed the record first.
  static constexpr Name cas_unknown = "cas-unknown";  // A change of the record got no answer.
  static constexpr Name status_malformed = "status-malformed";
  static constexpr Name store_failing = "store-failing";  // The disk refused a write or a sync.
  static constexpr Name store_stalled = "store-stalled";  // The disk does not answer.
  static constexpr Name replica_damaged = "replica-damaged";
  // A blob from another machine did not match its hash.
  static constexpr Name blob_damaged = "blob-damaged";
  static constexpr Name transfer_timeout = "transfer-timeout";
  // This machine is to write the output files.
  static constexpr Name output_writer = "output-writer";
  // This machine's replica of the output is incomplete.
  static constexpr Name output_damaged = "output-damaged";
  static constexpr Name piece_lost = "piece-lost";  // The disk has lost output that was made here.

  // Workers
  static constexpr Name connection_broke = "connection-broke";
  // The replay log is dropped until the next commit.
  static constexpr Name log_over_budget = "log-over-budget";
  static constexpr Name spill = "spill";
  static constexpr Name spill_failed = "spill-failed";
  // This and the next four each make a replay invalid.
  static constexpr Name log_incomplete = "log-incomplete";
  static constexpr Name envelope_differs = "envelope-differs";
  static constexpr Name envelope_unexpected = "envelope-unexpected";
  static constexpr Name value_differs = "value-differs";
  static constexpr Name value_forgotten = "value-forgotten";

  // The launcher
  static constexpr Name launched = "launched";
  static constexpr Name died = "died";  // A machine is struck by --kill or --freeze.
  static constexpr Name resumed = "resumed";
  static constexpr Name stopped = "stopped";
  static constexpr Name ended = "ended";
  static constexpr Name published = "published";  // The tables and fields have their final names.
  static constexpr Name delivered = "delivered";  // The result has been written.
  static constexpr Name record_not_copied = "record-not-copied";

  constexpr Event(Name name) : name(name) {}
  friend bool operator==(Event, Event) = default;

  Name name;
};

}  // namespace bw
