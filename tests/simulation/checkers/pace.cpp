// A job takes at most twice its ideal time, plus 10 s for each fault. The ideal is the time in
// which the machines that were there could have done its work, and the work that died with
// machines. Faults that strike at the same moment count as one, and so do late machines.

#include "checkers/checker.hpp"
#include "jobs/watch.hpp"

namespace bw::sim {
namespace {

constexpr Duration allowance_per_fault = 10s;

class Pace : public Checker {
 public:
  explicit Pace(const Truth& truth) : Checker(truth, "pace") {}

 private:
  // Each callback is counted once as work. It is counted again if its result dies unsaved.
  void on_call(const WorkerProcess& worker, const Call& call) override {
    calls_.emplace(call.block.id(), call.block.round(), call.step, call.kind);
    std::deque<Unsaved>& unsaved = unsaved_[worker.machine.index];
    unsaved.push_back({call.block.round(), world_.now()});
  }

  void on_event(std::string_view event, Machine* machine) override {
    constexpr std::string_view prefix = "fault:";
    if (!event.starts_with(prefix) || event == "fault:spare-starts") return;
    fault_times_.insert(world_.now() / 1ms);
    if (!is_death(event.substr(prefix.size()))) return;
    // Promise 175: older work should have been saved.
    died_calls_ +=
        std::ranges::count_if(std::exchange(unsaved_[machine->index], {}), [&](const Unsaved& one) {
          return one.round > committed_ && world_.now() - one.at <= Timeouts::checkpoint_interval;
        });
  }

  void on_record(const Record* before, const Record& after) override {
    if (!started_at_ && after.view->started()) started_at_ = world_.now();
    // Both holders of some saved work have died, and so all of it is done again.
    if (is_new_lineage(before, after)) died_calls_ += calls_.size();
    committed_ = after.commit ? after.commit->round : Round();
    if (is_new_answer(before, after)) judge();
  }

  // No machine is of use while the network is down, or while the job waits for saved work.
  void on_second() override {
    if (!started_at_) return;
    const auto& status = world_.ledger.coordinator_status();
    const bool is_held =
        world_.network.count_partitions() > 0 || (status && !status->missing.empty());
    workers_by_second_.push_back(is_held ? 0 : count_workers());
  }

  double count_workers() const {
    double workers = 0;
    for (const Machine& machine : world_.machines)
      workers += machine.up() ? world_.hardware.workers_by_machine[machine.index] : 0;
    return workers;
  }

  Seconds ideal() const {
    Seconds work = mean_cost(truth_.cost_of_callback()) * (calls_.size() + died_calls_);
    Seconds time{};
    for (const double workers : workers_by_second_) {
      if (work <= workers * 1s) return time + work / workers;
      work -= workers * 1s;
      time += 1s;
    }
    return time + work / count_workers();
  }

  void judge() {
    const Seconds took = world_.now() - *started_at_;
    const std::size_t faults = fault_times_.size() + (truth_.scenario.late.empty() ? 0 : 1);
    for (const double ratio : {1.25, 1.5, 2.0, 3.0}) {
      if (took > ratio * ideal()) world_.event(fmt::format("pace:over-{:.2f}", ratio), nullptr);
    }
    expect(took <= 2 * ideal() + faults * allowance_per_fault,
           "the job took {:.1f} s through {} faults, and its ideal is {:.1f} s", took.count(),
           faults, ideal().count());
  }

  struct Unsaved {
    Round round;
    Time at;
  };

  std::set<std::tuple<BlockId, Round, std::uint32_t, Call::Kind>> calls_;
  std::map<std::size_t, std::deque<Unsaved>> unsaved_;  // by machine
  std::size_t died_calls_ = 0;
  std::set<std::int64_t> fault_times_;
  std::vector<double> workers_by_second_;
  std::optional<Time> started_at_;
  Round committed_;
};

}  // namespace

std::unique_ptr<Checker> check_pace(const Truth& truth) { return std::make_unique<Pace>(truth); }

}  // namespace bw::sim
