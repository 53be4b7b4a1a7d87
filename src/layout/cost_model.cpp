#include "layout/cost_model.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace bw {
namespace {

// Through shared memory, between workers that poll for their messages.
constexpr NetworkSpeed inside_machine{5e-6, 1e-6, 2e9, 3e9};
constexpr double block_round_seconds = 40e-9;  // every block passes through every round
// Sending a message costs this share more than `message_seconds`, and receiving one this much less.
constexpr double sending_excess = 0.7;
constexpr double envelope_seconds = 100e-9;
constexpr double copy_seconds_per_byte = 0.1e-9;
constexpr double guessed_combine_seconds_per_byte = 0.2e-9;

// Values that wait for their fold leave the cache, and then need fresh pages.
constexpr double cache_bytes = 1 << 20;
constexpr double cold_seconds_per_byte = 0.1e-9;
constexpr double recycled_bytes = 32 << 20;
constexpr double fresh_seconds_per_byte = 1e-9;

// In a split round every machine sends and receives at once, and each waits for the slowest.
// That multiplies the processor's time for bytes, and for messages.
constexpr double byte_congestion = 1.5;
constexpr double waiting_for_one_stream = 0.3;  // more streams fill each other's gaps
constexpr double message_congestion = 5;
constexpr double collision_share = 0.005;  // lost to each stream that competes for a full wire
// If several streams together are this much faster than one, the wire was not what held them back.
constexpr double gain_with_room_to_spare = 2.5;
// A rate below this is the wire's limit, not the processor's. Only a wire carries both ways at
// once.
constexpr double slowest_processor_bytes_per_second = 300e6;

// A few throttled streams leave the wire idle at times, and many overflow its queue all the same.
constexpr double max_throttled_bytes_on_wire = 48 << 10;
constexpr double idle_share_of_one_stream = 0.5;
constexpr double queue_bytes = 512 << 10;
constexpr double loss_penalty = 1.5;  // times the time to send the lost bytes

// Below this, splitting could save less than a noisy measurement can promise.
constexpr std::uint64_t min_split_bytes = 16 << 10;
// Splitting runs further behind its prediction than not splitting, so it must win by this much.
constexpr double split_handicap = 1.1;
constexpr std::uint32_t widest_fan_out = 64;
// Every worker of a group dials its leader, at a cost that no echo between nodes shows.
constexpr double max_workers_in_group = 64;

// A swap round multiplies the messages and the folding by the size of its groups, so it is only for
// small values and groups, and must promise a clear gain.
constexpr double max_swapped_bytes = 4 << 10;
constexpr std::uint32_t max_swap_group = 32;
constexpr double swap_handicap = 1.05;
// Every member of a group waits for the latest of the others, by about this share of the latency.
constexpr double swap_straggling = 0.5;

// One round as its busiest worker, or machine, sees it.
struct Traffic {
  double sources = 0;
  double targets = 0;
  double bytes = 0;  // each way, if there are both sources and targets
};

bool wire_is_full(const NetworkSpeed& network) {
  return network.intake_bytes_per_second <
         gain_with_room_to_spare * network.stream_bytes_per_second;
}

// Whether the wire is the limit, and holds so little that a throttled stream still fills it.
bool needs_throttle(const NetworkSpeed& network) {
  const double rate = network.intake_bytes_per_second;
  return wire_is_full(network) && rate < slowest_processor_bytes_per_second &&
         rate * 2 * network.latency_seconds < max_throttled_bytes_on_wire;
}

// The time on the wire of a split round's streams, where their bytes alone would take `seconds`.
double contended(double seconds, double streams, double envelope_bytes,
                 const NetworkSpeed& network) {
  if (!needs_throttle(network)) {
    return seconds * (1 + (wire_is_full(network) ? collision_share * streams : 0));
  }
  const double lost_bytes = streams * std::min(envelope_bytes, 2 * packet_bytes) - queue_bytes;
  return seconds * (1 + idle_share_of_one_stream / std::max(streams, 1.0)) +
         loss_penalty * std::max(lost_bytes, 0.0) / network.intake_bytes_per_second;
}

// With only sources or only targets, the costs add up. With both, which is a split round, the wire
// and the processor work at once, and the slower decides.
double seconds_for(const Traffic& traffic, const NetworkSpeed& network) {
  const double peers = traffic.sources + traffic.targets;
  const double rate = std::min(std::max(peers, 1.0) * network.stream_bytes_per_second,
                               network.intake_bytes_per_second);
  const double further_messages = std::max(traffic.sources - 1, 0.0) * (1 - sending_excess) +
                                  std::max(traffic.targets - 1, 0.0) * (1 + sending_excess);
  const double envelope_bytes = traffic.bytes / std::max({traffic.sources, traffic.targets, 1.0});
  const double filling = std::min(envelope_bytes, packet_bytes) / network.intake_bytes_per_second;
  const double latency = std::min(peers, 1.0) * network.latency_seconds + filling;
  const double messages = further_messages * network.message_seconds;
  const double on_wire = traffic.bytes / rate;
  if (traffic.sources == 0 || traffic.targets == 0) return latency + messages + on_wire;

  const double handling = 2 * traffic.bytes / std::max(rate, slowest_processor_bytes_per_second);
  const double congestion =
      byte_congestion + waiting_for_one_stream / std::max(traffic.sources, 1.0);
  const double on_processor = message_congestion * messages + congestion * handling;
  return latency +
         std::max(contended(on_wire, traffic.sources, envelope_bytes, network), on_processor);
}

// The cost of holding `bytes` at once, beyond what any way of making `result_bytes` needs.
double waiting_seconds(double bytes, double result_bytes) {
  const auto beyond = [&](double room) {
    return std::max(0.0, bytes - std::max(room, 2 * result_bytes));
  };
  return beyond(cache_bytes) * cold_seconds_per_byte +
         beyond(recycled_bytes) * fresh_seconds_per_byte;
}

bool has_room_for_group(const MergeFacts& facts, Stage stage, std::uint32_t size) {
  const double bytes = size * facts.sample.bytes_of(static_cast<double>(stage.span));
  return size <= 2 || bytes <= static_cast<double>(facts.max_group_bytes);
}

}  // namespace

