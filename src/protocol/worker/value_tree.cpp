#include "protocol/worker/value_tree.hpp"

#include <algorithm>

namespace bw {
namespace {

constexpr std::size_t machines_below_each = 8;

std::optional<WorkerId> parent_of(WorkerId self, WorkerId top, const Placement& placement) {
  std::map<MachineId, WorkerId> relay_on{{top.machine, top}};
  for (const Placement::Run& run : placement.runs)
    relay_on.try_emplace(run.worker.machine, run.worker);
  if (self != relay_on.at(self.machine)) return relay_on.at(self.machine);
  if (self == top) return std::nullopt;

  std::vector<WorkerId> heap{top};
  for (const auto& [machine, relay] : relay_on) {
    if (relay != top) heap.push_back(relay);
  }
  const std::size_t index = std::ranges::find(heap, self) - heap.begin();
  return heap[(index - 1) / machines_below_each];
}

}  // namespace

void ValueTree::on_epoch(const Placement& placement, WorkerId self, BlockId root,
                         bool root_is_restored) {
  parent_ = parent_of(self, placement.find(root).worker, placement);
  if (root_is_restored) {
    for (const auto& [round, value] : values_) unconfirmed_.insert(round);
  }
  for (const auto& [round, children] : std::exchange(asked_, {})) need(round);
  for (const Round round : unconfirmed_) need(round);
}

void ValueTree::need(Round round) {
  if (has_confirmed(round)) return;
  if (asked_.try_emplace(round).second && parent_) send_(*parent_, ValueWanted{round});
}

const Bytes* ValueTree::find(Round round) const {
  const auto found = values_.find(round);
  return found == values_.end() ? nullptr : &found->second;
}

bool ValueTree::on_wanted(WorkerId child, Round round) {
  if (round <= forgotten_) return false;
  if (has_confirmed(round)) {
    send_(child, ValueGiven{round, values_.at(round)});
  } else {
    need(round);
    asked_.at(round).push_back(child);
  }
  return true;
}

bool ValueTree::on_given(Round round, const Bytes& value) {
  const auto [known, is_new] = values_.try_emplace(round, value);
  if (is_new) bytes_ += value.size();
  if (!is_new && known->second != value) return false;
  unconfirmed_.erase(round);
  if (const auto waiting = asked_.extract(round)) {
    for (const WorkerId child : waiting.mapped()) send_(child, ValueGiven{round, value});
  }
  return true;
}

void ValueTree::forget_through(Round round) {
  if (!unconfirmed_.empty()) round = std::min(round, *unconfirmed_.begin() - 1);
  forgotten_ = std::max(forgotten_, round);
  while (!values_.empty() && values_.begin()->first <= round) {
    bytes_ -= values_.begin()->second.size();
    values_.erase(values_.begin());
  }
}

}  // namespace bw
