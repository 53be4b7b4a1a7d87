#pragma once

#include "fields.hpp"

namespace engine {

void bind_reductions(nb::module_& module);
void bind_measure(nb::module_& module);

// Gathers the lists that the blocks hold, in their order, and returns the number of that gather. In
// a job that slides, call it after the steps of a window.
template <class T>
std::uint32_t gather_lists(Job& job, const Slot<std::vector<T>>& held) {
  using List = std::vector<T>;
  if (!job.sliding) return job.gather([held](State& state) { return held(state); }).index;
  const auto join = [](std::vector<List>& lists) {
    List all;
    for (List& list : lists) std::ranges::move(list, std::back_inserter(all));
    return all;
  };
  return job.sliding->join([held](State& state) { return std::move(held(state)); }, join)
      .gather([](List& all) { return std::move(all); })
      .index;
}

}  // namespace engine
