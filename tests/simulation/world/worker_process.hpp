#pragma once

#include "protocol/worker.hpp"
#include "world/network.hpp"
#include "world/spill_disk.hpp"

namespace bw::sim {

class NodeProcess;

// The real Worker, on a simulated host. Callbacks take simulated time, in which it hears nothing.
class WorkerProcess final : public Process, private WorkerHost {
 public:
  WorkerProcess(World& world, NodeProcess& node, IncarnationId incarnation, std::uint16_t slot);

  const IncarnationId incarnation;
  const std::uint16_t slot;

  // The latest that it has been given. Null before the first.
  const View* view() const { return view_.get(); }

  void hear(ToWorker message);
  void spend(Duration time);  // inside a callback
  std::optional<CallbackMark> callback_mark() const;
  Time busy_until() const { return busy_until_; }  // the end of its latest callback

  void kill();
  // Dies on its own, and its node notices. Inside a callback, that callback is blamed.
  void crash();
  // Inside a callback, which then does not return. Returns what lets it.
  Action hang();
  // Returns what wakes it. Its node gives it up if that takes long.
  Action pause();
  // It never runs again, but its connections stay open and its node is not told.
  void deadlock();
  WorkerSample sample() const;
  KernelSample kernel_sample() const;

 private:
  Time now() override;
  void note(Event event, const std::string& detail) override;
  void send(const Member& machine, std::uint16_t slot, PeerMessage message) override;
  void hang_up(IncarnationId incarnation) override;
  void tell_node(FromWorker message) override;
  void enter_callback(BlockId block, Round round) override;
  void enter_step(std::uint32_t step) override { mark_.site.step = step; }
  void leave_callback() override { in_callback_ = false; }
  void check_input() override;
  bool has_room_for_log(std::uint64_t) override { return true; }
  SpillHost* spill_host() override;

  void handle(const Action& event);
  void take_turn();
  void end_turn(bool more);
  Connection& connection_to(const Member& machine, std::uint16_t slot);
  Time next_on(InOrder& channel);

  World& world_;
  NodeProcess& node_;
  std::map<std::pair<IncarnationId, std::uint16_t>, Connection*> connections_;
  InOrder from_node_;
  InOrder to_node_;
  std::shared_ptr<const View> view_;
  CallbackMark mark_;
  bool in_callback_ = false;
  // A turn is run all at once, and then takes its time. These are its callbacks, and when each
  // ends.
  std::vector<std::pair<Time, CallbackMark>> turn_;
  std::optional<CallbackMark> hangs_in_;
  bool is_deadlocked_ = false;
  int pauses_ = 0;
  Duration spent_{};  // in this turn

  Time busy_until_{};
  bool turn_due_ = false;
  std::optional<Time> alarm_;
  SpillDisk spill_disk_{world_, machine};
  Worker worker_;
};

}  // namespace bw::sim
