// Chooses how to run each merge, once, when the first worker has reached it and described its
// values.

#include <fmt/format.h>

#include "protocol/coordinator.hpp"

namespace bw {
namespace {

MergeFacts facts_of(const detail::Plan& plan, const detail::Merge& merge,
                    const MergeSample& sample) {
  return {.kind = kind_of(merge),
          .sample = sample,
          .result_bytes = merge.array ? merge.array->result_bytes : std::nullopt,
          .hands_back = is_broadcast(plan, merge)};
}

}  // namespace

std::optional<Record> Coordinator::choose_schedules() {
  Progress asked;
  for (const auto& [machine, heartbeat] : current_heartbeats()) combine(asked, heartbeat.progress);
  std::erase_if(asked.samples,
                [&](auto& entry) { return record().schedules.contains(entry.first); });
  if (asked.samples.empty()) return std::nullopt;

  const detail::Plan& plan = context_.plan;
  std::optional<Record> next;
  for (const detail::Step& step : plan.steps) {
    const auto* merge = std::get_if<detail::Merge>(&step);
    if (merge == nullptr || !asked.samples.contains(merge->index)) continue;
    const MergeSample& sample = asked.samples.at(merge->index);
    const std::optional<NetworkSpeed> network =
        probe_.network_for(sample.bytes_of(context_.block_count()), view());
    if (!network) continue;

    MergeHints hints = merge->hints;
    if (hints.schedule.empty()) hints.schedule = context_.settings.schedule;
    hints.schedule = fit_schedule(hints.schedule, context_.block_count());
    const MergeChoice choice =
        CostModel(facts_of(plan, *merge, sample), *network, view().placement, plan.order)
            .choose(hints);
    if (!next) next = record();
    next->schedules[merge->index] = choice;
    context_.host.note(
        Event::schedule,
        fmt::format("index {}: {}, for {} bytes that grow {:.2f} times and combine in {} ns, on {}",
                    merge->index, describe(choice.schedule, choice.split_levels),
                    sample.value_bytes, sample.growth, sample.combine_time.count(),
                    describe(*network)));
  }
  return next;
}

}  // namespace bw
