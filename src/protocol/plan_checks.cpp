#include "protocol/plan_checks.hpp"

#include <fmt/format.h>

#include <bit>
#include <numeric>

namespace bw {
namespace {

void check_order(std::span<const BlockId> order, std::uint32_t block_count) {
  if (order.empty()) return;
  std::vector<bool> seen(block_count);
  for (const BlockId block : order) {
    if (block.value < block_count) seen[block.value] = true;
  }
  if (order.size() != block_count || std::ranges::count(seen, false) > 0) {
    throw BadInput("the block order must name every block exactly once");
  }
}

void check_group_merge(const detail::GroupMerge& merge, int axes) {
  for (const int axis : merge.axes) {
    if (axis >= 0 && axis < axes) continue;
    throw BadInput(
        fmt::format("a merge cannot go along axis {}: the grid has axes 0 to {}", axis, axes - 1));
  }
  if (merge.axes.empty()) throw BadInput("merge_along needs at least one axis to merge along");
  if (merge.options.ways < 2 || !std::has_single_bit(merge.options.ways)) {
    throw BadInput("the ways of a merge along axes are a power of two, from 2 up");
  }
}

// A schedule may be given for all blocks as they were declared, or for those of one window.
void check_schedule_for(const Schedule& schedule, const Decomposition& decomposition) {
  const auto declared = static_cast<std::uint32_t>(decomposition.grid().blocks.product());
  const bool is_for_a_window = declared < decomposition.block_count() ||
                               std::reduce(schedule.begin(), schedule.end(), 1.0,
                                           std::multiplies()) == decomposition.block_count();
  check_schedule(schedule, is_for_a_window ? decomposition.block_count() : declared);
}

// What distinguishes a step from others of its kind.
Bytes describe(const detail::Work& /*work*/) { return {}; }
Bytes describe(const detail::Merge& merge) {
  return to_bytes(merge.index, kind_of(merge), merge.array ? merge.array->count : 0);
}
Bytes describe(const detail::Route& route) { return to_bytes(route.ways); }
Bytes describe(const detail::GroupMerge& merge) { return to_bytes(merge.axes, merge.options); }
Bytes describe(const detail::Loop& loop) {
  return to_bytes(loop.end, loop.count, loop.decider, loop.over_windows);
}
Bytes describe(const detail::EndLoop& end) { return to_bytes(end.begin); }
Bytes describe(const detail::When& when) { return to_bytes(when.end, when.decider); }
Bytes describe(const detail::Exchange& exchange) {
  std::vector<std::uint32_t> table;
  for (BlockId block; block.value < exchange.links.block_count(); block = block + 1) {
    const std::span<const BlockId> targets = exchange.links.targets(block);
    table.push_back(static_cast<std::uint32_t>(targets.size()));
    for (const BlockId target : targets) table.push_back(target.value);
  }
  return to_bytes(table);
}

bool is_declared(const detail::Step& step) {
  if (const auto* merge = std::get_if<detail::Merge>(&step)) return !merge->internal;
  if (const auto* work = std::get_if<detail::Work>(&step)) return !work->internal;
  return std::holds_alternative<detail::Exchange>(step) ||
         std::holds_alternative<detail::Route>(step) ||
         std::holds_alternative<detail::GroupMerge>(step);
}

}  // namespace

void check_plan(const detail::Plan& plan, const Settings& settings) {
  const std::uint32_t block_count = plan.decomposition.block_count();
  if (!plan.load) throw BadInput("the job has no input: call load() before run()");
  check_order(plan.order, block_count);
  if (plan.decomposition.grid().windows && !plan.has_windows()) {
    throw BadInput("the grid has windows, but no step goes through them: use each_window()");
  }
  check_schedule_for(settings.schedule, plan.decomposition);
  check_hints(plan.hints, block_count);
  for (const detail::Step& step : plan.steps) {
    const auto* exchange = std::get_if<detail::Exchange>(&step);
    if (exchange != nullptr && exchange->links.block_count() != block_count) {
      throw BadInput("an exchange uses links that were made for another number of blocks");
    }
    if (const auto* merge = std::get_if<detail::Merge>(&step)) {
      check_schedule_for(merge->hints.schedule, plan.decomposition);
    }
    if (const auto* merge = std::get_if<detail::GroupMerge>(&step)) {
      check_group_merge(*merge, plan.decomposition.axes());
    }
    if (const auto* route = std::get_if<detail::Route>(&step); route && route->ways < 2) {
      throw BadInput("a redistribution needs at least 2 ways");
    }
  }
}

Hash fingerprint_of(const detail::Plan& plan) {
  std::vector<std::pair<std::size_t, Hash>> steps;
  for (const detail::Step& step : plan.steps) {
    const Bytes description = std::visit([](const auto& kind) { return describe(kind); }, step);
    steps.emplace_back(step.index(), hash_of(description));
  }
  return hash_of(to_bytes(plan.decomposition.grid(), plan.order, plan.identity,
                          plan.rereadable.has_value(), steps, static_cast<bool>(plan.gather),
                          plan.outputs.size()));
}

std::uint32_t step_number(const detail::Plan& plan, std::uint32_t index) {
  const std::size_t count = std::min<std::size_t>(index + 1, plan.steps.size());
  const auto declared = std::ranges::count_if(std::span(plan.steps).first(count), is_declared);
  return declared + (index < plan.steps.size() ? 0 : 1);
}

}  // namespace bw
