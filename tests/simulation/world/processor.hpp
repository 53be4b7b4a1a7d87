#pragma once

#include "world/timeline.hpp"

namespace bw::sim {

// What the network and the ledger cost in processor time. By default they are free.
struct Costs {
  Duration packet{};       // to send or receive a message or a datagram
  Duration kilobyte{};     // more for its size; only with Hardware::weigh
  Duration handshake{};    // at each end of a new connection
  Duration ledger_read{};  // this and the next two, on the ledger's one core
  Duration ledger_write{};
  Duration ledger_handshake{};  // before a node's first call, and after a call that has timed out

  Duration of_message(std::size_t bytes) const { return packet + kilobyte * bytes / 1000; }

  // As measured on virtual machines of one core (journal/large-jobs.md).
  static Costs of_small_machines() { return {110us, 30us, 1ms, 500us, 1500us, 2700us}; }
};

// One core, which does its work in the order given. If it is given too much, it falls behind.
class Processor {
 public:
  // Returns how long from now the work will be done.
  Duration charge(Time now, Duration cost) {
    if (cost == 0s) return 0s;
    used_ += cost;
    free_at_ = std::max(free_at_, now) + cost;
    worst_backlog_ = std::max(worst_backlog_, free_at_ - now);
    return free_at_ - now;
  }

  Duration used() const { return used_; }
  Duration worst_backlog() const { return worst_backlog_; }

 private:
  Time free_at_{};
  Duration used_{};
  Duration worst_backlog_{};
};

}  // namespace bw::sim
