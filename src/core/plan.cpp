#include <blockwork/detail/plan.hpp>

namespace bw::detail {

std::uint32_t Plan::add_merge(Merge merge, MergeHints merge_hints) {
  merge.index = merge_count;
  merge.hints = std::move(merge_hints);
  add(std::move(merge));
  return merge_count++;
}

std::uint32_t Plan::open_scope() {
  add(When{});  // holds the place until the scope is closed
  return steps.size() - 1;
}

void Plan::close_loop(std::uint32_t scope, Condition again, std::optional<std::int64_t> count) {
  steps[scope] = Loop{std::move(again), static_cast<std::uint32_t>(steps.size()), count};
  add(EndLoop{scope});
}

void Plan::close_when(std::uint32_t scope, Condition holds) {
  steps[scope] = When{std::move(holds), static_cast<std::uint32_t>(steps.size())};
}

}  // namespace bw::detail