std::string describe(const NetworkSpeed& network) {
  return fmt::format(
      "{:.3f} ms one way, {:.3f} ms a message, {:.0f} MB/s from one, {:.0f} from several",
      network.latency_seconds * 1e3, network.message_seconds * 1e3,
      network.stream_bytes_per_second / 1e6, network.intake_bytes_per_second / 1e6);
}

double MergeSample::exponent() const { return std::log2(std::clamp(growth, 1.0F, 2.0F)); }

double MergeSample::bytes_of(double blocks) const {
  return static_cast<double>(value_bytes) * std::pow(blocks, exponent());
}

CostModel::CostModel(const MergeFacts& facts, const NetworkSpeed& network,
                     const Placement& placement, std::span<const BlockId> order)
    : facts_(facts), network_(network), block_count_(placement.block_count()) {
  std::map<WorkerId, std::uint32_t> numbers;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> homes;  // by block
  for (const Placement::Range& run : placement.ranges) {
    const std::uint32_t worker = numbers.try_emplace(run.worker, numbers.size()).first->second;
    homes.resize(run.blocks.end.value, {worker, run.worker.machine.value});
  }
  for (std::uint32_t position = 0; position < block_count_; ++position) {
    const auto [worker, machine] = homes[order.empty() ? position : order[position].value];
    worker_at_.push_back(worker);
    machine_at_.push_back(machine);
  }
}

const CostModel::Shape& CostModel::shape(std::uint64_t span) {
  span = std::min<std::uint64_t>(span, block_count_);
  if (const auto known = shapes_.find(span); known != shapes_.end()) return known->second;
  const auto scatter = [span](const std::vector<std::uint32_t>& home_at) {
    std::vector<std::uint32_t> begun(std::ranges::max(home_at) + 1);
    std::vector<std::uint64_t> last_touched_by(begun.size(), UINT64_MAX);
    double touched = 0;  // weighted by blocks, so that a short last run counts for little
    for (std::uint64_t first = 0; first < home_at.size(); first += span) {
      ++begun[home_at[first]];
      const auto run = std::span(home_at).subspan(first, std::min(span, home_at.size() - first));
      for (const std::uint32_t home : run) {
        if (std::exchange(last_touched_by[home], first) != first) touched += run.size();
      }
    }
    return Scatter{static_cast<double>(std::ranges::max(begun)), touched / home_at.size()};
  };
  return shapes_[span] = {scatter(worker_at_), scatter(machine_at_)};
}

