// Once faults stop, the job ends and every live node learns of it. A machine that flaps, crashes or
// hangs for good counts as a fault that has stopped: the job must get past it. Meanwhile it may
// not go long without a new round or commit.

#include "checkers/checker.hpp"
#include "jobs/watch.hpp"

namespace bw::sim {
namespace {

class Liveness : public Checker {
 public:
  explicit Liveness(const Truth& truth) : Checker(truth, "liveness") {}

 private:
  // Enough for one worker to do all the work twice, and for a slow commit after so many rounds.
  Duration allowance(std::size_t rounds) const {
    const Hardware& hardware = world_.hardware;
    std::size_t workers = 0;
    for (const std::uint16_t count : hardware.workers_by_machine) workers += count;
    const std::size_t blocks = truth_.history.front().states.size();
    const bool slow = std::ranges::any_of(world_.machines, [](const Machine& machine) {
      return machine.up() && machine.disk.slow > 0;
    });
    const Duration disk_latency = slow ? Disk::slowest : hardware.disk_latency;
    const Duration round = 10 * (hardware.latency + hardware.ledger_latency) + 8 * Timeouts::tick +
                           4 * blocks * disk_latency;
    return time_for_timeouts() + 2 * (truth_.scenario.job_time * workers + round * rounds) +
           (truth_.scenario.job.lingers ? 3 * RealMischief::linger_time : 0s) +
           time_to_notice_a_hang();
  }

  // No wait of the protocol grows faster than the failure timeout, so neither does this minute. A
  // deadlocked worker is noticed only after the disk's timeout.
  Duration time_for_timeouts() const {
    const Timeouts& timeouts = world_.settings.timeouts;
    const Duration for_deadlock = truth_.faults.has_struck("worker-deadlock")
                                      ? timeouts.blocked_worker() - Timeouts().blocked_worker()
                                      : 0s;
    return 60s + extra_wait(timeouts) * (60s / Timeouts::default_failure) + for_deadlock;
  }

  // A hang is noticed only once it has taken ten times as long as the slowest of its peers.
  Duration time_to_notice_a_hang() const {
    if (!truth_.faults.has_struck("hanging-machine")) return 0s;
    return truth_.scenario.job.lingers ? 10 * RealMischief::linger_time : 30s;
  }

  // Windows that slide do not wait for the output's replicas, so one commit may need all their
  // pieces. In the seeds that let a replica fetch only one at a time, it is an advance when a slow
  // disk stores something for the first time, or first gives another a blob of a log. Between fast
  // disks, only the second in which such a blob arrived is left out. In other jobs only a slow disk
  // may need that long, if it has to fetch the commit's whole log.
  void notice_new_pieces() {
    if (!fetches_single_pieces()) return;
    const bool slides = truth_.job.plan.slide.has_value();
    const auto is_slow = [&](std::size_t one) { return world_.machines[one].disk.slow > 0; };
    bool has_fetched = false;
    for (const Machine& machine : world_.machines) {
      for (const auto& [hash, blob] : machine.disk.contents()) {
        if (Disk::is_probe(blob.bytes)) continue;
        std::set<std::size_t>& holders = stored_on_[hash];
        if (!holders.insert(machine.index).second) continue;
        const bool is_fetched_for_log = holders.size() > 1 && !of_checkpoints_.contains(hash);
        has_fetched = has_fetched || (slides && is_fetched_for_log);
        if (is_slow(machine.index)
                ? slides || is_fetched_for_log
                : slides && is_fetched_for_log && std::ranges::any_of(holders, is_slow))
          advanced_at_ = world_.now();
      }
    }
    if (has_fetched) {
      const Time since = std::max(advanced_at_, truth_.person.calm_since().value_or(advanced_at_));
      advanced_at_ = std::min<Time>(since + 1s, world_.now());
    }
  }

