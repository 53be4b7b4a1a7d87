#pragma once

#include "protocol/worker/round_worker.hpp"
#include "protocol/worker/task_worker.hpp"

namespace bw {

// A worker, as its host sees it. In a job that slides it runs the tasks that its node gives it, and
// in any other it holds some blocks for as long as the placement says.
//
// The host feeds it events and calls step() for as long as there is work. It calls flush() after a
// short while of that, and always before it sleeps.
class Worker {
  decltype(auto) visit(const auto& call) { return tasks_ ? call(*tasks_) : call(*rounds_); }
  decltype(auto) visit(const auto& call) const { return tasks_ ? call(*tasks_) : call(*rounds_); }

 public:
  // The plan and the host must outlive the worker.
  Worker(const detail::Plan& plan, const Settings& settings, IncarnationId incarnation,
         std::uint16_t slot, WorkerHost& host) {
    if (plan.slide) {
      tasks_.emplace(plan, settings, incarnation, slot, host);
    } else {
      rounds_.emplace(plan, settings, incarnation, slot, host);
    }
  }

  void on_node_message(ToWorker message) {
    visit([&](auto& worker) { worker.on_node_message(std::move(message)); });
  }
  void on_peer_message(PeerMessage message) {
    visit([&](auto& worker) { worker.on_peer_message(std::move(message)); });
  }
  // A connection to one of that machine's workers has broken, so messages may have been lost.
  void on_broken(IncarnationId peer) {
    visit([&](auto& worker) { worker.on_broken(peer); });
  }

  // Runs one block until it has to wait, and then others until `slice` has passed. Returns false if
  // it stopped because no block could run.
  bool step(Duration slice = {}) {
    return visit([&](auto& worker) { return worker.step(slice); });
  }

  // Sends the envelopes that have gathered, and a progress report if one is due. Returns when to
  // call it again if nothing else happens.
  std::optional<Time> flush() {
    return visit([](auto& worker) { return worker.flush(); });
  }

  // Whether another worker may be about to send what a block here waits for.
  bool has_partners() const { return !tasks_ || tasks_->has_partners(); }

  // The rest is for the host's profile of the job.

  // The last round that every block here has finished, if there are any blocks. In a job that
  // slides, it is the round of the last window that was computed here.
  std::optional<Round> slowest() const {
    return visit([](const auto& worker) { return worker.slowest(); });
  }
  // That of a job that slides is empty, since only its coordinator knows how far it has come.
  Completion completion() const { return rounds_ ? rounds_->completion() : Completion(); }
  // Whether nothing more will run until the node says so.
  bool has_stopped() const {
    return visit([](const auto& worker) { return worker.has_stopped(); });
  }
  // Passes on the time that each block has used since the last call.
  void take_costs(const std::function<void(BlockId, float seconds)>& take) {
    visit([&](auto& worker) { worker.take_costs(take); });
  }

 private:
  std::optional<RoundWorker> rounds_;
  std::optional<TaskWorker> tasks_;
};

}  // namespace bw