double CostModel::fold_seconds(double values, double bytes_each) const {
  if (values <= 1) return bytes_each * copy_seconds_per_byte;  // slices are only joined
  const MergeSample& sample = facts_.sample;
  const double per_byte = sample.combine_time.count() > 0
                              ? std::chrono::duration<double>(sample.combine_time).count() /
                                    (static_cast<double>(sample.value_bytes) + 1)
                              : guessed_combine_seconds_per_byte;
  // The sampled pair of plain values was also decoded and encoded, which a group does only once.
  const double pairs = can_split(facts_.kind) ? values - 1 : values / 2;
  return pairs * (bytes_each + 1) * per_byte;
}

// Which blocks write to which in one round, wherever they are placed.
struct CostModel::Pairing {
  Stage from;
  Stage to;
  double runs;           // that become one
  double senders;        // the blocks that share the value of a run before the round
  double receivers;      // and after it
  double bytes;          // of the value of a run before it
  double envelopes_in;   // to each receiver
  double envelopes_out;  // from each sender
  std::uint64_t reach;   // envelopes stay within runs of this many blocks
  double parties;        // and among this many of those blocks
};

CostModel::Pairing CostModel::pairing_of(Stage from, Stage to) const {
  const auto count = [&](std::uint64_t span, std::uint64_t step) {
    return std::ceil(static_cast<double>(std::min<std::uint64_t>(span, block_count_)) / step);
  };
  Pairing round{.from = from,
                .to = to,
                .runs = count(to.span, from.span),
                .senders = count(from.span, from.stride),
                .receivers = count(to.span, to.stride),
                .bytes = facts_.sample.bytes_of(count(from.span, 1))};
  round.envelopes_in = round.runs * std::max(1.0, round.senders / round.receivers);
  round.envelopes_out = std::max(1.0, round.receivers / round.senders);
  const bool folds = round.runs > 1;  // otherwise the slices of one value only change hands
  round.reach = folds ? to.span : std::max(from.stride, to.stride);
  round.parties =
      folds ? round.runs * round.senders : std::max(round.envelopes_in, round.envelopes_out);
  return round;
}

// For the envelopes that leave their home, at the home that has most of them.
double CostModel::moving_seconds(const Pairing& round, Scatter Shape::*homes,
                                 const NetworkSpeed& network) {
  const Scatter& groups = shape(round.reach).*homes;
  const double homes_in_group = std::min(groups.per_run, round.parties);
  const double max_peers = groups.max_runs * (homes_in_group - 1);
  const auto peers_and_bytes = [&](std::uint64_t stride, double envelopes, double bytes_each) {
    const double away = (shape(stride).*homes).max_runs * (1 - 1 / homes_in_group);
    return std::pair(std::min(away * envelopes, max_peers), away * bytes_each);
  };
  const auto [sources, bytes_in] = peers_and_bytes(round.to.stride, round.envelopes_in,
                                                   round.runs * round.bytes / round.receivers);
  const auto [targets, bytes_out] =
      peers_and_bytes(round.from.stride, round.envelopes_out, round.bytes / round.senders);
  const bool is_split = round.runs > 1 && round.receivers > 1;
  if (is_split) return seconds_for({sources, targets, std::max(bytes_in, bytes_out)}, network);
  if (round.receivers > round.senders) return seconds_for({0, targets, bytes_out}, network);
  // Each worker sends its own message, even if several of them are on one machine.
  const double workers = std::min(shape(round.reach).workers.per_run, round.envelopes_in);
  return seconds_for({std::max(sources, workers * (1 - 1 / homes_in_group)), 0, bytes_in}, network);
}

// What one receiver does once its envelopes are there.
double CostModel::receiving_seconds(const Pairing& round) {
  const double slice_bytes = round.bytes / round.receivers;
  const double result_bytes = facts_.sample.bytes_of(std::min<double>(round.to.span, block_count_));
  // A worker's share of one group's values is all there before any of it is folded.
  const double together = std::max(1.0, round.receivers / shape(round.reach).workers.per_run);
  const double holding =
      waiting_seconds(together * round.runs * round.bytes / round.receivers, result_bytes);
  // A value that grows cannot be folded in place: every level writes all of it anew.
  const double rewriting = facts_.sample.exponent() * result_bytes * fresh_seconds_per_byte;
  const double copying = round.receivers > 1 ? slice_bytes * copy_seconds_per_byte : 0;
  return round.envelopes_in * envelope_seconds + fold_seconds(round.runs, slice_bytes) +
         holding / together + rewriting + copying;
}

double CostModel::round_seconds(Stage from, Stage to) {
  const Pairing round = pairing_of(from, to);
  const double moving = std::max(moving_seconds(round, &Shape::machines, network_),
                                 moving_seconds(round, &Shape::workers, inside_machine));
  const double seconds = moving + shape(to.stride).workers.max_runs * receiving_seconds(round) +
                         shape(1).workers.max_runs * block_round_seconds;
  return facts_.kind == MergeKind::scan ? 2 * seconds : seconds;  // up the tree, and down again
}

