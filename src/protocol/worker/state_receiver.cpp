#include "protocol/worker/state_receiver.hpp"

namespace bw {
namespace {

constexpr std::uint64_t acknowledgements_per_window = 8;

}  // namespace

void StateReceiver::request_missing_states() const {
  if (!env_.commit) return;
  RestoreWanted wanted{env_.commit->generation, {}};
  if (!execution_->sequence) wanted.blocks.push_back(plan_state_id(env_.plan));
  for (const LocalBlock& block : blocks_.all()) {
    if (block.phase == LocalBlock::Phase::absent) wanted.blocks.push_back(block.id);
  }
  if (!wanted.blocks.empty()) env_.host.tell_node(std::move(wanted));
}

// Every epoch asks again for what is missing, so a state may arrive twice, or after its block has
// gone to another worker.
void StateReceiver::on_restored(Restored restored) {
  unacknowledged_bytes_ += restored.state.size();
  if (is_halted(execution_) || !env_.commit || restored.commit != env_.commit->generation) return;
  if (restored.block == plan_state_id(env_.plan)) {
    if (!execution_->sequence) execution_->begin_sequence(blocks_.all().front(), &restored.state);
    return;
  }
  LocalBlock* block = blocks_.find(restored.block);
  if (block == nullptr || block->phase != LocalBlock::Phase::absent) return;
  block->saved = std::move(restored.state);
  block->phase = LocalBlock::Phase::unloaded;
  scheduler_.wake(*block);
}

void StateReceiver::acknowledge() {
  if (unacknowledged_bytes_ >= env_.settings.restore_window_bytes / acknowledgements_per_window) {
    env_.host.tell_node(Taken{std::exchange(unacknowledged_bytes_, 0)});
  }
}

}  // namespace bw
