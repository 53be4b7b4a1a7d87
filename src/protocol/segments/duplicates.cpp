#include <fmt/format.h>
#include "protocol/trial.hpp"

#include "protocol/segments/dealing.hpp"
#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

constexpr std::size_t max_attempts = 4;
constexpr std::int64_t max_machines_in_a_team = 16;
constexpr double min_speedup = 1.5;

struct Laggard {
  std::int64_t first = 0;
  const SegmentTable::Segment* segment = nullptr;
  Seconds time_left{};
};

// An attempt that is far overdue is expected to take as long again.
Seconds time_left(Seconds expected, Seconds spent) {
  const double far_overdue = TRIAL('f')?1.15:1.4;
  return !TRIAL('u') && spent > expected * far_overdue + Timeouts::deal_cost ? spent : std::chrono::abs(expected - spent);
}

// Returns the open segments that are worth another attempt: the lowest, and then the others by how
// long they will take yet.
std::vector<Laggard> find_laggards(const ClusterSnapshot& cluster, const SegmentTable& table,
                                   Hands& hands) {
  const Hand usual{.machine = {}, .window_time = *hands.typical_window_time()};
  std::vector<std::int64_t> ahead(cluster.view.members.size());  // windows, on each machine
  std::vector<Laggard> laggards;
  for (const auto& [first, segment] : table.open()) {
    const bool is_lowest = first == table.frontier();
    Seconds least = Seconds::max();
    for (const SegmentTable::Attempt& attempt : segment.attempts) {
      const Hand* hand = hands.find(attempt.machine);
      const std::int64_t windows = ahead[attempt.machine.value] += attempt.count_uncomputed();
      const Seconds expected =
          attempt.team.empty()
              ? (hand != nullptr ? *hand : usual).time_for(windows)
              : usual.window_time / attempt.team.size() + Timeouts::team_cost(usual.window_time);
      Seconds left = time_left(expected, cluster.now - attempt.changed_at);
      // Once computed, a segment waits for those before it, or else for its own machine or link.
      if (attempt.is_computed()) {
        const Duration waited = cluster.now - std::max(attempt.changed_at, table.advanced_at());
        left = is_lowest && !attempt.is_finished() ? waited - Timeouts::long_callback : 0s;
      }
      if (hands.is_alive(attempt)) least = std::min(least, left);
    }
    if (least > Timeouts::deal_cost && segment.attempts.size() < max_attempts)
      laggards.push_back({first, &segment, least});
  }
  std::ranges::stable_sort(laggards, std::greater(), [&](const Laggard& one) {
    return std::pair(one.first == table.frontier(), one.time_left);
  });
  return laggards;
}

// The first `size` of the free machines that may take the segment, or as many as there are.
std::vector<Hand*> choose_team(std::span<Hand* const> free, const Laggard& laggard, bool is_lowest,
                               std::int64_t size) {
  std::vector<Hand*> team;
  for (Hand* hand : free) {
    if (std::ssize(team) == size) break;
    if ((size == 1 ? hand->idle_lanes() > 0 : hand->is_idle()) && (is_lowest || hand->has_room()) &&
        std::ranges::count(laggard.segment->attempts, hand->machine,
                           &SegmentTable::Attempt::machine) == 0)
      team.push_back(hand);
  }
  return team;
}

Seconds time_for(std::span<Hand* const> team, std::int64_t windows, std::int64_t blocks) {
  return team.size() == 1 ? team.front()->time_for(windows) : time_as_team(team, blocks);
}

}  // namespace

std::int64_t deal_duplicates(const ClusterSnapshot& cluster, const SegmentTable& table,
                             Hands& hands, Host& host) {
  std::vector<Hand*> free;
  for (Hand& hand : hands.all()) {
    if (hand.idle_lanes() > 0) free.push_back(&hand);
  }
  if (free.empty() || !hands.typical_window_time()) return 0;
  std::ranges::stable_sort(free, {}, &Hand::turn);

  const std::vector<Laggard> laggards = find_laggards(cluster, table, hands);
  const std::int64_t idle = std::ranges::count_if(free, &Hand::is_idle);
  const std::int64_t least = cluster.plan.slide->hints.machines_per_window;
  std::int64_t dealt = 0;
  for (const Laggard& laggard : laggards) {
    const std::int64_t windows = laggard.segment->end - laggard.first;
    const std::int64_t spare = std::min(idle / std::ssize(laggards), max_machines_in_a_team);
    std::vector<Hand*> team = choose_team(free, laggard, laggard.first == table.frontier(),
                                                std::max({least, windows == 1 ? spare : 1, 1L}));
    if (least <= 1 && team.size() > 1 && !does_team_pay(team, cluster.block_count())) team.resize(1);
    if (!team.empty() && std::ssize(team) >= least &&
        laggard.time_left >
            time_for(team, windows, cluster.block_count()) * (TRIAL('1')?1.2:TRIAL('2')?1.0:min_speedup) + Timeouts::deal_cost) {
      host.note(Event::duplicate, fmt::format("{} more machines try the segment from window {}",
                                              team.size(), laggard.first));
      hands.deal(laggard.first, laggard.segment->end, team);
      dealt += windows;
    } else if (&laggard != laggards.data()) {
      continue;
    }
    std::erase_if(free, [](const Hand* one) { return one->idle_lanes() == 0 || !one->has_room(); });
  }
  return dealt;
}

}  // namespace bw
