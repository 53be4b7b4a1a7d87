#include "protocol/segments/dealing.hpp"

#include <cmath>

#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

// A segment's windows are finished one after another, so it is not spread over more lanes.
constexpr std::int64_t max_lanes_for_a_segment = 4;
constexpr std::int64_t max_segment_windows = 256;
// A machine is dealt at most this many segments for each lane at once, to reach the next cut.
constexpr std::int64_t max_segments_to_a_cut = 32;
constexpr std::int64_t turns_without_queues = 4;

std::int64_t machines_per_window(const ClusterSnapshot& cluster, Hands& hands) {
  return std::min<std::int64_t>(cluster.plan.slide->hints.machines_per_window,
                                std::ssize(hands.all()));
}

// A machine's first windows may have been easy ones, so this starts small.
std::int64_t windows_in_segment_time(const ClusterSnapshot& cluster, const Hand& hand) {
  return std::min(std::lround(hand.rate() * Seconds(cluster.settings.timeouts.segment()).count()),
                  hand.windows_timed);
}

// A segment's windows stay in memory until it is accepted, and the next is computed meanwhile. So
// it may take half of the room.
std::int64_t windows_in_segment_room(const ClusterSnapshot& cluster, const Hand& hand) {
  const std::uint64_t room = cluster.settings.max_waiting_bytes * hand.lanes / 2;
  return hand.window_bytes == 0 ? INT64_MAX : static_cast<std::int64_t>(room / hand.window_bytes);
}

// A machine has a window for each lane, and enough more to last until it is next heard and
// answered.
std::int64_t wanted_in_hand(const ClusterSnapshot& cluster, const Hand& hand) {
  const std::int64_t queued = std::max<std::int64_t>(2 * windows_in_segment_time(cluster, hand),
                                                     cluster.plan.slide->hints.windows_ahead);
  return hand.lanes + std::clamp(queued, hand.lanes, 2 * max_segment_windows * hand.lanes);
}

class NewSegments {
 public:
  NewSegments(const ClusterSnapshot& cluster, SegmentTable& table, Hands& hands)
      : cluster_(cluster), table_(table), hands_(hands) {}

  // Windows go to teams if they must, or if there are far fewer of them than idle machines.
  void deal_to_teams() {
    const std::vector<Hand*> idle = hands_.idle(/*needs_room=*/!table_.open().empty());
    const std::int64_t least = machines_per_window(cluster_, hands_);
    for (std::span rest(idle); undealt() > 0 && !rest.empty() && std::ssize(rest) >= least;) {
      const std::int64_t spare =
          std::min<std::int64_t>(std::ssize(rest) / undealt(), cluster_.block_count());
      const bool pays = spare > 1 && does_team_pay(rest.first(spare), cluster_.block_count());
      const std::int64_t size = std::max(least, pays ? spare : 1);
      if (size < 2) return;
      const std::int64_t first = table_.end();
      table_.add_segment(first + 1);
      hands_.deal(first, first + 1, rest.first(size));
      rest = rest.subspan(size);
    }
  }

  void fill_idle_lanes() {
    std::vector<Hand*> takers;
    std::int64_t lanes = 0;
    for (Hand& hand : hands_.all()) {
      if (hand.idle_lanes() == 0 || !(hand.has_room() || table_.open().empty())) continue;
      takers.push_back(&hand);
      lanes += hand.idle_lanes();
    }
    std::ranges::stable_sort(takers, {}, &Hand::turn);
    for (Hand* hand : takers) {
      const std::int64_t idle = hand->idle_lanes();
      deal_run(*hand, std::min(idle, divide_up(undealt() * idle, lanes)));
      lanes -= idle;
    }
  }

  // The last windows are in nobody's queue. They go to whoever is idle first.
  //
  // If windows are long and nothing is read ahead, a queue saves only a round trip for each. But a
  // slow machine's queue holds up the output for a whole further turn, which only a long job makes
  // up for. So such a job has no queues in its last few turns.
  void fill_queues() {
    std::int64_t lanes = 0;
    for (const Hand& hand : hands_.all()) lanes += hand.lanes;
    const detail::Slide& slide = *cluster_.plan.slide;
    const bool needs_queues = slide.look_ahead || slide.hints.windows_ahead > 0 ||
                              hands_.all().size() == 1 || undealt() > turns_without_queues * lanes;
    for (Hand& hand : hands_.all()) {
      if (!needs_queues && hand.turn() > Timeouts::long_window) continue;
      const std::int64_t lacking = wanted_in_hand(cluster_, hand) - hand.uncomputed;
      if (lacking > 0 && hand.has_room() && !hand.is_in_team)
        deal_run(hand, std::min(std::max(lacking, hand.lanes), share_of(hand)));
    }
  }

 private:
  std::int64_t undealt() const { return cluster_.plan.decomposition.window_count() - table_.end(); }

  std::int64_t share_of(const Hand& hand) const {
    constexpr double rounding_error = 1e-6;
    return static_cast<std::int64_t>(hands_.fair_share(hand) + rounding_error);
  }

