#pragma once

#include "protocol/worker/block_runner.hpp"
#include "protocol/worker/completion.hpp"
#include "protocol/worker/preconnector.hpp"
#include "protocol/worker/state_receiver.hpp"

namespace bw {

// A worker holds some of a job's blocks, and takes each through the plan at its own pace. This
// class owns the worker's parts, which are in worker/, and passes each event to the right ones.
//
// The host feeds it events and calls step() for as long as there is work. It calls flush() after a
// short while of that, and always before it sleeps.
class Worker {
 public:
  // The plan and the host must outlive the worker.
  Worker(const detail::Plan& plan, const Settings& settings, IncarnationId incarnation,
         std::uint16_t slot, WorkerHost& host);
  Worker(const Worker&) = delete;

  void on_node_message(ToWorker message);
  void on_peer_message(PeerMessage message) { router_.on_message(std::move(message)); }
  // A connection to one of that machine's workers has broken, so messages may have been lost.
  void on_broken(IncarnationId peer) { router_.on_broken(peer); }

  // Runs one block until it has to wait, and then others until `slice` has passed. Returns false if
  // it stopped because no block could run.
  bool step(Duration slice = {}) { return runner_.run_for(slice); }

  // Sends the envelopes that have gathered, and a progress report if one is due. Returns when to
  // call it again if nothing else happens.
  std::optional<Time> flush();

  // The rest is for the host's profile of the job.

  // The last round that every block here has finished, if there are any blocks.
  std::optional<Round> slowest() const { return reporter_.slowest(); }
  Completion completion() const {
    const bool has_begun = execution_ && execution_->sequence;
    return completion_of(env_.plan, blocks_, has_begun ? &*execution_->sequence : nullptr);
  }
  // Whether nothing more will run in this epoch.
  bool has_stopped() const { return is_halted(execution_) || blocks_.all_finished(); }
  // Passes on the time that each block has used since the last call.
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
  LoadMeter load_meter_{env_, blocks_};
  MergeSampler merge_sampler_{env_, blocks_};
  std::optional<Execution> execution_;  // empty while the worker has no blocks
  Router router_{env_, blocks_, scheduler_, execution_};
  Preconnector preconnector_{env_, blocks_};
  StateReceiver receiver_{env_, blocks_, scheduler_, execution_};
  CheckpointWriter checkpoints_{env_, blocks_, execution_, sender_};
  ProgressReporter reporter_{env_,    blocks_,      scheduler_,  execution_,    spiller_,
                             router_, checkpoints_, load_meter_, merge_sampler_};
  BlockRunner runner_{env_,         blocks_,     scheduler_,     execution_, router_,  receiver_,
                      checkpoints_, load_meter_, merge_sampler_, emitter_,   spiller_, reporter_};
};

}  // namespace bw
