#include "protocol/segments/hands.hpp"

#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

// With so many open segments, a machine works on while a dead one is noticed, and while one that is
// several times as slow gets through its queue.
constexpr std::int64_t max_open_segments = 32;
constexpr std::int64_t more_for_each_lane = 16;

}  // namespace

Seconds Hand::time_for(std::int64_t windows) const { return turn() * divide_up(windows, lanes); }

bool Hand::has_room() const {
  return !is_full && open < max_open_segments + more_for_each_lane * lanes;
}

Seconds time_as_team(std::span<Hand* const> team, std::int64_t blocks) {
  std::int64_t cores = 0;
  for (const Hand* hand : team) cores += hand->cores;
  const Hand* slowest = std::ranges::max(team, {}, &Hand::window_time);
  return slowest->window_time / std::min(cores, blocks) +
         Timeouts::team_cost(slowest->time_alone());
}

bool does_team_pay(std::span<Hand* const> team, std::int64_t blocks) {
  constexpr double min_speedup = 1.4;
  return time_as_team(team, blocks) * min_speedup < team.front()->time_alone();
}

Hands::Hands(const ClusterSnapshot& cluster, SegmentTable& table, const Burdens& burdens)
    : cluster_(cluster), table_(table) {
  std::vector<Seconds> times;
  for (const Capacity one : capacities(cluster, cluster.view, cluster.record.health, burdens)) {
    const Member& member = cluster.view.member(one.machine);
    const PeerState* peer = cluster.replicas.peer(one.machine);
    if (!answers(one.machine) || !cluster.may_work(one.machine)) continue;
    const bool has_role =
        member.node.instance == cluster.view.coordinator.instance ||
        (!burdens.output_replicas.empty() && burdens.output_replicas.front() == one.machine);
    if (one.speed == 0 && has_role) continue;
    const Heartbeat& heartbeat = *peer->heartbeat;
    if (heartbeat.incarnation != member.worker_group.incarnation || heartbeat.progress.failure)
      continue;
    const std::int64_t cores = usable_cores(member.worker_group);
    std::vector<Hand>& kind = one.speed > 0 ? hands_ : standbys_;
    kind.push_back({.machine = one.machine,
                    .cores = cores,
                    .lanes = count_lanes(cluster.plan, cores),
                    .window_time = Seconds(heartbeat.slide.window_seconds),
                    .windows_timed = heartbeat.slide.windows_timed,
                    .window_bytes = heartbeat.slide.window_bytes,
                    .is_full = heartbeat.slide.is_full});
    if (heartbeat.slide.window_seconds > 0) times.push_back(kind.back().window_time);
  }
  if (!times.empty()) {
    const auto median = times.begin() + (std::ssize(times) - 1) / 2;
    std::ranges::nth_element(times, median);
    typical_ = *median;
  }
  for_each([&](Hand& hand) {
    if (hand.window_time == Seconds()) hand.window_time = typical_.value_or(1min);
  });
  double rate = 0;
  for (const Hand& hand : hands_) rate += hand.rate();

  std::int64_t left = cluster.plan.decomposition.window_count() - table.end();
  for (const auto& [first, segment] : table.open()) {
    std::int64_t uncomputed = segment.end - first;
    for (const SegmentTable::Attempt& attempt : segment.attempts) {
      uncomputed = std::min(uncomputed, attempt.count_uncomputed());
      count_in_hand(attempt);
    }
    left += uncomputed;
  }
  for (const SegmentTable::Attempt* reserve : table.reserves()) count_in_hand(*reserve);
  for_each([](Hand& hand) {
    if (hand.idle_lanes() > 0 || hand.free_in == Seconds::max()) hand.free_in = {};
  });
  if (rate > 0) seconds_left_ = static_cast<double>(left) / rate;
}

void Hands::count_in_hand(const SegmentTable::Attempt& attempt) {
  for (const WorkerId worker : attempt.team) {
    if (Hand* hand = find(worker.machine)) hand->is_in_team = true;
  }
  if (Hand* hand = find(attempt.machine)) {
    hand->uncomputed += attempt.count_uncomputed();
    ++hand->open;
    if (attempt.report.stage == AttemptReport::Stage::begun) {
      hand->free_in =
          std::min<Seconds>(hand->free_in, abs(hand->turn() - (cluster_.now - attempt.changed_at)));
    }
  }
}

Hand* Hands::find(MachineId machine) {
  for (std::vector<Hand>* kind : {&hands_, &standbys_}) {
    const auto hand = std::ranges::lower_bound(*kind, machine, {}, &Hand::machine);
    if (hand != kind->end() && hand->machine == machine) return &*hand;
  }
  return nullptr;
}

std::vector<Hand*> Hands::idle(bool needs_room) {
  std::vector<Hand*> found;
  for (Hand& hand : hands_) {
    // A full machine begins nothing of its queue, so it would never come to be idle.
    const bool is_stalled = hand.is_full && !hand.is_in_team;
    if (needs_room ? hand.is_idle() && hand.has_room() : hand.is_idle() || is_stalled)
      found.push_back(&hand);
  }
  std::ranges::stable_sort(found, std::greater(), &Hand::rate);
  return found;
}

double Hands::fair_share(const Hand& hand) const {
  return std::max(seconds_left_ * hand.rate() - static_cast<double>(hand.uncomputed), 0.0);
}

// A second attempt is cheap, so it is made long before the machine would be evicted. Until it is
// finished nothing later can be committed, and the next death would cost all the more.
bool Hands::answers(MachineId machine) const {
  const PeerState* peer = cluster_.replicas.peer(machine);
  return peer != nullptr && !cluster_.seems_dead(*peer);
}

bool Hands::is_alive(const SegmentTable::Attempt& attempt) const {
  return answers(attempt.machine) &&
         std::ranges::all_of(attempt.team, [&](WorkerId one) { return answers(one.machine); });
}

// Each machine of a team has some workers in it, and each worker has some blocks.
void Hands::deal(std::int64_t first, std::int64_t end, std::span<Hand* const> hands) {
  hands = hands.first(std::min<std::size_t>(hands.size(), cluster_.block_count()));
  std::vector<WorkerId> team;
  for (Hand* hand : hands.size() > 1 ? hands : std::span<Hand* const>()) {
    hand->is_in_team = true;
    const std::int64_t workers = std::min(hand->cores, cluster_.block_count() / std::ssize(hands));
    for (std::int64_t slot = 0; slot < workers; ++slot)
      team.push_back({hand->machine, static_cast<std::uint16_t>(slot)});
  }
  hands.front()->uncomputed += end - first;
  ++hands.front()->open;
  table_.add_attempt(first, hands.front()->machine, std::move(team), cluster_);
}

}  // namespace bw
