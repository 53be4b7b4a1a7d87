#include "world/network.hpp"

#include "world/world.hpp"

namespace bw::sim {

Connection::Connection(World& world, Process& from, Machine& to, Dial dial, Action on_broken)
    : world_(world),
      from_(from),
      to_(to),
      dial_(std::move(dial)),
      on_broken_(std::move(on_broken)) {}

void Connection::send(std::size_t bytes, Delivery delivery) {
  from_.traffic.count(bytes);
  if (state_ == State::broken) return;
  Duration cost = world_.hardware.costs.of_message(bytes);
  if (state_ == State::closed) {
    cost += world_.hardware.costs.handshake;
    state_ = State::open;
    receiver_ = dial_();
    if (receiver_ != nullptr) {
      from_.traffic.peers.insert(receiver_);
      receiver_->traffic.peers.insert(&from_);
    }
  }
  hung_up_ = false;
  const Duration delay =
      &from_.machine == &to_ ? world_.random.between(1us, 100us) : world_.network.delay();
  const Duration queued = &from_.machine == &to_ ? 0s : to_.queue;
  if (from_.is_worker) cost = 0s;
  const Time leaves = world_.now() + from_.machine.processor.charge(world_.now(), cost);
  packets_.push_back({leaves + delay + queued, bytes, std::move(delivery), queued, cost});
  if (!pumping_) pump_at(packets_.front().due);
}

void Connection::pump_at(Time time) {
  pumping_ = true;
  world_.timeline.at(time, nullptr, [this] { pump(); });
}

void Connection::pump() {
  while (!packets_.empty() && packets_.front().due <= world_.now()) {
    if (!world_.network.passes(from_, to_, receiver_)) return stall();
    gives_up_.reset();
    if (receiver_ == nullptr || !receiver_->alive()) {
      reset(world_.network.delay());
      break;
    }
    Packet packet = std::move(packets_.front());
    packets_.pop_front();
    from_.machine.measured_rtt = std::max(from_.machine.measured_rtt, packet.queued);
    receiver_->traffic.count(packet.bytes);
    Action deliver = [to = receiver_, deliver = std::move(packet.delivery)] { deliver(*to); };
    if (packet.cost == 0s) {
      receiver_->run(std::move(deliver));
    } else {
      world_.timeline.after(to_.processor.charge(world_.now(), packet.cost), *receiver_,
                            std::move(deliver));
    }
  }
  pumping_ = false;
  if (!packets_.empty()) pump_at(packets_.front().due);
}

// TCP rides out a short partition, and gives up on a long one.
void Connection::stall() {
  if (!gives_up_) gives_up_ = world_.now() + world_.random.between(2s, 5s);
  if (world_.now() < *gives_up_ && from_.machine.powered()) {
    return pump_at(world_.now() + world_.random.between(50ms, 400ms));
  }
  pumping_ = false;
  reset(0s);
}

void Connection::reset(Duration until_told) {
  if (state_ != State::open) return;
  state_ = State::broken;
  if (!from_.is_worker && receiver_ != nullptr && world_.random.one_in(3)) linger();
  packets_.clear();
  gives_up_.reset();
  world_.timeline.after(until_told, from_, [this] {
    state_ = State::closed;
    if (!hung_up_) on_broken_();
  });
}

// A node may read what was left in an old socket after it has read from a new one.
void Connection::linger() {
  if (!world_.network.passes(from_, to_, receiver_)) return;
  const Duration delay = world_.random.between(0s, 2s);
  for (Packet& packet : packets_) {
    world_.timeline.after(delay, *receiver_,
                          [to = receiver_, deliver = std::move(packet.delivery)] { deliver(*to); });
  }
}

void Connection::hang_up() {
  hung_up_ = true;
  packets_.resize(world_.random.below(packets_.size() + 1));
}

Connection& Network::connect(Process& from, Machine& to, Connection::Dial dial, Action on_broken) {
  return connections_.emplace_back(world_, from, to, std::move(dial), std::move(on_broken));
}

// Unlike a message, it does not wait for the processor, since a thread of its own handles it.
void Network::send_datagram(Process& from, Machine& to, Action arrive) {
  const Hardware& hardware = world_.hardware;
  ++from.traffic.datagrams;
  from.machine.processor.charge(world_.now(), hardware.costs.packet);
  if (datagram_random_.below(100) <
      std::max({hardware.datagrams_lost_percent, from.machine.datagrams_lost_percent,
                to.datagrams_lost_percent}))
    return;
  world_.timeline.after(delay(datagram_random_) + to.queue,
                        [this, &from, &to, arrive = std::move(arrive)] {
                          if (from.machine.blocks_datagrams > 0 || to.blocks_datagrams > 0) return;
                          if (!to.up() || !passes(from, to, nullptr)) return;
                          ++to.node()->traffic.datagrams;
                          to.processor.charge(world_.now(), world_.hardware.costs.packet);
                          to.node()->run(arrive);
                        });
}

Action Network::partition(Partition drops) {
  partitions_[++partitions_made_] = std::move(drops);
  return [this, number = partitions_made_] { partitions_.erase(number); };
}

bool Network::passes(const Process& from, const Machine& to, const Process* receiver) const {
  const auto drops = [&](const auto& entry) { return entry.second(from, to, receiver); };
  return to.powered() && std::ranges::none_of(partitions_, drops);
}

Duration Network::delay() { return delay(world_.random); }

Duration Network::delay(Random& random) const {
  if (congested > 0 && random.one_in(3)) return random.between(10ms, 2s);
  const Duration usual = world_.hardware.latency;
  return random.between(usual / 10, random.one_in(30) ? usual * 8 : usual);
}

void Network::close_sockets_of(const Process& process) {
  for (Connection& connection : connections_) {
    if (!connection.open()) continue;
    if (&connection.sender() == &process) connection.hang_up();
    if (connection.receiver() == &process &&
        passes(process, connection.sender().machine, nullptr)) {
      connection.reset(delay());
    }
  }
}

}  // namespace bw::sim
