#pragma once

#include <cstdint>
#include <string_view>

namespace bw {

// What a process can note in its log. Code that reacts to an event compares these values; the name
// and the detail that go with one are only for people.
enum class Event : std::uint8_t {
  // The coordinator. What changes the record is noted only once the ledger has taken it.
  start,           // The first epoch begins.
  epoch,           // The members change, and no block is lost.
  replay,          // Lost blocks are restored, and the others resend their envelopes.
  rollback,        // Every block goes back to the last commit.
  move,            // Blocks move at a commit, to even out the load.
  move_useless,    // Blocks waited to be moved, but no move would help.
  move_by_replay,  // A slow machine is evicted, and its blocks are replayed.
  pause,           // Some blocks have no live replica.
  unpause,
  redo,  // The job gives up on those blocks, and goes back to an earlier commit or to its input.
  reinstate,   // Their holders have returned, and the job takes up the commit that it had given up.
  no_room,     // The job pauses because no store takes its result.
  checkpoint,  // The round of a checkpoint is announced.
  checkpoint_dropped,
  commit,
  repair,        // The record lists more holders for the last commit.
  lasting_copy,  // A commit is wholly in the lasting place.
  lasting_lags,  // The lasting place fails, or is slow.
  schedule,      // A schedule is chosen for a merge.
  round,         // Every block has finished one of the first rounds.
  result_made,   // Every part of the result has been made, and waits for its replicas.
  handover,      // The coordinator passes its role to another machine.
  may_stop,      // The job does not go on, and those that leave have saved all that they can.
  quarantine,
  slow_io,    // A machine's link or disk is far slower than the others'.
  release,    // A quarantine ends.
  duplicate,  // Idle machines make another attempt at a segment.

  // Any node
  node_started,
  takeover,  // This node becomes the coordinator.
  takeover_with_votes,
  outsider,        // This node cannot reach the coordinator, and adds its address to the record.
  holder_sign,     // This node holds what the job is paused for, and says so in the record.
  rejoin,          // This machine was evicted, and starts new workers.
  notice,          // This machine is to be taken away.
  left,            // The job goes on without it.
  worker_ended,    // A worker process has died or stopped.
  worker_stopped,  // A worker no longer runs at all, as after SIGSTOP.
  worker_blocked,  // A worker is blocked outside any callback.
  worker_lost,     // The node starts new workers, for either of those reasons.
  congestion,      // Timeouts are lengthened for a congested link.
  ledger_unreachable,
  cas_lost,     // Another node changed the record first.
  cas_unknown,  // A change of the record got no answer.
  status_malformed,
  store_failing,  // The disk refused a write or a sync.
  store_stalled,  // The disk does not answer.
  replica_damaged,
  blob_damaged,  // A blob from another machine did not match its checksum.
  transfer_timeout,
  retrieval,       // This machine fetches what no live machine holds.
  output_writer,   // This machine is to write the output files.
  stripe,          // This machine is to keep a stripe of the output.
  output_damaged,  // This machine's replica of the output is incomplete.
  piece_lost,      // The disk has lost output that was made here.
  donation,        // A machine that is leaving is to pass on a segment that it has computed.
  edge_differs,    // A segment took a seam or a carry that is not the one that counts.

  // Workers
  connection_broke,
  log_over_budget,  // The replay log is dropped until the next commit.
  spill,
  spill_failed,
  log_incomplete,  // This and the next four each make a replay invalid.
  envelope_differs,
  envelope_unexpected,
  value_differs,
  value_forgotten,

  // The launcher
  launched,
  died,  // A machine is struck by --kill or --freeze.
  resumed,
  stopped,
  ended,
  published,  // The tables and fields have their final names.
  delivered,  // The result has been written.
  record_not_copied,
};

// The event's name in the logs. Operators' scripts may search for it, so it does not change when
// the enumerator is renamed.
std::string_view name_of(Event event);

}  // namespace bw