  bool fetches_single_pieces() const {
    const detail::Plan& plan = truth_.job.plan;
    return world_.settings.output_window_bytes == 1 && (plan.slide || !plan.outputs.empty());
  }

  void on_heartbeat(const NodeProcess& /*to*/, const Heartbeat& heartbeat) override {
    if (!heartbeat.shards || !fetches_single_pieces()) return;
    for (const Shard& shard : *heartbeat.shards) {
      for (const Hash blob : truth_.blobs_of(shard)) of_checkpoints_.insert(blob);
    }
  }

  void on_second() override {
    notice_new_pieces();
    std::optional<Time> calm = truth_.person.calm_since();
    if (!calm) return;
    calm = std::max(*calm, searched_at_);
    expect(world_.now() < *calm + allowance(truth_.history.size()),
           "the job has not ended long after the last fault");
    expect(world_.now() < std::max(*calm, advanced_at_) + allowance(1),
           "the job has stood still long after the last fault");
  }

  void on_record(const Record* before, const Record& after) override {
    if (is_new_commit(before, after) &&
        after.commit->round > std::exchange(committed_, after.commit->round))
      advanced_at_ = world_.now();
    if (is_new_lineage(before, after) && !before->start_over) on_lineage(after);
    if (before != nullptr && is_new_search(*before, after)) searched_at_ = world_.now();
  }

  // The work is to be done again, and gets its time again. That takes a fault each time, but for
  // the return to a commit that was set aside. A job returns twice to a lasting copy that is
  // damaged.
  void on_lineage(const Record& record) {
    const std::size_t second_return = truth_.faults.has_struck("lasting-rot") ? 2 : 0;
    expect(record.lineage.number <= 2 * truth_.faults.struck().size() + 1 + second_return,
           "the job keeps changing its lineage");
    searched_at_ = world_.now();
    furthest_ = committed_ = record.commit ? record.commit->round : Round();
  }

  // Only the operator can help a job that has lost a shard, and waits for an unbroken pause. A node
  // may break it once for each coordinator, to look for the shard on its own side of a partition.
  bool is_new_search(const Record& before, const Record& after) {
    const NodeInstanceId from = before.view->coordinator.instance;
    const NodeInstanceId to = after.view->coordinator.instance;
    const auto is_lost = [&](const Shard& shard) {
      return std::ranges::none_of(world_.machines, [&](const Machine& machine) {
        return machine.disk.readable(shard.manifest);
      });
    };
    return from != to && after.commit && world_.network.count_partitions() > 0 &&
           std::ranges::all_of(world_.machines, &Machine::up) &&
           std::ranges::any_of(after.commit->shards, is_lost) && searches_.emplace(from, to).second;
  }

  // After the end the result's holders fetch the stripes, in some seeds only one piece at a time.
  // That is no excuse for a node that has yet to learn of the end.
  void on_event(std::string_view event, Machine* /*machine*/) override {
    const auto waits = [](Machine& machine) {
      return machine.up() && !machine.node()->has_ended();
    };
    if (event == "writer:took-after-the-end" && std::ranges::none_of(world_.machines, waits))
      advanced_at_ = world_.now();
  }

  void on_call(const WorkerProcess& /*worker*/, const Call& call) override {
    if (round_of(call, truth_.job.plan) <= furthest_) return;
    furthest_ = round_of(call, truth_.job.plan);
    advanced_at_ = world_.now();
  }

  std::set<std::pair<NodeInstanceId, NodeInstanceId>> searches_;
  std::map<Hash, std::set<std::size_t>> stored_on_;
  std::set<Hash> of_checkpoints_;  // All other blobs belong to logs.
  Time searched_at_{};
  Round committed_{};
  Round furthest_{};
  Time advanced_at_{};  // when either of those last rose
};

}  // namespace

std::unique_ptr<Checker> check_liveness(const Truth& truth) {
  return std::make_unique<Liveness>(truth);
}

}  // namespace bw::sim
