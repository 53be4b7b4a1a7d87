#pragma once

#include "protocol/host.hpp"

namespace bw::sim {

class Machine;
class World;

// One worker's memory, which runs short at random, and its spill file. That fills with the
// machine's disk, and gives back damaged bytes on a machine that cannot read.
class SpillDisk final : public SpillHost {
 public:
  SpillDisk(World& world, Machine& machine) : world_(world), machine_(machine) {}

  std::uint64_t bytes_to_free(std::uint64_t largest_state_bytes) override;
  void return_free_memory() override {}
  SpillExtent write(const Bytes& bytes) override;
  Bytes read(SpillExtent extent) override;
  void release(SpillExtent extent) override;

 private:
  World& world_;
  Machine& machine_;
  std::map<std::uint64_t, Bytes> file_;  // by offset
  std::uint64_t end_ = 0;
  bool has_failed_ = false;  // memory then stays short until a write succeeds
};

}  // namespace bw::sim
