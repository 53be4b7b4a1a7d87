#pragma once

#include <blockwork/options.hpp>

#include "protocol/messages/node.hpp"

namespace bw {

// In a job of this many machines, connections are opened before they are needed.
inline constexpr std::size_t min_machines_to_preconnect = 16;

// These are assumed to be the same on every machine of a job, though only the fingerprint is
// compared. A machine with another `commit_every` can hold the job up until the coordinator's next
// checkpoint.
struct Settings {
  Hash fingerprint;
  std::uint32_t machines = 1;      // how many to wait for before starting
  Schedule schedule;               // for every merge; empty for auto
  std::uint32_t commit_every = 0;  // in rounds; 0 for auto
  Recovery recovery = Recovery::replay;
  OnLoss on_loss =
      OnLoss::wait;              // The launcher sets it from the options, whose default is to redo.
  bool has_second_plan = false;  // It is compared too, since both plans have one fingerprint.

  // The most memory that a worker spends on keeping envelopes for replay, and a node on keeping the
  // seams of accepted segments. Beyond that, recovery is by rollback.
  std::uint64_t log_budget_bytes = std::uint64_t{256} << 20;
  std::uint64_t chunk_bytes = broadcast_chunk_bytes;
  // A node fetches no more saved states for a worker that has not yet taken this many bytes of
  // them.
  std::uint64_t restore_window_bytes = std::uint64_t{64} << 20;
  // A worker's blocks wait to be saved or to emit while its node has this many of their bytes to
  // write.
  std::uint64_t max_unwritten_bytes = std::uint64_t{8} << 20;
  // A smaller state is never spilled, since that would cost a system call and free next to nothing.
  std::uint64_t min_spill_bytes = 2048;
  // The end of a round that took a worker this long is reported before the next callback begins.
  Duration slow_round = Timeouts::worker_progress_interval;
  // How fast a machine is taken to save its state, until a commit has been timed.
  double save_bytes_per_second = 40e6;
  // The most nodes that talk to the coordinator as a rule. A larger job has relays (relay.hpp).
  std::uint32_t relay_width = 32;
  Timeouts timeouts{};
  // This much of the output in flight hides the round trips without flooding a replica's link.
  std::uint64_t output_window_bytes = std::uint64_t{32} << 20;
  // From this size on, a job's output goes through stripes (output_log.hpp).
  std::uint32_t min_machines_for_stripes = 16;
  // The replicas of the main log keep this much of the output themselves. So either can write a
  // small output without the help of other machines.
  std::uint64_t whole_output_bytes = std::uint64_t{64} << 20;
  bool has_lasting_place = false;
  // An object of the lasting copy takes no more blobs once it has this size.
  std::uint64_t lasting_object_bytes = std::uint64_t{16} << 20;
  Ticket ticket{};  // unlike the rest, it is this process's own
  // In a job that slides, a machine computes no further ahead while this much, for each window that
  // it computes at a time, waits for earlier windows.
  std::uint64_t max_waiting_bytes = std::uint64_t{256} << 20;
  // In such a job, how many of this machine's workers have the memory to compute or join at a time.
  std::size_t max_busy_workers = SIZE_MAX;
  // `auto` chooses no group of a merge whose values take more than this together, but for pairs.
  std::uint64_t max_group_bytes = UINT64_MAX;

  bool has_relays() const { return machines > relay_width; }
  // Whether a machine that begins the job alone goes ahead, and keeps one replica.
  bool may_begin_alone() const { return machines == 1; }
  bool may_go_on_from(const Commit& commit) const { return commit.replicated || may_begin_alone(); }
};

}  // namespace bw
