#include "protocol/coordinator/hang_detector.hpp"

namespace bw {
namespace {

constexpr float times_longer_than_peers = 10;
constexpr int doublings_on_each_retry = 3;
constexpr float min_hang_seconds = std::chrono::duration<float>(Timeouts::min_hang).count();

bool is_same_hang_elsewhere(const Incident& incident, const LongCall& call) {
  return incident.kind == Incident::Kind::hung && incident.site->is_at(call.callback.site) &&
         incident.machine != call.name;
}

// Counts how often the same block has hung on other machines. If it never has, this is still 1 for
// a call that began after a machine was evicted for a hang in the same round.
std::ptrdiff_t count_earlier_hangs(const LongCall& call, const Health& health,
                                   const Standings& standings, Time now) {
  const auto is_same = [&](const Incident& one) { return is_same_hang_elsewhere(one, call); };
  const auto is_followed = [&](const auto& entry) {
    const Incident& last = entry.second.last;
    return last.kind == Incident::Kind::hung && last.machine != call.name &&
           last.site->round == call.callback.site.round &&
           now - standings.since(last.machine) >= Seconds(call.callback.seconds);
  };
  return std::max<std::ptrdiff_t>(std::ranges::count_if(health.incidents, is_same),
                                  std::ranges::any_of(health.machines, is_followed) ? 1 : 0);
}

// How long the callbacks of most machines with blocks are taking just now. Before any block has
// finished a step, this is the only evidence that the step is slow everywhere.
float typical_running_seconds(std::span<const CallbackSample> samples) {
  std::vector<float> seconds;
  for (const CallbackSample& sample : samples) {
    if (!sample.has_blocks) continue;
    const CallbackTimes& times = *sample.times;
    seconds.push_back(std::max(times.running ? times.running->seconds : 0, times.recent_seconds));
  }
  if (seconds.size() < 2) return 0;
  // This is the median of all but the longest, since the longest is the one under suspicion.
  const auto median = seconds.begin() + (std::ssize(seconds) - 2) / 2;
  std::ranges::nth_element(seconds, median);
  return *median;
}

}  // namespace

std::vector<LongCall> find_long_calls(std::span<const CallbackSample> samples, const Health& health,
                                      const Standings& standings, Time now) {
  std::vector<LongCall> calls;
  std::map<std::uint32_t, float> longest_finished;
  for (const CallbackSample& sample : samples) {
    if (sample.times->running)
      calls.push_back({sample.machine, sample.name, *sample.times->running});
    for (const auto& [step, seconds] : sample.times->finished_seconds) {
      longest_finished[step] = std::max(longest_finished[step], seconds);
    }
  }
  if (calls.empty()) return calls;

  const float typical = typical_running_seconds(samples);
  for (LongCall& call : calls) {
    const RunningCallback& running = call.callback;
    const auto earlier_hangs = count_earlier_hangs(call, health, standings, now);
    const float peers = std::max(typical, longest_finished[running.site.step]);
    const Seconds first(std::max(min_hang_seconds, times_longer_than_peers * peers));
    call.is_outlier = running.seconds > times_longer_than_peers * peers;
    Seconds allowed = back_off(first, doublings_on_each_retry * earlier_hangs);
    // So many blocks have hung that the record no longer says whether this is one of them.
    if (const auto earlier = health.earlier_hang_seconds.find(running.site.step);
        earlier != health.earlier_hang_seconds.end())
      allowed = std::max(allowed, back_off(Seconds(earlier->second), doublings_on_each_retry));
    call.is_hung = Seconds(running.seconds) > allowed;
  }
  std::ranges::stable_sort(calls, std::greater(),
                           [](const LongCall& call) { return call.callback.seconds; });
  return calls;
}

std::optional<Health> acquit_of_hangs(std::span<const LongCall> calls, const Health& health) {
  std::optional<Health> next;
  for (const LongCall& call : calls) {
    if (call.callback.seconds < min_hang_seconds) continue;
    for (const auto& [machine, history] : health.machines) {
      if (!is_same_hang_elsewhere(history.last, call)) continue;
      if (!next) next = health;
      next->machines.erase(machine);
    }
  }
  return next;
}

}  // namespace bw
