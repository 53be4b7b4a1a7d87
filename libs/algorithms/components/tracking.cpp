// Labelling with tracks. Each snapshot's components go to its collector, which joins them and links
// the regions to those of the snapshot before. The collectors then find the first region of every
// track by pointer jumping, so no block sees all snapshots, however long a track is.

#include "algorithms/components/collectors.hpp"
#include "algorithms/components/exchanges.hpp"

namespace bw::components {
namespace {

// Each round of pointer jumping multiplies by this the distance over which tracks are known. A
// collector receives from `jump_ways` - 1 earlier ones.
constexpr std::int64_t jump_ways = 8;

struct SnapshotPart {
  std::int64_t snapshot = 0;
  Part part;
  std::vector<Overlap> overlaps;
};

struct SnapshotLabels {
  std::int64_t snapshot = 0;
  std::vector<std::int64_t> labels;
};

struct SnapshotTracks {
  std::int64_t snapshot = 0;
  Tracks tracks;
};

class Tracking {
 public:
  explicit Tracking(SharedSettings settings)
      : settings_(std::move(settings)),
        collectors_(settings_->decomposition, *settings_->options.track_axis) {}

  const Collectors& collectors() const { return collectors_; }

  void send_parts(BlockState& state, Outbox<Bytes>& outbox, const Block& block) const {
    std::int64_t snapshot = settings_->first_snapshot(block.bounds());
    for (OwnSnapshot& own : std::exchange(state.snapshots, {})) {
      const SnapshotPart message{snapshot, std::move(own.local.part), std::move(own.overlaps)};
      outbox.send(collectors_.collector_of(snapshot++), to_bytes(message));
    }
  }

  void join_snapshots(BlockState& state, Inbox<Bytes>& inbox, const Block& /*block*/) const {
    std::map<std::int64_t, std::vector<Part>> parts;
    for (const auto [from, bytes] : inbox) {
      auto message = from_bytes<SnapshotPart>(bytes);
      parts[message.snapshot].push_back(std::move(message.part));
      Collected& collected = state.collected[message.snapshot];
      collected.senders.push_back(from);
      collected.overlaps.push_back(std::move(message.overlaps));
    }
    for (auto& [snapshot, collected] : state.collected) {
      const auto inside = [](BlockId) { return true; };
      Joined joined = join_parts(std::move(parts[snapshot]), inside, settings_->options.min_cells,
                                 settings_->regroup);
      collected.table = std::move(joined.complete);
      collected.table.snapshot = snapshot;
      collected.renumbering = std::move(joined.renumbering);
    }
  }

  static void send_labels(BlockState& state, Outbox<Bytes>& outbox) {
    for (const auto& [snapshot, collected] : state.collected) {
      for (std::size_t part = 0; part < collected.senders.size(); ++part) {
        const SnapshotLabels message{
            snapshot, labels_of_part(collected.renumbering, part, collected.table.regions, {})};
        outbox.send(collected.senders[part], to_bytes(message));
      }
    }
  }

  void keep_labels(BlockState& state, Inbox<Bytes>& inbox, const Block& block) const {
    const std::int64_t first = settings_->first_snapshot(block.bounds());
    for (const auto [from, bytes] : inbox) {
      auto message = from_bytes<SnapshotLabels>(bytes);
      state.labelled.at(message.snapshot - first).labels = std::move(message.labels);
    }
  }

  void send_predecessor(BlockState& state, Outbox<Bytes>& outbox, const Block& /*block*/) const {
    if (const std::optional<Predecessor> kept = std::exchange(state.predecessor, {})) {
      outbox.send(collectors_.collector_of(kept->snapshot + 1), to_bytes(*kept));
    }
    if (state.collected.empty()) return;
    const auto& [snapshot, last] = *state.collected.rbegin();
    if (const std::optional<BlockId> next = collectors_.later_in_window(snapshot, 1)) {
      outbox.send(*next, to_bytes(Predecessor{snapshot, last.renumbering}));
    }
  }

  // Links each of the collector's snapshots to the one before. Afterwards every region either knows
  // its track, or points to an ancestor in the last snapshot of the previous collector.
  // In a job that slides, the first snapshot of a window has none before it yet.
  void link(BlockState& state, const Predecessor& predecessor, const Block& block) const {
    const int axis = *settings_->options.track_axis;
    const Renumbering* before = &predecessor.renumbering;
    const Tracks* tracks_before = predecessor.tracks ? &*predecessor.tracks : nullptr;
    for (auto& [snapshot, now] : state.collected) {
      if (settings_->is_break(axis, snapshot)) now.overlaps.clear();
      const bool waits_for_join =
          settings_->slides && snapshot == block.decomposition().window_bounds().lower[axis];
      now.tracks = waits_for_join ? Tracks::unlinked(now.table.regions.size())
                                  : Tracks(now.table.regions, std::exchange(now.overlaps, {}),
                                           *before, now.renumbering);
      if (tracks_before != nullptr) now.tracks.follow(*tracks_before);
      before = &now.renumbering;
      tracks_before = &now.tracks;
    }
  }

