#pragma once

// All that workers and nodes say to each other. Reports, heartbeat replies and orders each carry
// the sender's whole state rather than a change to it, so that a lost one is made good by the next.

#include <limits>
#include <set>
#include <variant>

#include "protocol/envelopes.hpp"
#include "protocol/output_log.hpp"
#include "protocol/record.hpp"
#include "protocol/timeouts.hpp"

namespace bw {

// ---- Between workers

// Merged values go down a tree of workers, each asking the one above it.
struct ValueWanted {
  Round round;
  std::uint32_t fan_out = 1;  // of the tree for this value
};
struct ValueGiven {
  Round round;
  Bytes value;  // one chunk of it
  std::uint64_t offset = 0;
  bool is_last = true;
};

struct PeerMessage {
  using Body = std::variant<EnvelopeBatch, ValueWanted, ValueGiven>;

  Epoch epoch;  // the sender's
  WorkerId from;
  Body body;
};

// ---- From the coordinator, through nodes, to workers

struct Checkpoint {
  enum class Stage : std::uint8_t {
    none,    // no cut is open. Blocks still stop where one is sure to come, as with `--commit N`
    never,   // nothing can be saved at present, so blocks do not stop even there
    asking,  // report the furthest round, and go no further
    saving,  // save every block after `round`
  };
  Stage stage = Stage::none;
  Round round{};
  bool hold = false;    // blocks wait at `round` for the next generation
  bool urgent = false;  // at the next round, whatever `--commit N` says; blocks wait there too
  // A round that ends inside a window stands for the last round of that window, here and in the
  // workers' limits. Which round that is, the workers say once they have come to it.
  bool between_windows = false;

  friend bool operator==(const Checkpoint&, const Checkpoint&) = default;
};

// ---- From workers, through nodes, to the coordinator

struct Failure {
  OutcomeKind kind = OutcomeKind::failed;
  std::string reason;
  CallSite site{};  // of a callback that threw
};

// What one iteration of a loop costs some workers.
struct Load {
  double total_seconds = 0;
  double busiest_seconds = 0;
  double heaviest_block_seconds = 0;
  double iterations_left = 0;  // a guess, for the furthest block: that is where a cut would come
  // The least of any worker that has blocks, for each unit of their hinted weight: in its best
  // iteration, and on average. They are high only if all the workers are slow.
  double min_seconds_per_weight = std::numeric_limits<double>::infinity();
  double mean_seconds_per_weight = std::numeric_limits<double>::infinity();
  bool is_steady = true;       // otherwise it rests on few iterations
};

struct BlockCost {
  BlockId block;
  float seconds = 0;  // for each iteration
};

// Saving a block, however small, takes as long as saving this much more.
inline constexpr std::uint64_t overhead_bytes_per_block = 512;

// What a worker has to tell, or all the workers of a machine taken together.
struct Progress {
  Generation generation;         // the rest is about this one
  std::optional<Round> slowest;  // the last round that every block has finished, if it has any
  float fraction = 1;            // of the plan that it has done
  std::optional<Round> limit;    // the answer to Checkpoint::Stage::asking
  std::optional<Round>
      window_end;               // the round of a Checkpoint::between_windows, once a block is there
  bool recovering = false;      // blocks are being restored, or replayed envelopes are awaited
  bool finished = false;        // every block has reached the end
  bool can_replay = true;       // its log reaches back to the last commit
  bool replay_invalid = false;  // replay cannot be trusted: roll back
  std::uint64_t state_bytes = 0;  // an estimate, for pricing a commit
  double read_seconds = 0;
  std::optional<Load> load;  // once some iterations have been timed
  MergeTimes merge_times;
  std::set<IncarnationId> unreachable;           // envelopes to these may have been lost
  std::map<std::uint32_t, MergeSample> samples;  // merges that wait for a schedule
  std::optional<Failure> failure;
  std::string spill_error{};  // why blocks wait: they fit neither in memory nor on the disk
};

// Whether they differ in something that a decision may be waiting for.
bool is_news(const Progress& now, const Progress& before);

// Takes in the progress of others. The total is of the oldest generation among them.
void combine(Progress& total, const Progress& more);

// ---- Between a node and its workers, on a channel that breaks only when one of them dies

struct CommitName {
  Generation generation;
  Round round;
};

struct WorkerConfig {
  std::shared_ptr<const View> view;  // null if it has not changed
  Generation generation;
  std::optional<CommitName> commit;
  Schedules schedules;
  Checkpoint checkpoint;
};
struct Restored {
  Generation commit;
  BlockId block;
  Bytes state;
};
// The node has written this much more of what it was given, which makes room for more.
struct Written {
  std::uint64_t bytes = 0;
};
using ToWorker = std::variant<WorkerConfig, Restored, Written, EmittedStored>;

struct Saved {
  enum class Kind : std::uint8_t {
    state,   // for the cut
    result,  // the last plan state
    piece,   // of a gathered list
  };
  Generation generation;
  BlockId block;
  Kind kind = Kind::state;
  Hash hash;
  Bytes state;
};
// Every block has been saved for this generation's cut, and every replay up to it has matched.
struct AllSaved {
  Generation generation;
  std::vector<BlockCost> costs;  // if the blocks wait at the cut, to be moved
};
struct RestoreWanted {
  Generation commit;
  std::vector<BlockId> blocks;
};
// The worker has taken this much more of the restored states, which makes room for more.
struct Taken {
  std::uint64_t bytes = 0;
};
using FromWorker = std::variant<Progress, Saved, AllSaved, RestoreWanted, Taken, Emitted>;

// ---- Between nodes

// The manifest of the pieces that one machine's blocks give to a gathered list.
struct Pieces {
  Hash manifest;
  std::uint64_t bytes = 0;
};

struct RunningCallback {
  CallSite site;
  float seconds = 0;  // so far
};

// The callbacks of one machine that have taken long.
struct CallbackTimes {
  std::optional<RunningCallback> running;           // the longest
  std::map<std::uint32_t, float> finished_seconds;  // the longest of each step
  float recent_seconds = 0;                         // of the last to finish, if that was lately
};

// What the operating system has lately given the workers of one machine.
struct ProcessorUse {
  // The processor time that they got while they computed, as a share of what the machine's cores
  // could have given them. Nothing if they have hardly computed, or their callbacks mostly sleep.
  std::optional<float> share{};
  bool is_busy = false;  // some worker has been in a callback for nearly all of the time
};

// A node's heartbeat to the coordinator.
struct Heartbeat {
  NodeInfo node;
  std::uint64_t serial = 0;                         // rises with each report
  bool coordinator_unreachable = false;             // it does not hear the coordinator
  std::shared_ptr<const WorkerGroup> worker_group;  // null once its incarnation has been admitted
  IncarnationId incarnation;
  std::uint64_t version = 0;  // of the record that it knows
  Progress progress;
  std::optional<std::vector<Shard>> shards;  // of the open cut, once all its blocks are saved
  std::uint64_t saved_bytes = 0;             // in those, counted as Progress::state_bytes is
  std::vector<BlockCost> costs;              // with those, if the blocks wait to be moved
  std::optional<Shard> result;               // the last plan state, on the root's machine
  std::optional<Pieces> pieces;  // if it has any, by the time that its progress says `finished`
  std::set<Hash> holds;          // manifests that it has synced, along with all that they name
  std::set<Hash> needs;          // manifests that its workers are waiting to be restored from
  std::set<IncarnationId> unreachable;  // by its workers, or for copies
  bool checking = false;       // it is still going through the copies that it found on its disk
  bool store_failing = false;  // it cannot save its own blocks in this generation
  bool takes_replicas = true;  // its disk can be written, even if its own parts are damaged
  bool save_soon = false;      // the job is about to be stopped
  std::vector<Crash> crashes;
  CallbackTimes callbacks{};
  ProcessorUse processors{};
  Congestion congestion{};  // as this machine has lately measured it
  OutputReport output{};
};

// Asks a node to become a holder of a part.
struct ReplicateRequest {
  Hash manifest;
  std::vector<Address> sources;
  bool for_pieces = false;  // a replay leaves these as they are, so they outlast the generation

