#include "protocol/window_schedules.hpp"

namespace bw {
namespace {

constexpr std::uint32_t usual_group = 8;

MergeChoice choice_for(const detail::Merge& merge, const Schedule& given, std::uint32_t blocks) {
  MergeChoice choice{merge.hints.schedule.empty() ? given : merge.hints.schedule};
  choice.automatic = choice.schedule.empty();
  for (std::uint64_t span = 1; choice.automatic && span < blocks; span *= usual_group)
    choice.schedule.push_back(usual_group);
  choice.schedule = fit_schedule(std::move(choice.schedule), blocks);
  if (merge.array) {
    choice.value_bytes = merge.array->count * merge.array->element_bytes;
    if (merge.hints.split == Split::always) choice.split_levels = choice.schedule.size();
  }
  return choice;
}

}  // namespace

Schedules window_schedules(const detail::Plan& plan, const Schedule& schedule) {
  Schedules schedules;
  for (const detail::Step& step : plan.steps) {
    const auto* merge = std::get_if<detail::Merge>(&step);
    if (merge == nullptr || !plan.slide) continue;
    schedules[merge->index] = choice_for(*merge, schedule, plan.decomposition.block_count());
  }
  return schedules;
}

}  // namespace bw
