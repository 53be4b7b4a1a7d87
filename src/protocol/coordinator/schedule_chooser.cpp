#include "protocol/coordinator/schedule_chooser.hpp"

#include <fmt/format.h>

namespace bw {
namespace {

bool is_in_a_loop(const detail::Plan& plan, const detail::Merge& merge) {
  int depth = 0;
  for (const detail::Step& step : plan.steps) {
    if (std::get_if<detail::Merge>(&step) == &merge) break;
    if (std::holds_alternative<detail::Loop>(step)) ++depth;
    if (std::holds_alternative<detail::EndLoop>(step)) --depth;
  }
  return depth > 0;
}

MergeFacts facts_of(const detail::Plan& plan, const detail::Merge& merge, const MergeSample& sample,
                    const Settings& settings) {
  return {.kind = kind_of(merge),
          .sample = sample,
          .result_bytes = merge.array ? merge.array->result_bytes : std::nullopt,
          .hands_back = is_broadcast(plan, merge),
          .repeats = is_in_a_loop(plan, merge) && !plan.has_windows(),
          .max_group_bytes = settings.max_group_bytes};
}

}  // namespace

std::optional<Record> ScheduleChooser::choose(const ClusterSnapshot& cluster) {
  Progress asked;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) combine(asked, heartbeat.progress);
  std::erase_if(asked.samples,
                [&](auto& entry) { return cluster.record.schedules.contains(entry.first); });
  if (asked.samples.empty()) return std::nullopt;

  const detail::Plan& plan = cluster.plan;
  std::optional<Record> next;
  for (const detail::Step& step : plan.steps) {
    const auto* merge = std::get_if<detail::Merge>(&step);
    if (merge == nullptr || !asked.samples.contains(merge->index)) continue;
    const MergeSample& sample = asked.samples.at(merge->index);
    const std::optional<NetworkSpeed> network =
        probe_.network_for(sample.bytes_of(cluster.block_count()), cluster.view);
    if (!network) continue;

    MergeHints hints = merge->hints;
    if (hints.schedule.empty()) hints.schedule = cluster.settings.schedule;
    hints.schedule = fit_schedule(hints.schedule, cluster.block_count());
    const MergeChoice choice = CostModel(facts_of(plan, *merge, sample, cluster.settings), *network,
                                         cluster.view.placement, plan.order)
                                   .choose(hints);
    if (!next) next = cluster.record;
    next->schedules[merge->index] = choice;
    cluster.note_if_recorded(
        Event::schedule,
        fmt::format(
            "index {}: {}, for {} bytes that grow {:.2f} times and combine in {} ns, on {}",
            merge->index, describe(choice.schedule, choice.split_levels, choice.swap_levels),
            sample.value_bytes, sample.growth, sample.combine_time.count(), describe(*network)));
  }
  return next;
}

}  // namespace bw
