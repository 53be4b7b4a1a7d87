#pragma once

// Every duration that the protocol and the runtime wait for. None of them bears on safety: a wrong
// value costs time, or evicts a machine needlessly, but cannot change an answer.

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>

namespace bw {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::nanoseconds;          // on one process's steady clock
using Seconds = std::chrono::duration<double>;  // for estimates

// A job's Settings hold one of these. It has a few settings; the functions derive durations from
// them, and the static members do not depend on them. Where one duration must be shorter than
// another, say so in are_ordered().
struct Timeouts {
  // ---- The settings

  static constexpr Duration default_failure = 1500ms;
  // Below this, a tick and a status interval would be too large a part of the timeout.
  static constexpr Duration min_failure = 250ms;
  static constexpr Duration max_failure = 10min;

  // A machine that has not been heard for this long is evicted. It is `--failure-timeout`.
  Duration failure = default_failure;
  // A disk that has answered no request for this long has failed.
  static constexpr Duration default_disk = 30s;
  Duration disk = default_disk;
  std::uint32_t machines = 1;  // in the job
  // A machine is gone this long after SIGTERM. It is `--grace`.
  static constexpr Duration default_grace = 20s;
  static constexpr Duration max_grace = 24h;
  Duration grace = default_grace;

  static constexpr Timeouts for_job(std::uint32_t machines, Duration failure = default_failure) {
    return {.failure = failure, .machines = machines};
  }

  // ---- Failure detection

  // The host calls Node::tick this often. A node in which nothing happens rests: it asks only for
  // the ticks that its probes and heartbeats need. One that has blocks first waits for the second
  // time, since its ticks also measure how long the callbacks take.
  static constexpr Duration tick = 25ms;
  static constexpr Duration quiet_before_rest = 1s;
  // An observer probes a machine this often while it answers, and at every tick once it does not.
  constexpr Duration probe_interval() const { return std::clamp(failure / 15, tick, 4 * tick); }
  // The shortest silence for which a machine is evicted while the others are idle. A longer failure
  // timeout says that healthy machines may stall for so much longer, so it is added here too.
  constexpr Duration min_patience() const {
    return 6 * tick + std::max(failure, default_failure) - default_failure;
  }

  // ---- Heartbeats, which report progress

  // One core can answer only a few thousand a second, so beyond 300 machines they become rarer.
  constexpr Duration heartbeat() const {
    return std::max(std::min(failure, default_failure) * 2 / 15, heartbeat_per_machine * machines);
  }
  static constexpr Duration heartbeat_per_machine = Duration(2ms) / 3;
  // While its blocks advance, a node sends heartbeats this often, and a worker reports to its node
  // more often still.
  constexpr Duration node_progress_interval(std::uint32_t machines) const {
    return std::max<Duration>(50ms, std::min(heartbeat_per_machine * machines, heartbeat()));
  }
  static constexpr Duration worker_progress_interval = 40ms;
  // Once the connection to a machine has broken, this takes the place of the failure timeout.
  constexpr Duration after_break() const { return failure / 5; }
  // How long a coordinator waits for machines at the start, and after everything has stopped.
  constexpr Duration wait_for_members() const { return std::max<Duration>(10s, failure); }

  // ---- The coordinator and its election

  // The coordinator writes its status to the ledger this often, and reads the record this often.
  static constexpr Duration status_interval = 100ms;
  static constexpr Duration ledger_read_interval = 500ms;
  // The other nodes leave the writing of the first record to the bootstrap node for this long.
  static constexpr Duration bootstrap_head_start = 2s;
  // Before the start, a node that has not heard the coordinator for this long says so in the
  // record. Whatever the failure timeout, that must be well before the job would begin without it.
  static constexpr Duration report_absence = 4s;
  // The nodes take turns at the ledger, and this is the wait of the one with that rank.
  static Duration turn_of(std::size_t rank) {
    return std::chrono::round<Duration>(2 * status_interval * std::sqrt(rank));
  }
  // By then the other side of a partition has taken the coordinator's role, if it is the larger.
  Duration wait_for_other_side() const { return first_contact() + turn_of(machines) + healing(); }
  // A node that has already taken the role to end a pause leaves the next one unbroken for this
  // long, if the coordinator and the commit are the same.
  constexpr Duration second_search() const { return scaled(30s); }
  // A node that the relay tree has not given a new record in this time gets it directly.
  static constexpr Duration resend_record = 500ms;
  // The view of a large job is large, so the coordinator waits this long for each of its members
  // before it sends the next. Otherwise the views would hold up its replies to heartbeats.
  static constexpr Duration view_time_per_member = 10us;

  // ---- Connections. These do not shrink below their defaults, since TCP's retransmissions do not.

