#include "protocol/plan_checks.hpp"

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

// What distinguishes a step from others of its kind.
Bytes describe(const detail::Work& /*work*/) { return {}; }
Bytes describe(const detail::Merge& merge) {
  return to_bytes(merge.index, kind_of(merge), merge.array ? merge.array->count : 0);
}
Bytes describe(const detail::Route& route) { return to_bytes(route.ways); }
Bytes describe(const detail::Loop& loop) { return to_bytes(loop.end, loop.count, loop.decider); }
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

}  // namespace

void check_plan(const detail::Plan& plan, const Settings& settings) {
  const std::uint32_t block_count = plan.decomposition.block_count();
  if (!plan.load) throw BadInput("the job has no input: call load() before run()");
  check_order(plan.order, block_count);
  if (!settings.schedule.empty()) check_schedule(settings.schedule, block_count);
  check_hints(plan.hints, block_count);
  for (const detail::Step& step : plan.steps) {
    const auto* exchange = std::get_if<detail::Exchange>(&step);
    if (exchange != nullptr && exchange->links.block_count() != block_count) {
      throw BadInput("an exchange uses links that were made for another number of blocks");
    }
    if (const auto* merge = std::get_if<detail::Merge>(&step)) {
      check_schedule(merge->hints.schedule, block_count);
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
                          plan.rereadable.has_value(), steps, static_cast<bool>(plan.gather)));
}

}  // namespace bw
