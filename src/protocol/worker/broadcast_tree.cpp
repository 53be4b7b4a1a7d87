#include "protocol/worker/broadcast_tree.hpp"

#include <algorithm>

namespace bw {

void BroadcastTree::on_epoch(const Placement& placement, WorkerId self, BlockId root, Epoch known) {
  placement_ = &placement;
  self_ = self;
  relays_ = {placement.find(root).worker};
  std::set<MachineId> relayed{relays_[0].machine};
  for (const Placement::Range& range : placement.ranges) {
    if (relayed.insert(range.worker.machine).second) relays_.push_back(range.worker);
  }
  own_relay_ = std::ranges::find(relays_, self.machine, &WorkerId::machine) - relays_.begin();

  for (const auto& [round, value] : values_) {
    if (placement.find(value.source.value_or(root)).since > known) unconfirmed_.insert(round);
  }
  for (const auto& [round, request] : std::exchange(asked_, {})) need(request.wanted);
  for (const Round round : unconfirmed_) {
    need({round, fan_out_for_small_values, values_.at(round).source});
  }
}

// A relay's parent is always an earlier relay, so there is no cycle even if workers disagree about
// the fan-out.
std::optional<WorkerId> BroadcastTree::parent(const ValueWanted& wanted) const {
  if (wanted.source) {
    const WorkerId worker = placement_->find(*wanted.source).worker;
    return worker != self_ ? std::optional(worker) : std::nullopt;
  }
  if (self_ != relays_.at(own_relay_)) return relays_[own_relay_];
  if (own_relay_ == 0) return std::nullopt;
  return relays_[(own_relay_ - 1) / std::max(wanted.fan_out, 1U)];
}

void BroadcastTree::need(const ValueWanted& wanted) {
  if (has_confirmed(wanted.round) || asked_.contains(wanted.round)) return;
  asked_[wanted.round].wanted = wanted;
  if (const std::optional<WorkerId> above = parent(wanted)) send_(*above, wanted);
}

const Bytes* BroadcastTree::find(Round round) const {
  // There may be many thousands, and nearly all questions are about the latest or the next.
  if (values_.empty()) return nullptr;
  const auto& [newest, value] = *values_.rbegin();
  if (round >= newest) return round == newest ? &value.bytes : nullptr;
  const auto found = values_.find(round);
  return found == values_.end() ? nullptr : &found->second.bytes;
}

bool BroadcastTree::on_wanted(WorkerId child, const ValueWanted& wanted) {
  if (wanted.round <= forgotten_) return false;
  if (has_confirmed(wanted.round)) {
    give({&child, 1}, wanted.round, values_.at(wanted.round).bytes);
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
  auto& [wanted, children, chunks] = asked->second;
  // A missing chunk means that the connection broke. That leads to a new epoch, in which this
  // worker asks again.
  if (given.offset != chunks.size() * chunk_bytes_) return true;
  chunks.push_back(given);
  if (given.is_last) {
    std::vector<Bytes> parts;
    for (const ValueGiven& chunk : chunks) parts.push_back(chunk.value);
    if (!keep(given.round, Bytes::joined(parts), wanted.source)) return false;
  }
  for (const WorkerId child : children) send_(child, given);
  if (given.is_last) asked_.erase(asked);
  return true;
}

bool BroadcastTree::on_made(Round round, const Bytes& value, std::optional<BlockId> source) {
  if (has_confirmed(round)) return true;  // Another source has been quicker.
  if (!keep(round, value, source)) return false;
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

bool BroadcastTree::keep(Round round, const Bytes& value, std::optional<BlockId> source) {
  const bool is_new = find(round) == nullptr;
  const auto known = values_.try_emplace(values_.end(), round, Value{value, source});
  if (is_new) bytes_ += value.size();
  if (!is_new && known->second.bytes != value) return false;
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
    bytes_ -= values_.begin()->second.bytes.size();
    values_.erase(values_.begin());
  }
}

}  // namespace bw