  // A connection breaks if the peer's kernel acknowledges none of its packets for this long.
  constexpr Duration control_unacknowledged() const { return scaled(1500ms); }
  constexpr Duration bulk_unacknowledged() const { return scaled(3s); }
  // In place of those two, on a path that is new or has carried nothing for `path_goes_cold`. In a
  // large network its first packet may wait seconds for an address lookup, a tunnel or a route.
  // That delay is the same whatever the failure timeout.
  constexpr Duration first_contact() const { return bulk_unacknowledged() + 6s; }
  static constexpr Duration path_goes_cold = 20s;
  // A worker opens a connection this often before it is needed. Many at once would each be slower.
  static constexpr Duration preconnect_interval = 50ms;
  // When a partition heals, all of its machines reach the coordinator within this time of the
  // first.
  constexpr Duration healing() const { return scaled(2s); }
  // How long to wait after failing to accept or make a connection for a reason that may pass.
  static constexpr Duration accept_retry = 50ms;
  // A connection that has been idle for this long after a frame is sent padding: see dialer.cpp.
  static constexpr Duration idle_before_padding = 5s;
  // A worker that has had no file descriptor to spare for this long gives up.
  static constexpr Duration out_of_descriptors = 3s;
  // How often a receiver probes an idle connection, to clear away those from dead machines.
  static constexpr std::chrono::seconds keep_alive_of_receiver = 60s;

  // ---- Congestion

  // Round-trip times between these two lengthen every wait for another machine. A delay is
  // remembered for at least as long as the second.
  static constexpr Duration tolerable_rtt = 350ms;
  static constexpr Duration max_rtt = 20s;

  // ---- Checkpoints

  // `--commit auto` commits this often if it can afford to, and a tenth as often whatever it costs.
  // A machine's speed is remembered for as long.
  static constexpr Duration checkpoint_interval = 1min;
  // What even an empty checkpoint is taken to cost; and the replay of an idle machine's blocks,
  // with its new epoch and connections.
  static constexpr Duration commit_cost(std::size_t machines) { return 20ms + 1ms * machines; }
  static constexpr Duration replay_cost(std::size_t machines) {
    return 280ms + commit_cost(machines);
  }
  // A worker does no more than this much work ahead of the job's slowest block, but for one round.
  // A checkpoint waits for about as long until the others have caught up.
  constexpr Duration run_ahead() const { return std::max<Duration>(4s, 8 * heartbeat()); }
  // A worker notes which round it is in once for each this much work.
  static constexpr Duration work_sample = 10ms;
  // A block whose turns take this long gains nothing from being in the cache when they begin.
  static constexpr Duration uncached_turn = 5ms;
  // A replay log that is filling up brings a commit forward, unless a rollback would lose less work
  // than this.
  static constexpr Duration worth_a_replay = 5s;

  // ---- Notices

  // Notices to many machines do not come at one moment, so none is let go sooner than this. It
  // would otherwise say that the job goes on, and be missing as a holder of the last commit.
  constexpr Duration notices_gather() const { return std::min<Duration>(1s, grace / 4); }
  // A machine that is still needed this long after its notice gives up its unsaved work. After the
  // second its launcher ends it anyway, and after the third `blockwork slurm` waits no longer.
  constexpr Duration grace_for_work() const { return grace * 3 / 4; }
  constexpr Duration grace_for_node() const { return grace * 9 / 10; }
  constexpr Duration grace_for_launcher() const { return grace * 19 / 20; }

  // ---- Jobs that slide

  // A segment keeps a machine busy for about this long, so each costs the coordinator little.
  constexpr Duration segment() const {
    return std::max<Duration>(250ms, 2 * heartbeat_per_machine * machines);
  }
  // A machine's segments are dealt again once it has been suspected for this long.
  constexpr Duration before_dealing_again() const { return scaled(300ms); }
  // `--commit auto` leaves accepted windows unsaved for this long: 50 times what a commit costs.
  static constexpr Duration prefix_unsaved(std::size_t machines) {
    return std::min<Duration>(50 * commit_cost(machines), 3s);
  }
  // A short task that has waited this long behind a callback goes to another worker.
  static constexpr Duration slow_callback = 250ms;
  // What it is taken to cost to give a task to a worker, and to set other machines to work.
  static constexpr Duration min_task = 50us;
  static constexpr Duration deal_cost = 100ms;
  static constexpr Duration long_window = 4 * deal_cost;
  // The machines of a team wait for each other in every round, and a longer window has more rounds.
  static constexpr Seconds team_cost(Seconds on_one_machine) {
    return deal_cost + std::min<Seconds>(on_one_machine / 2, 600ms);
  }
  // The dealer's decisions take time for each open segment, so with very many it makes fewer.
  static constexpr Duration rest_per_open_segment = 10us;

  // ---- Replicas and the output

