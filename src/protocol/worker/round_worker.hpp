#pragma once

#include "protocol/worker/block_runner.hpp"
#include "protocol/worker/completion.hpp"
#include "protocol/worker/preconnector.hpp"
#include "protocol/worker/state_receiver.hpp"

namespace bw {

inline std::optional<Time> earlier(std::optional<Time> one, std::optional<Time> other) {
  if (!one || !other) return one ? one : other;
  return std::min(*one, *other);
}

// Holds some of a job's blocks, and takes each through the plan at its own pace. This class owns
// the parts that do so, and passes each event to the right ones. For its calls, see Worker.
class RoundWorker {
 public:
  // The plan, the host and the window, if there is one, must outlive the worker.
  RoundWorker(const detail::Plan& plan, const Settings& settings, IncarnationId incarnation,
              std::uint16_t slot, WorkerHost& host, WindowShare* window = nullptr);
  RoundWorker(const RoundWorker&) = delete;

  void on_node_message(ToWorker message);
  void on_peer_message(PeerMessage message) { router_.on_message(std::move(message)); }
  void on_broken(IncarnationId peer) { router_.on_broken(peer); }
  bool step(Duration slice = {}) { return runner_.run_for(slice); }
  std::optional<Time> flush();
  std::optional<Round> slowest() const { return reporter_.slowest(); }
  Completion completion() const {
    const bool has_begun = execution_ && execution_->sequence;
    return completion_of(env_.plan, blocks_, has_begun ? &*execution_->sequence : nullptr);
  }
  bool has_stopped() const { return is_halted(execution_) || blocks_.all_finished(); }
  void take_costs(const std::function<void(BlockId, float seconds)>& take) {
    load_meter_.take_costs(take);
  }

 private:
  void on_config(WorkerConfig config);
  void on_epoch(std::shared_ptr<const View> view);

  const IncarnationId incarnation_;
  WorkerEnvironment env_;
  BlobSender sender_{env_};
  Emitter emitter_{env_, sender_};
  Spiller spiller_{env_.plan, env_.settings, env_.host, env_.host.spill_host()};
  BlockTable blocks_{env_.plan};
  BlockScheduler scheduler_{blocks_};
  RunAhead run_ahead_{env_};
  LoadMeter load_meter_{env_, blocks_};
  MergeSampler merge_sampler_{env_, blocks_};
  std::optional<Execution> execution_;  // empty while the worker has no blocks
  Router router_{env_, blocks_, scheduler_, execution_};
  Exchanger exchanger_{env_.plan, blocks_, scheduler_, execution_, router_};
  Preconnector preconnector_{env_, blocks_};
  StateReceiver receiver_{env_, blocks_, scheduler_, execution_};
  CheckpointWriter checkpoints_{env_, blocks_, execution_, sender_};
  ProgressReporter reporter_{env_,    blocks_,      scheduler_,  execution_,     spiller_,
                             router_, checkpoints_, load_meter_, merge_sampler_, run_ahead_};
  BlockRunner runner_{env_,       blocks_,   scheduler_,   execution_,  router_,
                      exchanger_, receiver_, checkpoints_, load_meter_, merge_sampler_,
                      emitter_,   spiller_,  reporter_,    run_ahead_};
};

}  // namespace bw
