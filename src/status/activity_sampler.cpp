#include "status/activity_sampler.hpp"

#include "protocol/timeouts.hpp"

namespace bw {
namespace {

// A short job gets a few hundred samples of each worker, and a long one costs next to nothing.
constexpr double min_interval_seconds = 0.003;
constexpr double max_interval_seconds = 0.25;
constexpr double samples_so_far = 200;

}  // namespace

ActivitySampler::ActivitySampler(const WorkerProfiles& profiles, std::size_t machines,
                                 std::size_t plan_steps)
    : profiles_(profiles),
      unconfirmed_(profiles.workers().size()),
      is_evicted_(machines),
      totals_{std::vector<ActivitySeconds>(plan_steps + 2), std::vector<ActivitySeconds>(machines)},
      thread_([this](const std::stop_token& stop) {
        std::unique_lock lock(mutex_);
        while (!stop.stop_requested()) {
          sample();
          const Seconds interval(
              std::clamp(sampled_at_ / samples_so_far, min_interval_seconds, max_interval_seconds));
          stopped_.wait_for(lock, stop, interval, [] { return false; });
        }
      }) {}

ActivitySampler::Totals ActivitySampler::totals() {
  const std::scoped_lock lock(mutex_);
  sample();
  return totals_;
}

void ActivitySampler::set_evicted(std::size_t machine, bool is_evicted) {
  const std::scoped_lock lock(mutex_);
  is_evicted_.at(machine) = is_evicted;
}

void ActivitySampler::sample() {
  const double now = profiles_.seconds();
  const double elapsed = now - std::exchange(sampled_at_, now);
  const std::span<const WorkerStatus> workers = profiles_.workers();
  for (std::size_t i = 0; i < workers.size(); ++i) {
    const WorkerStatus& worker = workers[i];
    auto& [alive_at, samples] = unconfirmed_[i];
    const double latest = worker.alive_at.load(std::memory_order_relaxed);
    // The first look at a worker may come well after it has begun to work.
    const double unborn = alive_at == 0 ? std::clamp(latest - (now - elapsed), 0.0, elapsed) : 0;
    if (std::exchange(alive_at, latest) != latest) samples.clear();

    const std::size_t step = std::min<std::size_t>(worker.step.load(std::memory_order_relaxed),
                                                   totals_.by_step.size() - 1);
    charge(i, {step, detail::Activity::absent, unborn});
    samples.push_back({step, worker.activity.load(std::memory_order_relaxed), elapsed - unborn});
    charge(i, samples.back());
    if (WorkerProfiles::is_alive(worker, now) && !is_evicted_[machine_of(i)]) continue;
    for (const Sample& wrong : std::exchange(samples, {})) {
      charge(i, {wrong.step, wrong.activity, -wrong.seconds});
      charge(i, {wrong.step, detail::Activity::absent, wrong.seconds});
    }
  }
}

std::size_t ActivitySampler::machine_of(std::size_t worker) const {
  return worker / (unconfirmed_.size() / totals_.by_machine.size());
}

void ActivitySampler::charge(std::size_t worker, const Sample& sample) {
  const std::size_t machine = machine_of(worker);
  const auto activity = static_cast<std::size_t>(sample.activity);
  for (ActivitySeconds* total : {&totals_.by_step[sample.step], &totals_.by_machine[machine]}) {
    (*total)[activity] = std::max((*total)[activity] + sample.seconds, 0.0);
  }
}

}  // namespace bw