  // A request for blobs is repeated to the next source after this long, plus time for its bytes.
  static constexpr Duration min_transfer_timeout = 1s;
  // With only one source, the timeout grows with the slowest answer of the last
  // `slow_answer_remembered`, up to this limit.
  static constexpr Duration max_learned_transfer_timeout = 8s;
  static constexpr Duration slow_answer_remembered = 30s;
  // The record's lists of holders are brought up to date at most this often.
  static constexpr Duration holder_update_interval = 500ms;
  // How long to keep trying for a second replica of the result before finishing with one.
  static constexpr Duration last_try_for_result_replica = 2s;
  // A replica of the output asks again for a machine's list of pieces after this long.
  static constexpr Duration piece_list_timeout = 1s;
  // The writer asks a stripe's other holder for a piece that has not come in this time.
  static constexpr Duration slow_piece = 250ms;

  // ---- The lasting copy

  // A copy takes about three requests for each shard or log, and S3 allows 5,500 a second.
  static constexpr Duration min_copy_interval(std::size_t parts) {
    return std::max<Duration>(1s, 3ms * parts);
  }
  static constexpr Duration min_sweep_interval = 3s;
  // A copy or a retrieval that has failed is tried again after this long at the soonest.
  static constexpr Duration lasting_retry = 1s;
  // A copy that has taken this long is reported. An upload is given up once no object has been
  // written for the second time.
  static constexpr Duration slow_copy = 20s;
  constexpr Duration upload_stalled() const { return 2 * disk; }
  // What the lasting place has not sent in this time, plus time for its bytes, counts as missing.
  static constexpr Duration retrieval_stalled = 10s;

  // ---- Blocks that have no live replica

  // With `--on-loss redo`, a job waits for them until their holders have been silent for this long.
  static constexpr Duration before_redo = 20s;
  // A holder that cannot reach the coordinator says so in the record this often, unless another
  // has.
  static constexpr Duration holder_sign_interval = before_redo / 5;
  // The coordinator probes the silent holders this often.
  static constexpr Duration holder_probe_interval = 1s;

  // ---- Disks

  // A disk that has refused a write is tried again this often.
  static constexpr Duration disk_retry = 2s;
  // How long a process that has just been killed may take to let go of its locks.
  static constexpr Duration process_exits = 1s;
  // Where a file system has no locks, a holder on another machine loses its directory once it has
  // not renewed its lease for this long. A resume may wait for two leases before its node starts.
  static constexpr Duration lease_expiry = 4s;
  // How often a process that waits looks at a lock.
  static constexpr Duration lock_poll = 2ms;

  // ---- Workers and callbacks

  // A thread in each worker shows this often that its process is running, and an idle worker wakes
  // this often to measure its memory and its states, and to try a disk that was full.
  static constexpr Duration worker_beat = 250ms;
  // A worker that has not run for this long is replaced, unless it waits inside a callback.
  constexpr Duration blocked_worker() const { return std::max(disk, 2 * failure); }
  // A callback that has run this long is shown in status. If it also takes far longer than its
  // peers, its block is run elsewhere, but after `min_hang` at the soonest.
  static constexpr Duration long_callback = 2s;
  static constexpr Duration min_hang = 30s;

  // ---- Machines that fail or are slow

  // The first quarantines for other failures are multiples of this one: see health.cpp.
  static constexpr Duration quarantine_after_losses = 10s;
  static constexpr Duration max_quarantine = 2h;
  // A machine's failures are forgotten this long after the last one, or after its release.
  static constexpr Duration failures_remembered = 10min;
  // Status says what a job waits for once nothing has advanced for this long.
  static constexpr Duration standstill = 20s;
  // Once several machines have failed in one round, a recovery first waits this long for the next.
  static constexpr Duration failures_gather = 1s;
  // An uneven load counts only once it has lasted this long, since first iterations are slowed by
  // page faults.
  static constexpr Duration imbalance_lasts = 2s;
  // A machine times its link or its disk once that has been busy for this long without a break.
  static constexpr Duration link_busy = 200ms;
  static constexpr Duration disk_busy = 1s;
  // A machine counts the probes that it loses over this time.
  static constexpr Duration loss_window = 4s;
  // One probe of either is given up after the first of these, and a trial after the second.
  static constexpr Duration speed_probe = 2s;
  static constexpr Duration speed_trial = 10s;

  // ---- Memory

  // How often a worker measures its memory at its machine's limit. Far from it, once a tick will
  // do.
  static constexpr Duration min_memory_reading = 100us;
  // A worker reports that its disk takes no more spilled states only once that has lasted, so that
  // machines whose disks fill together are not evicted one by one.
  static constexpr Duration spill_failure_lasts = 1s;

  // ---- The ledger

