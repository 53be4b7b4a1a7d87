#pragma once

#include <string_view>

#include "protocol/events.hpp"
#include "protocol/messages/node.hpp"

namespace bw::sim {

class Machine;
class NodeProcess;
class WorkerProcess;

// One run of a job's callback for one block, as it is about to begin.
struct Call {
  enum class Kind : std::uint8_t { load, work, value, send, receive, conclude };

  Kind kind;
  std::uint32_t step;  // in the plan
  const Block& block;
  const void* state;  // null for a load
  std::span<const detail::Envelope> envelopes{};
};

// Sees what really happens, which no part of the protocol does. Checkers and faults are observers.
class Observer {
 public:
  virtual ~Observer() = default;

  // A compare-and-swap took effect. `before` is null for the first.
  virtual void on_record(const Record* /*before*/, const Record& /*after*/) {}
  virtual void on_proposal(const Record& /*next*/) {}
  virtual void on_status(const CoordinatorStatus& /*status*/) {}
  // Another node's heartbeat arrives, by itself or from a relay.
  virtual void on_heartbeat(const NodeProcess& /*to*/, const Heartbeat& /*heartbeat*/) {}
  virtual void on_call(const WorkerProcess& /*worker*/, const Call& /*call*/) {}
  virtual void on_input_compared(const Machine& /*machine*/) {}
  virtual void on_envelope(const Envelope& /*envelope*/, Machine& /*to*/) {
  }  // as it leaves its worker
  // A saved state leaves its node for a worker, and later that worker hears of it.
  virtual void on_restore_sent(const WorkerProcess& /*worker*/, const Restored& /*restored*/) {}
  virtual void on_restore_heard(const WorkerProcess& /*worker*/, const Restored& /*restored*/) {}
  // The protocol has just let the disk delete a good, synced blob.
  virtual void on_discard(const Machine& /*machine*/, Hash /*blob*/) {}
  virtual void on_ended(const Machine& /*machine*/, const Record& /*record*/) {}
  virtual void on_note(const NodeProcess& /*node*/, Event /*event*/,
                       const std::string& /*detail*/) {}
  // A note of the protocol's, or one of the simulator's own.
  virtual void on_event(std::string_view /*event*/, Machine* /*machine*/) {}
  // The job has been paused for so long, with no fault under way, that the operator steps in.
  virtual void on_stuck(const CoordinatorStatus& /*status*/) {}
  virtual void on_second() {}
};

}  // namespace bw::sim
