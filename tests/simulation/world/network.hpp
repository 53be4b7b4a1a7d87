#pragma once

#include "world/process.hpp"

namespace bw::sim {

// One direction of TCP, from a process to whatever listens at an address. It is dialled again after
// each break. Between workers, what arrives is always a prefix of what was sent since the last
// break.
class Connection {
 public:
  using Dial = std::function<Process*()>;  // who listens there now, if anyone
  using Delivery = std::function<void(Process& receiver)>;

  Connection(World& world, Process& from, Machine& to, Dial dial, Action on_broken);

  void send(std::size_t bytes, Delivery delivery);

  // Loses what is on its way, and whatever else is sent until the sender has been told.
  void reset(Duration until_told);
  // Loses some of what is on its way, and tells nobody.
  void hang_up();

  bool open() const { return state_ == State::open; }
  bool busy() const { return !packets_.empty(); }
  const Process& sender() const { return from_; }
  const Process* receiver() const { return receiver_; }

 private:
  enum class State : std::uint8_t { closed, open, broken };
  struct Packet {
    Time due;
    std::size_t bytes;
    Delivery delivery;
    Duration queued{};
    Duration cost{};  // to the processor at each end
  };

  void pump_at(Time time);
  void pump();
  void stall();
  void linger();

  World& world_;
  Process& from_;
  Machine& to_;
  Dial dial_;
  Action on_broken_;
  State state_ = State::closed;
  Process* receiver_ = nullptr;
  std::deque<Packet> packets_;
  bool pumping_ = false;
  bool hung_up_ = false;
  std::optional<Time> gives_up_;  // while stalled
};

class Network {
 public:
  // Whether what the process sends to the machine is dropped.
  using Partition =
      std::function<bool(const Process& from, const Machine& to, const Process* receiver)>;

  Network(World& world, std::uint64_t seed) : world_(world), datagram_random_(~seed) {}

  Connection& connect(Process& from, Machine& to, Connection::Dial dial, Action on_broken);
  std::deque<Connection>& connections() { return connections_; }

  // `arrive` runs on the node that is then up on that machine, unless the datagram is lost.
  void send_datagram(Process& from, Machine& to, Action arrive);

  // Returns what heals it.
  Action partition(Partition drops);
  std::size_t count_partitions() const { return partitions_.size(); }
  bool passes(const Process& from, const Machine& to, const Process* receiver) const;

  int congested = 0;
  Duration delay();

  // The kernel closes the sockets of a process that dies on a live machine.
  void close_sockets_of(const Process& process);

 private:
  Duration delay(Random& random) const;

  World& world_;
  Random datagram_random_;  // so that the number of probes changes no other draw
  std::deque<Connection> connections_;
  std::map<std::uint64_t, Partition> partitions_;
  std::uint64_t partitions_made_ = 0;
};

}  // namespace bw::sim
