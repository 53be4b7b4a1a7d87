#include "protocol/worker/round_worker.hpp"

#include <algorithm>

#include "base/require.hpp"

namespace bw {

RoundWorker::RoundWorker(const detail::Plan& plan, const Settings& settings,
                         IncarnationId incarnation, std::uint16_t slot, WorkerHost& host,
                         WindowShare* window)
    : incarnation_(incarnation),
      env_{.plan = plan,
           .settings = settings,
           .host = host,
           .order = BlockOrder(plan),
           .self = {{}, slot},
           .window = window} {}

void RoundWorker::on_node_message(ToWorker message) {
  if (auto* config = std::get_if<WorkerConfig>(&message)) {
    on_config(std::move(*config));
  } else if (auto* restored = std::get_if<Restored>(&message)) {
    receiver_.on_restored(std::move(*restored));
    if (runner_.make_room()) receiver_.acknowledge();
  } else if (const auto* slowest = std::get_if<Slowest>(&message)) {
    if (run_ahead_.on_slowest(slowest->round)) scheduler_.wake_parked();
  } else if (sender_.on_written(std::get<Written>(message).bytes)) {
    scheduler_.wake_parked();
  }
}

void RoundWorker::on_config(WorkerConfig config) {
  router_.send_batches();  // under the epoch in which they were addressed
  BW_REQUIRE(config.generation >= env_.generation);
  // Only a restart takes a commit back, and that begins an epoch.
  BW_REQUIRE(config.view || (config.commit ? config.commit->round : Round()) >= env_.committed());
  const bool is_new_generation = config.generation != env_.generation;
  if (config.commit && config.commit->round != env_.committed()) run_ahead_.on_commit();
  env_.generation = config.generation;
  env_.commit = config.commit;
  env_.schedules = std::move(config.schedules);

  if (execution_ && is_new_generation) execution_->forget_through(env_.committed());
  if (config.view) on_epoch(std::move(config.view));
  if (execution_ && execution_->sequence) execution_->sequence->on_schedules();
  if (is_new_generation) checkpoints_.on_generation();
  checkpoints_.on_request(config.checkpoint);
  scheduler_.wake_parked();
  router_.deliver_early_messages();
}

// Starting, resuming, moving blocks, replay and rollback all look the same to a worker: it gets a
// placement in which some blocks have been restored since the last epoch that it knew.
void RoundWorker::on_epoch(std::shared_ptr<const View> view) {
  const Epoch known = env_.view ? env_.view->epoch : Epoch();
  const std::optional<MachineId> machine = view->find_alive(incarnation_);
  BW_REQUIRE(view->epoch > known && machine);
  router_.disconnect_evicted(*view);
  env_.view = std::move(view);
  env_.self.machine = *machine;

  const Placement& placement = env_.view->placement;
  const bool keeps_a_block = std::ranges::any_of(placement.ranges, [&](const auto& range) {
    return range.worker == env_.self && range.since <= known;
  });
  const std::size_t blocks_before = blocks_.size();
  blocks_.on_epoch(placement, env_.self, known, env_.committed() + 1,
                   env_.commit ? LocalBlock::Phase::absent : LocalBlock::Phase::unloaded);
  scheduler_.on_epoch(env_.plan.decomposition);
  if (env_.window != nullptr)
    scheduler_.on_sliding_window(blocks_.size() == env_.order.size(), env_.loads_first());
  // A machine that was evicted may be back in a moment, and gets blocks only at a checkpoint.
  std::set<MachineId> with_blocks;
  for (const Placement::Range& range : placement.ranges) with_blocks.insert(range.worker.machine);
  if (keeps_a_block && with_blocks.size() < env_.view->members.size())
    scheduler_.expect_checkpoint();
  const bool gains_a_block = std::ranges::any_of(placement.ranges, [&](const auto& range) {
    return range.worker == env_.self && range.since > known;
  });
  if (gains_a_block || blocks_.size() != blocks_before) load_meter_.on_other_blocks();
  merge_sampler_.on_epoch();
  exchanger_.on_epoch();
  preconnector_.on_epoch();

  if (!keeps_a_block) {
    execution_.reset();
    run_ahead_.on_restart();
  }
  if (blocks_.size() == 0) return;
  if (keeps_a_block) {
    router_.begin_replay(known);
    execution_->rewind_sequence(blocks_.all().front(), blocks_.slowest());
  } else {
    execution_.emplace(env_, emitter_, load_meter_,
                       [this](WorkerId to, auto body) { router_.send(to, std::move(body)); });
    if (!env_.commit) execution_->begin_sequence(blocks_.all().front(), nullptr);
  }
  if (is_halted(execution_)) return;
  execution_->broadcasts.on_epoch(placement, env_.self, env_.order.root(), known);
  receiver_.request_missing_states();
}

std::optional<Time> RoundWorker::flush() {
  if (!env_.view) return std::nullopt;
  router_.send_batches();
  if (!is_halted(execution_)) execution_->trim_history(blocks_.slowest());
  const std::optional<Time> next_report = reporter_.report();
  if (is_halted(execution_)) return next_report;
  return earlier(next_report, earlier(spiller_.blocked_until(), preconnector_.connect()));
}

}  // namespace bw
