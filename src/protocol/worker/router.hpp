#pragma once

#include <map>
#include <set>

#include "protocol/worker/block_scheduler.hpp"
#include "protocol/worker/execution.hpp"
#include "protocol/worker/peer_watch.hpp"

namespace bw {

// Moves envelopes and broadcast values between a worker's blocks and the other workers. Envelopes
// for a local block are delivered at once, and the rest are batched by their destination. Every
// message carries its sender's epoch, by which stale ones are dropped and early ones held back.
class Router {
 public:
  Router(const WorkerEnvironment& env, BlockTable& blocks, BlockScheduler& scheduler,
         std::optional<Execution>& execution)
      : env_(env), blocks_(blocks), scheduler_(scheduler), execution_(execution) {}

  // ---- Sending

  // Moves the envelopes out of the span. Those for other workers wait for send_batches().
  void post(std::span<Envelope> envelopes);
  void send_batches();
  // Starts the broadcast of a value that a block here has made: `source`, or else the root.
  void broadcast(Round round, const Bytes& value, std::optional<BlockId> source = {});
  void send(WorkerId worker, PeerMessage::Body body);

  // ---- Receiving

  void on_message(PeerMessage message);
  // Looks again at the messages that came from an epoch which this worker did not know yet.
  void deliver_early_messages();

  // ---- Failures

  // For these three, see PeerWatch.
  void on_broken(IncarnationId peer) { peers_.on_broken(peer); }
  void disconnect_evicted(const View& next);
  const std::set<IncarnationId>& unreachable() const { return peers_.unreachable(); }
  // For a worker that keeps blocks in the new epoch. It sends the blocks that were restored after
  // the epoch `known` all that it had sent them, and expects them to repeat what they had sent.
  void begin_replay(Epoch known);

 private:
  using Batches = std::map<WorkerId, EnvelopeBatch>;

  void add_to(Batches& batches, Envelope&& envelope) const;
  void deliver(LocalBlock& block, Envelope&& envelope);
  void on_envelopes(Epoch epoch, WorkerId from, std::vector<Envelope> envelopes);
  void on_value(bool is_as_before);
  bool is_throttled(Round round) const;

  const WorkerEnvironment& env_;
  BlockTable& blocks_;
  BlockScheduler& scheduler_;
  std::optional<Execution>& execution_;
  Batches outgoing_;
  std::vector<PeerMessage> early_messages_;
  PeerWatch peers_{env_};
};

}  // namespace bw