  friend bool operator==(const ReplicateRequest&, const ReplicateRequest&) = default;
};

// A record that is in the ledger, for a node that is behind. What is large and has not changed
// since version `base` is left out.
struct Update {
  Record record;  // with a null view if that is left out
  bool same_commit = false;
  std::uint64_t base = 0;
};

// The coordinator's heartbeat to a node.
struct HeartbeatReply {
  std::uint64_t version = 0;  // of the record that the rest belongs to
  std::uint64_t serial = 0;   // rises with each heartbeat reply
  NodeInstanceId to;
  Checkpoint checkpoint;
  std::vector<ReplicateRequest> replicate_requests;
  bool ledger_unreachable = false;  // the coordinator cannot reach the ledger
  Congestion congestion{};          // the worst that any machine reports
  std::optional<OutputAssignment> output{};
};

// From a node that cannot hear the coordinator, to one that might replace it.
struct TakeoverVote {
  NodeInstanceId from;
  NodeInstanceId against;
  bool holds_missing_blocks = false;  // the job has paused for want of copies that it should have
};

struct BlobsWanted {
  Address reply_to;
  std::vector<Hash> hashes;
};
struct BlobGiven {
  Hash hash;
  std::optional<Bytes> blob;  // nothing if the sender has no good copy
};

// Each has its own connections, so that copies never delay heartbeats.
enum class Lane : std::uint8_t { control, bulk };

// How the coordinator measures the network.
struct Ping {
  static constexpr std::uint32_t max_bytes = 2 << 20;

  Address reply_to;
  std::uint64_t serial = 0;
  std::uint32_t bytes = 0;
  Lane lane = Lane::control;  // for the echo
};
struct Pong {
  std::uint64_t serial = 0;
  Bytes padding;
};

using NodeMessage = std::variant<Heartbeat, Update, HeartbeatReply, TakeoverVote, BlobsWanted,
                                 BlobGiven, Ping, Pong, PiecesWanted, PiecesGiven>;

}  // namespace bw