double CostModel::broadcast_seconds(std::uint32_t fan_out) {
  if (!facts_.hands_back) return 0;
  const Shape& all = shape(block_count_);
  const double bytes = facts_.result_bytes ? static_cast<double>(*facts_.result_bytes)
                                           : facts_.sample.bytes_of(block_count_);
  const double chunk = std::min<double>(bytes, broadcast_chunk_bytes);
  const double other_workers = all.workers.per_run / all.machines.per_run - 1;
  double seconds = seconds_for({0, other_workers, other_workers * bytes}, inside_machine);

  // The first chunk goes all the way down, and the rest follow at the pace of the top machine.
  double left = all.machines.per_run - 1;
  const double widest = std::min<double>(fan_out, left);
  for (double senders = 1; left > 0; senders *= fan_out, left -= senders) {
    const double below = std::min<double>(fan_out, left);
    seconds += seconds_for({0, below, below * chunk}, network_);
  }
  return seconds + seconds_for({0, widest, widest * (bytes - chunk)}, network_) -
         seconds_for({0, widest, 0}, network_);
}

MergeChoice CostModel::price(Schedule schedule, std::uint32_t split_levels) {
  MergeChoice choice{.schedule = std::move(schedule),
                     .split_levels = split_levels,
                     .fan_out = widest_fan_out,
                     .throttled = split_levels > 0 && needs_throttle(network_),
                     .value_bytes = facts_.sample.value_bytes};
  for (std::uint32_t fan_out = widest_fan_out / 2; fan_out > 0; fan_out /= 2) {
    if (broadcast_seconds(fan_out) < broadcast_seconds(choice.fan_out)) choice.fan_out = fan_out;
  }
  choice.predicted_seconds = broadcast_seconds(choice.fan_out);
  const std::vector<Stage> stages = stages_of(choice, facts_.kind, block_count_);
  for (std::size_t i = 1; i < stages.size(); ++i) {
    choice.predicted_seconds += round_seconds(stages[i - 1], stages[i]);
  }
  return choice;
}

// Each block that takes part sends to the others of its group, and then receives from them.
double CostModel::swap_seconds(std::uint64_t stride, std::uint64_t from_span,
                               std::uint64_t to_span) {
  const Pairing round = pairing_of({from_span, from_span}, {to_span, to_span});
  const auto moving = [&](Scatter Shape::*homes, const NetworkSpeed& network) {
    const double spread = (shape(to_span).*homes).per_run / (shape(from_span).*homes).per_run;
    const bool is_scattered = (shape(from_span).*homes).per_run > 1;
    const double homes_in_group =
        is_scattered && spread < 2 ? round.runs : std::min(spread, round.runs);
    const double peers = (shape(stride).*homes).max_runs * round.runs * (1 - 1 / homes_in_group);
    return seconds_for({0, peers, peers * round.bytes}, network) +
           peers * (1 - sending_excess) * network.message_seconds +
           std::min(peers, 1.0) * swap_straggling * network.latency_seconds;
  };
  return std::max(moving(&Shape::machines, network_), moving(&Shape::workers, inside_machine)) +
         shape(stride).workers.max_runs * receiving_seconds(round) +
         shape(1).workers.max_runs * block_round_seconds;
}

MergeChoice CostModel::price_swapped(Schedule schedule, std::uint32_t swap_levels) {
  MergeChoice choice{.schedule = std::move(schedule),
                     .swap_levels = swap_levels,
                     .value_bytes = facts_.sample.value_bytes};
  const std::uint64_t stride = result_stride(choice);
  const std::vector<Stage> stages = stages_of(choice, facts_.kind, block_count_);
  for (std::size_t i = 1; i < stages.size(); ++i) {
    choice.predicted_seconds += i + swap_levels < stages.size()
                                    ? round_seconds(stages[i - 1], stages[i])
                                    : swap_seconds(stride, stages[i - 1].span, stages[i].span);
  }
  // Each block that has the result gives it to the workers of the blocks that follow it.
  const double bytes = facts_.sample.bytes_of(block_count_);
  const double workers = shape(stride).workers.per_run;
  const double near = workers / shape(stride).machines.per_run;
  choice.predicted_seconds += seconds_for({0, near - 1, (near - 1) * bytes}, inside_machine) +
                              seconds_for({0, workers - near, (workers - near) * bytes}, network_);
  return choice;
}

