#pragma once

#include "runtime/machine/heap.hpp"
#include "runtime/machine/setup.hpp"
#include "storage/spill_file.hpp"

namespace bw {

// Implements SpillHost with the process's real memory, and a spill file beside the machine's store.
class SpillToDisk final : public SpillHost {
 public:
  SpillToDisk(const JobSetup& job, const MachineSetup& machine, std::uint16_t slot, Heap& heap,
              std::function<std::uint64_t()> unsent_bytes)
      : memory_(*machine.memory),
        heap_(heap),
        gauge_(memory_, slot, job.plan.block_memory_bytes),
        file_(machine.store),
        unsent_bytes_(std::move(unsent_bytes)) {}

  std::uint64_t bytes_to_free(std::uint64_t largest_state_bytes) override {
    return gauge_.bytes_to_free(largest_state_bytes);
  }
  void return_free_memory() override {
    heap_.shrink();
    gauge_.measure_again();
  }
  bool must_wait_for_peers() override {
    return gauge_.is_short() && !gauge_.has_room_for(unsent_bytes_());
  }
  SpillExtent write(const Bytes& bytes) override {
    const detail::ActivityScope activity(detail::Activity::saving);
    const SpillExtent extent = file_.write(bytes);
    memory_.count_spilled(extent.bytes);
    return extent;
  }
  Bytes read(SpillExtent extent) override {
    const detail::ActivityScope activity(detail::Activity::saving);
    return file_.read(extent);
  }
  void release(SpillExtent extent) override { file_.release(extent); }

  bool has_room_for_log(std::uint64_t bytes) const { return gauge_.has_room_for(bytes); }
  // How long an idle worker may sleep. It must wake to spill if other workers come to need its
  // memory.
  Duration max_sleep() const {
    return memory_.is_filling_up() ? Timeouts::tick : Timeouts::worker_beat;
  }

 private:
  const MachineMemory& memory_;
  Heap& heap_;
  WorkerGauge gauge_;
  storage::SpillFile file_;
  std::function<std::uint64_t()> unsent_bytes_;  // that are queued for other workers
};

}  // namespace bw
