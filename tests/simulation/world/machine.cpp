#include "world/machine.hpp"

#include "base/require.hpp"
#include "world/world.hpp"

namespace bw::sim {

Machine::Machine(World& world, std::size_t index)
    : index(index), name(fmt::format("m{}", index)), disk(world, *this), world_(world) {}

Time Machine::clock() const { return world_.now() + clock_offset_; }

Machine* Machine::peer() const {
  const std::size_t peers = world_.hardware.peers;
  return peers > 0 && index >= peers ? &world_.machines[index % peers] : nullptr;
}

bool Machine::would_be_greeted() const {
  if (peer() == nullptr || !peer()->up()) return false;
  const Record& record = peer()->node()->record();
  return record.view && !record.outcome;
}

void Machine::boot() {
  BW_REQUIRE(!up());
  powered_ = true;
  // A steady clock may start anywhere, also near zero.
  clock_offset_ = world_.random.between(0s, world_.random.one_in(2) ? 1s : 10000h) - world_.now();
  const auto port = static_cast<std::uint16_t>(world_.hardware.fixed_ports ? 1 : nodes_.size() + 1);
  const NodeInfo info{.name = name,
                      .instance = NodeInstanceId(world_.random.next()),
                      .address = {name, port},
                      .store = name};
  world_.trace("{} boots", name);
  nodes_.emplace_back(world_, *this, info).start();
}

void Machine::kill() {
  if (up()) node()->kill();
}

void Machine::lose_power() {
  powered_ = false;
  kill();
  disk.lose_power();
}

Action Machine::pause() {
  std::vector<Process*> stopped;
  if (up()) {
    stopped.push_back(node());
    for (WorkerProcess* worker : node()->worker_group()) stopped.push_back(worker);
  }
  for (Process* process : stopped) process->hold();
  world_.random.shuffle(stopped);
  return [stopped] {
    for (Process* process : stopped) process->release();
  };
}

}  // namespace bw::sim