// For each level at which swapping might begin, the ways of going on in groups of one size.
std::vector<MergeChoice> CostModel::swapped_choices(const MergeHints& hints) {
  std::vector<MergeChoice> choices;
  const bool may_swap = hints.pure && can_swap(facts_.kind) && facts_.hands_back &&
                        facts_.repeats && facts_.sample.bytes_of(block_count_) <= max_swapped_bytes;
  // Through shared memory a trip down the tree costs less than the further messages.
  if (!may_swap || shape(block_count_).machines.per_run < 2) return choices;
  if (const Schedule& given = hints.schedule; !given.empty()) {
    for (std::uint32_t levels = 1;
         levels <= given.size() && given[given.size() - levels] <= max_swap_group; ++levels) {
      choices.push_back(price_swapped(given, levels));
    }
    return choices;
  }
  const std::vector<Path> whole = cheapest_paths({}, {}, false);
  for (std::size_t doublings = 0; doublings + 1 < whole.size(); ++doublings) {
    const std::uint32_t groups = 1U << (whole.size() - 1 - doublings);
    for (std::uint32_t size = 2; size <= std::min(groups, max_swap_group); size *= 2) {
      Schedule schedule = whole[doublings].schedule;
      for (std::uint32_t left = groups; left > 1; left /= schedule.back()) {
        schedule.push_back(std::min(size, left));
      }
      choices.push_back(
          price_swapped(schedule, schedule.size() - whole[doublings].schedule.size()));
    }
  }
  return choices;
}

// The cheapest levels from `start` to each doubling of its span, until that covers every block.
std::vector<CostModel::Path> CostModel::cheapest_paths(Stage start, const Path& so_far,
                                                       bool split) {
  std::vector<Path> paths{so_far};
  const auto stage = [&](std::size_t doublings) {
    return after_level(start, 1U << doublings, split);
  };
  while (stage(paths.size() - 1).span < block_count_) {
    const std::size_t to = paths.size();
    Path best{{}, INFINITY};
    for (std::size_t from = 0; from < to; ++from) {
      const double workers =
          std::min<double>(1U << (to - from), shape(stage(to).span).workers.per_run);
      if (workers > max_workers_in_group) continue;
      if (!split && !has_room_for_group(facts_, stage(from), 1U << (to - from))) continue;
      const double seconds = paths[from].seconds + round_seconds(stage(from), stage(to));
      if (seconds >= best.seconds) continue;
      best = {paths[from].schedule, seconds};
      best.schedule.push_back(1U << (to - from));
    }
    paths.push_back(std::move(best));
  }
  return paths;
}

MergeChoice CostModel::choose(const MergeHints& hints) {
  const Split split = can_split(facts_.kind) ? hints.split : Split::never;
  const bool must_split = split == Split::always;
  const bool may_split =
      must_split || (split == Split::when_it_pays && facts_.sample.value_bytes >= min_split_bytes);
  std::vector<MergeChoice> choices;  // the first is not split
  if (!hints.schedule.empty()) {
    for (std::uint32_t levels = 0; levels <= (may_split ? hints.schedule.size() : 0); ++levels) {
      choices.push_back(price(hints.schedule, levels));
    }
  } else {
    const std::vector<Path> whole = cheapest_paths({}, {}, false);
    choices.push_back(price(whole.back().schedule, 0));
    for (std::size_t doublings = 0; may_split && doublings + 1 < whole.size(); ++doublings) {
      // Split after this many doublings. Splitting inside a worker would only make more envelopes.
      const bool is_last = doublings + 2 == whole.size();
      if (!is_last && shape(2ULL << doublings).workers.per_run <= 1) continue;
      const Stage start = after_level({}, 1U << doublings, false);
      const Schedule all = cheapest_paths(start, whole[doublings], true).back().schedule;
      choices.push_back(price(all, all.size() - whole[doublings].schedule.size()));
    }
  }
  if (must_split && choices.size() > 1) choices.erase(choices.begin());
  if (!must_split) std::ranges::move(swapped_choices(hints), std::back_inserter(choices));
  MergeChoice best = std::ranges::min(choices, {}, [](const MergeChoice& choice) {
    return choice.predicted_seconds * (choice.split_levels > 0 ? split_handicap : 1) *
           (choice.swap_levels > 0 ? swap_handicap : 1);
  });
  best.automatic = hints.schedule.empty();
  return best;
}

}  // namespace bw