  // Segments shrink near the end, so that the machines can end together.
  std::int64_t length_for(const Hand& hand) const {
    if (cluster_.plan.slide->hints.machines_per_window > 1) return 1;
    const std::int64_t side_by_side = divide_up(hand.lanes, max_lanes_for_a_segment);
    const std::int64_t length =
        std::min({windows_in_segment_time(cluster_, hand), windows_in_segment_room(cluster_, hand),
                  (share_of(hand) + hand.uncomputed) / 4});
    return std::clamp<std::int64_t>(length / side_by_side, 1, max_segment_windows);
  }

  // Deals at least so many consecutive windows, if there are that many. The run ends at a cut if
  // the machine's share reaches that far, so that no other machine needs the same chunks.
  void deal_run(Hand& hand, std::int64_t windows) {
    if (windows <= 0 || undealt() == 0) return;
    const std::int64_t length = length_for(hand);
    const std::int64_t total = table_.end() + undealt();
    std::int64_t end = table_.end() + divide_up(windows, length) * length;
    if (const std::vector<std::int64_t>& cuts = cluster_.plan.slide->hints.cuts; !cuts.empty()) {
      const auto cut = std::ranges::lower_bound(cuts, table_.end() + windows);
      const std::int64_t most =
          std::min(share_of(hand), max_segments_to_a_cut * length * hand.lanes);
      end = std::min(cut == cuts.end() ? total : *cut, std::max(end, table_.end() + most));
    }
    end = std::min(end, total);
    const std::int64_t every = cluster_.settings.commit_every;
    for (std::int64_t first = table_.end(); first < end; first = table_.end()) {
      const std::int64_t next_commit = every > 0 ? (first / every + 1) * every : end;
      table_.add_segment(std::min({first + length, next_commit, end}));
      hands_.deal(first, table_.end(), &hand);
    }
  }

  const ClusterSnapshot& cluster_;
  SegmentTable& table_;
  Hands& hands_;
};

// The first window whose segment may need another attempt. A silent machine's accepted segments are
// lost too if it is evicted, and the output could then not grow until they had been computed again.
std::int64_t first_at_risk(const SegmentTable& table, const Hands& hands) {
  std::int64_t first = table.frontier();
  for (const auto& [machine, accepted] : table.accepted()) {
    if (!hands.answers(machine)) first = std::min(first, accepted.front().first);
  }
  return first;
}

}  // namespace

std::int64_t deal_lost_segments(const ClusterSnapshot& cluster, const SegmentTable& table,
                                Hands& hands) {
  const std::int64_t machines = machines_per_window(cluster, hands);
  std::int64_t dealt = 0;
  const SegmentTable::Segments& segments = table.segments();
  const auto lowest =
      segments.lower_bound(machines > 1 ? table.frontier() : first_at_risk(table, hands));
  for (const auto& [first, segment] : std::ranges::subrange(lowest, segments.end())) {
    const auto& attempts = segment.attempts;
    for (const SegmentTable::Attempt& attempt : attempts) {
      Hand* hand = hands.find(attempt.machine);
      if (hand != nullptr && attempt.report.stage == AttemptReport::Stage::queued)
        hand->free_in += hand->window_time * (segment.end - first) / hand->cores;
    }
    if (std::ranges::any_of(attempts, [&](const auto& one) { return hands.is_alive(one); }))
      continue;
    const bool is_lowest = first == table.frontier();
    if (machines > 1) {
      const std::vector<Hand*> idle = hands.idle(/*needs_room=*/!is_lowest);
      if (std::ssize(idle) < machines) break;
      hands.deal(first, segment.end, std::span(idle).first(machines));
      dealt += segment.end - first;
      continue;
    }
    // A machine works on its lowest windows first, so this goes ahead of whatever it has queued.
    // A queue that an earlier loss has put off in that way should not be put off again.
    const auto done_after = [&](const Hand* hand) {
      const std::int64_t excess = hand->turn() > Timeouts::long_window
                                      ? hand->uncomputed - wanted_in_hand(cluster, *hand)
                                      : 0;
      return hand->free_in + hand->turn() + hand->time_alone() * std::max<std::int64_t>(excess, 0);
    };
    Hand* best = nullptr;
    hands.for_each([&](Hand& hand) {
      const bool has_room = hand.has_room() && hand.uncomputed < 2 * wanted_in_hand(cluster, hand);
      if (hand.is_in_team || !(has_room || is_lowest)) return;
      if (best == nullptr || done_after(&hand) < done_after(best)) best = &hand;
    });
    if (best == nullptr) break;
    hands.deal(first, segment.end, best);
    best->free_in += best->window_time * (segment.end - first) / best->cores;
    dealt += segment.end - first;
  }
  return dealt;
}

void deal_new_segments(const ClusterSnapshot& cluster, SegmentTable& table, Hands& hands) {
  NewSegments segments(cluster, table, hands);
  segments.deal_to_teams();
  if (machines_per_window(cluster, hands) > 1) return;
  segments.fill_idle_lanes();
  segments.fill_queues();
}

}  // namespace bw
