#include "launcher/errand_queue.hpp"

#include "protocol/timeouts.hpp"

namespace bw {
namespace {

constexpr std::uint64_t greeting = 0;
constexpr std::uint64_t max_bytes_of_a_node = 32 << 20;
constexpr std::size_t max_nodes_of_an_errand = 3;
constexpr std::size_t errands_timed = 16;
// A node that has been silent for this many times the patience is no longer waited for.
constexpr int times_until_given_up = 3;

}  // namespace

Duration ErrandQueue::Runner::silence(Time now) const {
  if (has_failed) return Duration::max();
  Duration longest{};
  for (const auto& [serial, asked] : unanswered) longest = std::max(longest, now - asked.at);
  return longest;
}

bool ErrandQueue::Runner::has_room_for(std::uint64_t memory_bytes) const {
  if (unanswered.empty()) return true;
  for (const auto& [serial, asked] : unanswered) memory_bytes += asked.memory_bytes;
  return !unanswered.contains(greeting) && unanswered.size() < ErrandWanted::max_at_once &&
         memory_bytes <= max_bytes_of_a_node;
}

void ErrandQueue::set_nodes(const std::set<Address>& nodes, Time now) {
  std::erase_if(runners_, [&](const auto& entry) {
    return entry.second.has_failed || !nodes.contains(entry.first);
  });
  for (const Address& node : nodes) {
    if (runners_.try_emplace(node, Runner{{{greeting, {now}}}}).second) send_(node, greeting);
  }
  tick(now);
}

bool ErrandQueue::has_nodes(Time now) const {
  const Duration limit = times_until_given_up * patience();
  return std::ranges::any_of(runners_, [&](auto& one) { return one.second.silence(now) < limit; });
}

void ErrandQueue::add(std::uint64_t serial, std::uint64_t memory_bytes, Time now) {
  errands_[serial] = {serial, memory_bytes};
  tick(now);
}

// After a failure the writer tries by itself, and so learns of any true cause, like a lost piece.
void ErrandQueue::on_done(ErrandDone done, Time now) {
  const bool is_first = errands_.erase(done.serial) > 0;
  if (const auto runner = runners_.find(done.from); runner != runners_.end()) {
    const auto asked = runner->second.unanswered.extract(done.serial);
    if (asked && is_first && done.result) recent_.push_back(now - asked.mapped().at);
    if (recent_.size() > errands_timed) recent_.pop_front();
    if (!done.result) runner->second.has_failed = true;
  }
  if (is_first) finish_(done.serial, std::move(done.result));
  tick(now);
}

void ErrandQueue::on_broken(const Address& node, Time now) {
  if (const auto runner = runners_.find(node); runner != runners_.end())
    runner->second.has_failed = true;
  tick(now);
}

void ErrandQueue::tick(Time now) {
  if (errands_.empty()) return;
  const Duration limit = patience();
  const bool is_anyone_left = has_nodes(now);
  bool is_anyone_idle = true;
  for (auto next = errands_.begin(); next != errands_.end();) {
    const auto here = next++;
    Errand& errand = here->second;
    if (awaits_any(errand, limit, now)) continue;
    if (is_anyone_left && errand.asked.size() < max_nodes_of_an_errand) {
      is_anyone_idle = is_anyone_idle && ask_idlest(errand, now);
    } else if (!awaits_any(errand, times_until_given_up * limit, now)) {
      finish_(errands_.extract(here).key(), std::nullopt);
    }
  }
}

// It follows the store's speed, so that a slow store is not given every errand twice.
Duration ErrandQueue::patience() const {
  if (recent_.empty()) return Timeouts::role_timeout;
  return std::max(Timeouts::role_timeout / 4, 3 * std::ranges::max(recent_));
}

bool ErrandQueue::awaits_any(const Errand& errand, Duration max_silence, Time now) const {
  return std::ranges::any_of(errand.asked, [&](const Address& node) {
    const auto runner = runners_.find(node);
    return runner != runners_.end() && runner->second.unanswered.contains(errand.serial) &&
           runner->second.silence(now) < max_silence;
  });
}

// Among equals they take turns, so that all handle about as many bytes.
bool ErrandQueue::ask_idlest(Errand& errand, Time now) {
  const Duration limit = patience();
  const auto load = [](const Runner& one) { return std::pair(one.unanswered.size(), one.turn); };
  std::pair<const Address, Runner>* idlest = nullptr;
  for (auto& entry : runners_) {
    const Runner& runner = entry.second;
    if (runner.silence(now) >= limit || !runner.has_room_for(errand.memory_bytes)) continue;
    if (idlest == nullptr || load(runner) < load(idlest->second)) idlest = &entry;
  }
  if (idlest == nullptr) return false;
  idlest->second.unanswered[errand.serial] = {now, errand.memory_bytes};
  idlest->second.turn = ++turns_;
  errand.asked.push_back(idlest->first);
  send_(idlest->first, errand.serial);
  return true;
}

}  // namespace bw
