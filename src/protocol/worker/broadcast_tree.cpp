#include "protocol/worker/broadcast_tree.hpp"

#include <algorithm>

namespace bw {

void BroadcastTree::on_epoch(const Placement& placement, WorkerId self, BlockId root,
                             bool root_is_restored) {
  self_ = self;
  relays_ = {placement.find(root).worker};
  std::set<MachineId> relayed{relays_[0].machine};
  for (const Placement::Range& run : placement.ranges) {
    if (relayed.insert(run.worker.machine).second) relays_.push_back(run.worker);
  }
  own_relay_ = std::ranges::find(relays_, self.machine, &WorkerId::machine) - relays_.begin();

  if (root_is_restored) {
    for (const auto& [round, value] : values_) unconfirmed_.insert(round);
  }
  for (const auto& [round, request] : std::exchange(asked_, {})) need({round, request.fan_out});
  for (const Round round : unconfirmed_) need({round, fan_out_for_small_values});
}

// A relay's parent is always an earlier relay, so there is no cycle even if workers disagree about
// the fan-out.
std::optional<WorkerId> BroadcastTree::parent(std::uint32_t fan_out) const {
  if (self_ != relays_.at(own_relay_)) return relays_[own_relay_];
  if (own_relay_ == 0) return std::nullopt;
  return relays_[(own_relay_ - 1) / std::max(fan_out, 1U)];
}

void BroadcastTree::need(const ValueWanted& wanted) {
  if (has_confirmed(wanted.round) || asked_.contains(wanted.round)) return;
  asked_[wanted.round].fan_out = wanted.fan_out;
  if (const std::optional<WorkerId> above = parent(wanted.fan_out)) send_(*above, wanted);
}

const Bytes* BroadcastTree::find(Round round) const {
  const auto found = values_.find(round);
  return found == values_.end() ? nullptr : &found->second;
}

bool BroadcastTree::on_wanted(WorkerId child, const ValueWanted& wanted) {
  if (wanted.round <= forgotten_) return false;
  if (has_confirmed(wanted.round)) {
    give({&child, 1}, wanted.round, values_.at(wanted.round));
    return true;
  }
  need(wanted);
  Request& request = asked_.at(wanted.round);
  request.children.push_back(child);
  for (const ValueGiven& chunk : request.chunks) send_(child, chunk);
  return true;
}

bool BroadcastTree::on_given(const ValueGiven& given) {
  const auto asked = asked_.find(given.round);
  if (asked == asked_.end()) return true;
  auto& [fan_out, children, chunks] = asked->second;
  // A missing chunk means that the connection broke. That leads to a new epoch, in which this
  // worker asks again.
  if (given.offset != chunks.size() * chunk_bytes_) return true;
  chunks.push_back(given);
  if (given.is_last) {
    std::vector<Bytes> parts;
    for (const ValueGiven& chunk : chunks) parts.push_back(chunk.value);
    if (!keep(given.round, Bytes::joined(parts))) return false;
  }
  for (const WorkerId child : children) send_(child, given);
  if (given.is_last) asked_.erase(asked);
  return true;
}

bool BroadcastTree::on_made(Round round, const Bytes& value) {
  if (!keep(round, value)) return false;
  if (const auto asked = asked_.extract(round)) give(asked.mapped().children, round, value);
  return true;
}

void BroadcastTree::give(std::span<const WorkerId> children, Round round,
                         const Bytes& value) const {
  for (std::uint64_t offset = 0; offset == 0 || offset < value.size(); offset += chunk_bytes_) {
    const std::uint64_t size = std::min(chunk_bytes_, value.size() - offset);
    const ValueGiven chunk{round, value.slice(offset, size), offset, offset + size == value.size()};
    for (const WorkerId child : children) send_(child, chunk);
  }
}

bool BroadcastTree::keep(Round round, const Bytes& value) {
  const auto [known, is_new] = values_.try_emplace(round, value);
  if (is_new) bytes_ += value.size();
  if (!is_new && known->second != value) return false;
  unconfirmed_.erase(round);
  return true;
}

void BroadcastTree::forget_taken_through(Round round) {
  if (last_merged_ > Round()) forget_through(std::min(round, last_merged_ - 1));
}

void BroadcastTree::forget_through(Round round) {
  if (!unconfirmed_.empty()) round = std::min(round, *unconfirmed_.begin() - 1);
  forgotten_ = std::max(forgotten_, round);
  while (!values_.empty() && values_.begin()->first <= round) {
    bytes_ -= values_.begin()->second.size();
    values_.erase(values_.begin());
  }
}

}  // namespace bw