  // A call that the ledger has not answered in this time has failed. This, the launcher's limits
  // and the leases of roles grow if the ledger is measured to be slow: see
  // storage/ledger/round_trip.hpp.
  static constexpr Duration ledger_call = 2s;
  // A request that meets the death of etcd's leader hangs for seconds, though a new one would
  // succeed much sooner. So tries start short, and grow only as far as a slow network demands.
  static constexpr Duration min_etcd_try = 300ms;
  static constexpr Duration max_etcd_try = 2s;
  // All machines make their first read at once, and one that gave up early would add a handshake.
  static constexpr Duration first_etcd_read = 1s;
  // How long to wait once every member of etcd has been tried in vain.
  static constexpr Duration etcd_retry = 25ms;
  // Joining through etcd costs each of its members about 7 ms of a processor, mostly for TLS. If
  // hundreds that have timed out came back together, they would time out again, for ever.
  static constexpr Duration ledger_backoff(std::uint32_t machines, std::uint64_t random) {
    constexpr std::uint32_t machines_at_once = 128;
    const std::uint32_t excess = std::max(machines, machines_at_once) - machines_at_once;
    return 4ms * (excess + random % (2 * excess + 1));
  }

  // ---- The launcher

  // How long a launcher waits for one read of the ledger, for one compare-and-swap, and for a whole
  // change of the record with its retries.
  static constexpr Duration launcher_read = 2500ms;
  static constexpr Duration launcher_write = 3s;
  static constexpr Duration launcher_amend = 15s;
  // How long a launcher that cannot go on without the ledger waits after a read that got no answer.
  static constexpr Duration ledger_retry = 500ms;
  // `blockwork status` answers within this time, even if the ledger does not.
  static constexpr Duration status_command = 1400ms;
  // A role (role_lease.hpp) may be taken over once its holder has shown no sign of life for the
  // first of these, or has got no further with its work for the second.
  static constexpr Duration role_timeout = 2s;
  static constexpr Duration role_stall_timeout = 10s;
  // The other machines give up on a job's publication once no holder has been alive for this long.
  static constexpr Duration holders_timeout = 2 * role_stall_timeout;
  // A publisher gives up once no holder of a stripe has sent the next piece for this long.
  constexpr Duration stripe_holders_timeout() const {
    return std::max(holders_timeout, 2 * first_contact());
  }
  // How long a launcher lets its node take to pass on the word that the result is published.
  static constexpr Duration pass_on_publication = 250ms;
  // How often each of this many launchers asks whether the holder has finished.
  static constexpr Duration role_poll(int machines) { return 20ms + machines * 2ms; }
  // How often a machine of a pool looks for a job that was submitted on another host.
  static constexpr Duration pool_poll = 50ms;
  // An older result of bw::share_work may be from before the files were changed, and is not used.
  static constexpr Duration shared_work_max_age = 60s;
  // How long `blockwork slurm` lets waiting machines take to exit, before Slurm is told to end
  // them.
  static constexpr Duration waiting_machines_exit = 300ms;

  // Every node asserts this as it starts.
  constexpr bool are_ordered() const {
    return min_failure <= failure && failure <= max_failure &&
           // A machine that is alive is heard again before a broken connection evicts it, and
           // losing two probes does not evict it either.
           tick < heartbeat() && probe_interval() < after_break() &&
           3 * probe_interval() < failure && min_patience() < failure &&
           // A connection outlasts any pause that the failure detector tolerates.
           failure <= control_unacknowledged() &&
           // After a partition, a node that was in the middle of connecting has time to try again.
           control_unacknowledged() < healing() &&
           // A coordinator learns of machines that are cut off before it begins without them.
           2 * report_absence < wait_for_members() &&
           // The last try for a replica ends before its failed transfers cause another eviction.
           last_try_for_result_replica < bulk_unacknowledged() &&
           // A worker is left alone that is idle, or stopped within the timeout.
           worker_beat < long_callback && 2 * long_callback < blocked_worker() &&
           failure < blocked_worker() && disk_retry < disk && 3 * long_callback < min_hang &&
           // A launcher hears that a call of the ledger has failed before it gives up on the call.
           max_etcd_try <= ledger_call && ledger_call < launcher_read &&
           ledger_call < launcher_write && role_timeout < role_stall_timeout;
  }

 private:
  // Grows in proportion to a failure timeout that is longer than the default.
  constexpr Duration scaled(std::chrono::milliseconds by_default) const {
    return std::max(failure, default_failure) * by_default.count() / (default_failure / 1ms);
  }
};
static_assert(Timeouts{Timeouts::min_failure}.are_ordered() && Timeouts().are_ordered() &&
              Timeouts{Timeouts::max_failure}.are_ordered() &&
              Timeouts::for_job(UINT16_MAX).are_ordered());

}  // namespace bw