  void receive_predecessor(BlockState& state, Inbox<Bytes>& inbox, const Block& block) const {
    Predecessor predecessor;
    for (const auto [from, bytes] : inbox) predecessor = from_bytes<Predecessor>(bytes);
    link(state, predecessor, block);
  }

  // Otherwise no collector has a predecessor, and they need no round to link their snapshots.
  bool has_predecessors() const { return !settings_->slides || collectors_.longest_chain() > 1; }

  void send_tracks(BlockState& state, Outbox<Bytes>& outbox, std::int64_t distance) const {
    if (state.collected.empty()) return;
    const auto& [snapshot, last] = *state.collected.rbegin();
    const Bytes message = to_bytes(SnapshotTracks{snapshot, last.tracks});
    for (std::int64_t jump = 1; jump < jump_ways; ++jump) {
      const std::optional<BlockId> later = collectors_.later_in_window(snapshot, jump * distance);
      if (later) outbox.send(*later, message);
    }
  }

  // Follows the pointers back through the senders, from the latest to the earliest. Those of each
  // sender point into the snapshot of the sender before it.
  static void follow_tracks(BlockState& state, Inbox<Bytes>& inbox) {
    std::map<std::int64_t, Tracks, std::greater<>> latest_first;
    for (const auto [from, bytes] : inbox) {
      auto message = from_bytes<SnapshotTracks>(bytes);
      latest_first[message.snapshot] = std::move(message.tracks);
    }
    if (latest_first.empty()) return;
    Tracks combined = std::move(latest_first.extract(latest_first.begin()).mapped());
    for (const auto& [snapshot, tracks] : latest_first) combined.follow(tracks);
    for (auto& [snapshot, collected] : state.collected) collected.tracks.follow(combined);
  }

  void finish(BlockState& state, const Block& block) const {
    if (state.collected.empty()) return;
    if (!has_predecessors()) link(state, {}, block);
    auto& [last_snapshot, last] = *state.collected.rbegin();
    if (!settings_->slides && collectors_.precedes_next_window(last_snapshot)) {
      state.predecessor = {last_snapshot, std::move(last.renumbering), last.tracks};
    }
    for (auto& [snapshot, collected] : state.collected) {
      if (SeamPart* part = seam_part_of(state, snapshot, block, *settings_)) {
        part->renumbering = std::move(collected.renumbering);
      }
      collected.table.tracks = collected.tracks.take_entries();
      collected = {std::move(collected.table)};
    }
  }

 private:
  SharedSettings settings_;
  Collectors collectors_;
};

}  // namespace

Exchanges collector_exchanges(const SharedSettings& settings) {
  const auto tracking = std::make_shared<const Tracking>(settings);
  const Collectors& collectors = tracking->collectors();
  Exchanges all{border_exchange(settings)};
  // `send` and `receive` take the Tracking, the state, the outbox or the inbox, and the block.
  const auto add = [&](const Links::Rule& rule, auto send, auto receive) {
    const auto bound = [&](auto step) {
      return [tracking, step](Labelling& labelling, auto& box, const Block& block) {
        std::invoke(step, *tracking, labelling.state(), box, block);
      };
    };
    all.push_back(
        {Links::by_rule(settings->decomposition.block_count(), rule), bound(send), bound(receive)});
  };

  const Links::Rule to_collectors = collectors.blocks_to_collectors();
  add(to_collectors, &Tracking::send_parts, &Tracking::join_snapshots);
  if (settings->options.keep_labels) {
    const auto send = [](auto&, auto& state, auto& outbox, auto&) {
      Tracking::send_labels(state, outbox);
    };
    add(to_collectors.reversed(), send, &Tracking::keep_labels);
  }
  if (tracking->has_predecessors()) {
    add(collectors.collectors_apart(1, 1, !settings->slides), &Tracking::send_predecessor,
        &Tracking::receive_predecessor);
  }
  for (std::int64_t distance = 1; distance < collectors.longest_chain(); distance *= jump_ways) {
    const auto send = [distance](const Tracking& self, auto& state, auto& outbox, auto&) {
      self.send_tracks(state, outbox, distance);
    };
    add(collectors.collectors_apart(distance, jump_ways - 1, false), send,
        [](auto&, auto& state, auto& inbox, auto&) { Tracking::follow_tracks(state, inbox); });
  }
  all.back().receive = [tracking, receive = all.back().receive](
                           Labelling& labelling, Inbox<Bytes>& inbox, const Block& block) {
    receive(labelling, inbox, block);
    tracking->finish(labelling.state(), block);
  };
  return all;
}

}  // namespace bw::components
