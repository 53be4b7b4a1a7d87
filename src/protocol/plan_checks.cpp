#include "protocol/plan_checks.hpp"

#include <fmt/format.h>

#include <bit>
#include <blockwork/sliding.hpp>
#include <numeric>

#include "protocol/output_log.hpp"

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

void check_sliding_axis(const detail::Plan& plan) {
  const Grid& grid = plan.decomposition.grid();
  if (!grid.windows) return;
  for (int axis = 0; axis < grid.windows->axis; ++axis) {
    if (grid.blocks[axis] == 1) continue;
    throw BadInput(fmt::format(
        "a job slides only along the slowest axis that is divided, but its windows are along axis "
        "{}: give axis {} one block, or use each_window()",
        grid.windows->axis, axis));
  }
  if (plan.order.size() > plan.decomposition.block_count()) {
    throw BadInput(fmt::format(
        "a job that slides takes its windows in turn: declare the order of one window's {} blocks",
        plan.decomposition.block_count()));
  }
}

void check_slide(const detail::Plan& plan) {
  const detail::Slide& slide = *plan.slide;
  if (!plan.rereadable) {
    throw BadInput(
        "a job that slides loads a lost window again: tell load() that its input is rereadable, or "
        "use each_window()");
  }
  if (slide.step_count.value_or(plan.steps.size()) != plan.steps.size()) {
    throw BadInput(
        "a job that slides has no steps after slide(): move them inside, or into a later job");
  }
  if (plan.has_windows()) {
    throw BadInput("the steps inside slide() are those of one window: leave out each_window()");
  }
  static_assert(detail::gathered_output == OutputPiece::gathered_list);
  if (plan.gather) throw BadInput("a job that slides cannot gather: use write_table()");
  if (!std::ranges::is_sorted(slide.hints.cuts) || slide.hints.machines_per_window == 0) {
    throw BadInput("in the hints of slide(), cuts must rise, and machines_per_window is from 1 up");
  }
  check_sliding_axis(plan);
}

// A schedule may be given for all blocks as they were declared, or for those of one window.
void check_schedule_for(const Schedule& schedule, const Decomposition& decomposition) {
  const auto declared = static_cast<std::uint32_t>(decomposition.grid().blocks.product());
  const bool is_for_a_window = declared < decomposition.block_count() ||
                               std::reduce(schedule.begin(), schedule.end(), 1.0,
                                           std::multiplies()) == decomposition.block_count();
  check_schedule(schedule, is_for_a_window ? decomposition.block_count() : declared);
}

// Of a callback only the type can be known. That tells apart the lambdas that a program chooses
// among, but not what they capture.
template <class Signature>
std::string type_of(const std::function<Signature>& callback) {
  return callback.target_type().name();
}

// What distinguishes a step from others of its kind. Each of these binds all the fields, so that
// one which is added does not compile until it is described.
Bytes describe(const detail::Work& work) {
  const auto& [run, internal, reads, awaits_input] = work;
  return to_bytes(type_of(run), internal, reads);  // The last bears only on the speed.
}
Bytes describe(const detail::ArrayMerge& array) {
  const auto& [count, element_bytes, finish, keep, result_bytes] = array;
  return to_bytes(count, element_bytes, type_of(finish), type_of(keep), result_bytes);
}
// The initial value of a scan is described where it is declared, since equal values need not have
// equal bytes in an interpreter.
Bytes describe(const detail::Merge& merge) {
  const auto& [index, value_of, fold, internal, hints, array, scan, split_floats] = merge;
  return to_bytes(index, type_of(value_of), type_of(fold), internal, hints,
                  array ? describe(*array) : Bytes(), scan ? type_of(scan->receive) : "",
                  type_of(split_floats));
}
Bytes describe(const detail::Route& route) {
  const auto& [ways, send, receive] = route;
  return to_bytes(ways, type_of(send), type_of(receive));
}
Bytes describe(const detail::GroupMerge& group) {
  const auto& [merge, axes, options, receive] = group;
  return to_bytes(describe(merge), axes, options, type_of(receive));
}
Bytes describe(const detail::Loop& loop) {
  const auto& [again, end, count, decider, over_windows] = loop;
  return to_bytes(type_of(again), end, count, decider, over_windows);
}
Bytes describe(const detail::EndLoop& end) { return to_bytes(end); }
Bytes describe(const detail::Update& update) { return to_bytes(update); }
Bytes describe(const detail::When& when) {
  const auto& [holds, end, decider, period] = when;
  return to_bytes(type_of(holds), end, decider, period);
}
Bytes describe(const detail::Exchange& exchange) {
  const auto& [links, send, receive] = exchange;
  return to_bytes(links.fingerprint(), type_of(send), type_of(receive));
}

// The initial value is described where it is declared. The hints do not bear on the answer, and may
// follow the memory of the machines, so a resume may have others.
Bytes describe(const detail::Slide& slide) {
  const auto& [seam_of, kept_of, join, fold, finish, initial, merge_index, look_ahead, hints,
               split_floats, step_count] = slide;
  return to_bytes(type_of(seam_of), type_of(kept_of), type_of(join), type_of(fold), type_of(finish),
                  merge_index);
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
  if (plan.slide) check_slide(plan);
  check_order(plan.order, block_count);
  if (plan.decomposition.grid().windows && !plan.has_windows() && !plan.slide) {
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
  std::vector<std::string> gathers;
  for (const detail::Gather& list_of : plan.gathered_lists) gathers.push_back(type_of(list_of));
  std::vector<Bytes> outputs;
  for (const auto& output : plan.outputs) outputs.push_back(output->description());
  return hash_of(to_bytes(plan.decomposition.grid(), plan.order, plan.identity, type_of(plan.load),
                          plan.rereadable.has_value(), steps, type_of(plan.gather), gathers,
                          outputs, plan.slide ? describe(*plan.slide) : Bytes()));
}

std::uint32_t step_number(const detail::Plan& plan, std::uint32_t index) {
  const std::size_t count = std::min<std::size_t>(index + 1, plan.steps.size());
  const auto declared = std::ranges::count_if(std::span(plan.steps).first(count), is_declared);
  return declared + (index < plan.steps.size() ? 0 : 1);
}

}  // namespace bw
