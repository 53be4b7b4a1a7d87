// Memory is bounded: the saved states of blocks that wait for a worker to take them never exceed
// its window by more than one state.

#include "checkers/checker.hpp"
#include "world/worker_process.hpp"

namespace bw::sim {
namespace {

class Restores : public Checker {
 public:
  explicit Restores(const Truth& truth) : Checker(truth, "restores") {}

 private:
  void on_restore_sent(const WorkerProcess& worker, const Restored& restored) override {
    largest_bytes_ = std::max(largest_bytes_, bytes_of(restored));
    const std::uint64_t waiting = waiting_bytes_[&worker] += bytes_of(restored);
    expect(waiting < world_.settings.restore_window_bytes + largest_bytes_,
           "{} bytes of saved states wait for {}", waiting, worker.name);
  }

  void on_restore_heard(const WorkerProcess& worker, const Restored& restored) override {
    waiting_bytes_[&worker] -= bytes_of(restored);
  }

  std::uint64_t bytes_of(const Restored& restored) const {
    const bool is_plan_state = restored.block.value == truth_.job.plan.decomposition.block_count();
    return is_plan_state ? 0 : restored.state.size();
  }

  std::map<const WorkerProcess*, std::uint64_t> waiting_bytes_;
  std::uint64_t largest_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Checker> check_restores(const Truth& truth) {
  return std::make_unique<Restores>(truth);
}

}  // namespace bw::sim
