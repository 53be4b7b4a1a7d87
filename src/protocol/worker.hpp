#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/host.hpp"
#include "protocol/settings.hpp"
#include "protocol/worker/emitter.hpp"
#include "protocol/worker/local_blocks.hpp"
#include "protocol/worker/merge_watch.hpp"
#include "protocol/worker/replay_log.hpp"
#include "protocol/worker/round_sequence.hpp"
#include "protocol/worker/spiller.hpp"
#include "protocol/worker/value_tree.hpp"

namespace bw {

// Holds blocks and takes each through the plan at its own pace.
//
// The host feeds it events, calls step() for as long as there is work, and calls flush() after a
// short while of that and always before it sleeps.
class Worker {
 public:
  Worker(const detail::Plan& plan, const Settings& settings, IncarnationId incarnation,
         std::uint16_t slot, WorkerHost& host);

  void on_node_message(ToWorker message);
  void on_peer_message(PeerMessage message);
  void on_broken(IncarnationId peer);

  // Takes one block as far as its next wait, and then others until `slice` has passed. False if
  // that ended because none could run.
  bool step(Duration slice = {});

  // Sends what has gathered. Returns when to call it again if nothing else happens.
  std::optional<Time> flush();

  // For the host's records: the last round that every block here has finished, whether nothing more
  // will run in this epoch, and the time that each block has used since the last such call.
  std::optional<Round> slowest() const;
  bool has_stopped() const { return halted() || finished_blocks_ == blocks_.size(); }
  void take_costs(const std::function<void(BlockId, float seconds)>& take);

 private:
  using Batches = std::map<WorkerId, EnvelopeBatch>;

  // What this worker has built up since it last started from a commit or the input. An epoch that
  // restores all of its blocks throws it away. A worker with no blocks has none.
  struct Execution {
    Execution(Round start, std::uint64_t chunk_bytes, ValueTree::Send send)
        : log(start), values(start, chunk_bytes, std::move(send)), furthest(start) {}

    std::optional<RoundSequence> sequence;  // waits for the plan state
    ReplayLog log;
    ValueTree values;
    Round furthest;               // that any block has begun
    Bytes result;                 // the last plan state, on the root's worker
    bool replay_invalid = false;  // replay cannot be trusted
    std::optional<Failure> failure;
  };

  // worker/rounds.cpp: running blocks.
  void run(LocalBlock& block);
  bool make_room();
  void load(LocalBlock& block);
  void count_reading_since(Time start);
  bool prepare(LocalBlock& block, const RoundSpec& spec);
  bool send(LocalBlock& block, const RoundSpec& spec);
  void finish(LocalBlock& block, const RoundSpec& spec);
  bool receive(LocalBlock& block, const RoundSpec& spec);
  void post(Envelope&& envelope);
  void add_to(Batches& batches, Envelope&& envelope) const;
  void deliver(LocalBlock& block, Envelope&& envelope);
  void on_envelopes(Epoch epoch, WorkerId from, std::vector<Envelope> envelopes);
  void send_envelopes();
  void send_to(WorkerId worker, PeerMessage::Body body);
  void guard(BlockId block, Round round, const std::function<void()>& callbacks);
  // What a callback is told: one of the round itself, or one of its local steps.
  Block as_block(const LocalBlock& block, const RoundSpec& spec,
                 const RoundSpec::LocalStep* local_step = nullptr);

  // worker/merges.cpp: entering and leaving merges.
  bool may_enter_merge(LocalBlock& block, const RoundSpec& spec);
  const Bytes* value_of_partner(const LocalBlock& block);
  void enter_merge(LocalBlock& block, const RoundSpec& spec);
  void take_envelopes(LocalBlock& block, const RoundSpec& spec, std::span<Envelope> envelopes);
  Bytes conclude_merge(LocalBlock& block, const RoundSpec& spec);
  void broadcast(LocalBlock& block, const RoundSpec& spec);
  void broadcast_decision(const LocalBlock& block, const RoundSpec& spec);
  void on_value(bool is_as_before);
  void stop_watch(const LocalBlock& block, const RoundSpec& spec);
  void sample_merge();
  bool is_throttled(Round round) const;

  // worker/epochs.cpp: following orders, and recovery.
  void on_config(WorkerConfig config);
  void on_epoch(std::shared_ptr<const View> view);
  void prepare_replay(Epoch known);
  bool is_replayed(const Envelope& envelope);
  void ask_for_saved_state();
  void on_restored(Restored restored);
  void acknowledge_restored();
  void begin_sequence(const Bytes* plan_state);
  void invalidate_replay(std::string_view why);

  // worker/checkpoints.cpp: saving blocks.
  void begin_generation();
  std::optional<Round> find_limit() const;
  bool has_passed(Round round) const;
  bool pass_checkpoint(LocalBlock& block, const RoundSpec& spec);
  void save(BlockId block, Bytes state, Saved::Kind kind);
  void save_piece(const LocalBlock& block);
  void on_written(std::uint64_t bytes);
  std::size_t encoded_size(const LocalBlock& block) const;
  Bytes encode(const LocalBlock& block) const;
  void forget_through(Round round);
  void trim_history();

  // worker/reports.cpp
  std::optional<Time> report();
  bool time_round();
  void sample_state_size();
  std::optional<Load> measure_load();
  std::vector<BlockCost> block_costs();
  float cost_scale();

  Round committed() const { return commit_ ? commit_->round : Round(); }
  bool halted() const { return !execution_ || execution_->replay_invalid || execution_->failure; }
  bool is_blocked() const { return !halted() && spiller_.blocked_until(); }
  // Every envelope and value that a replay is to repeat has come again, and was the same.
  bool verified() const { return !execution_->log.awaiting() && execution_->values.confirmed(); }

  const detail::Plan& plan_;
  const Settings settings_;
  const IncarnationId incarnation_;
  WorkerHost& host_;
  const BlockOrder order_;
  Emitter emitter_{host_, order_};
  Spiller spiller_{plan_, settings_, host_, host_.spill_host()};

  WorkerId self_;
  std::shared_ptr<const View> view_;
  Generation generation_;
  std::optional<CommitName> commit_;
  Schedules schedules_;

  LocalBlocks blocks_;
  std::optional<Execution> execution_;
  std::size_t unloaded_blocks_ = 0;
  std::size_t finished_blocks_ = 0;
  std::uint64_t taken_bytes_ = 0;  // of restored states, since the node was last told
  std::vector<Envelope> drafted_;  // kept only for its capacity
  Batches outgoing_;
  std::vector<PeerMessage> from_later_epochs_;

  struct {
    Round round;
    std::uint64_t bytes = 0;
  } early_values_;  // values that were made for a merge before it had a schedule
  MergeWatch watch_;

  Checkpoint checkpoint_;
  std::optional<Round> limit_;  // the last round that a block may begin
  std::size_t blocks_in_checkpoint_ = 0;
  bool told_all_saved_ = false;
  std::uint64_t unwritten_bytes_ = 0;

  LoadMeter load_meter_;
  Progress progress_;
  Progress reported_;
  Time reported_at_{};
  Time round_ended_at_{};
  bool must_flush_ = false;  // before the next callback: a slow round ended, or a state was saved
  Time next_size_sample_{};
  std::size_t size_samples_ = 0;
};

}  // namespace bw
