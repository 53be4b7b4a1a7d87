// The census as a plan over blocks. It goes through time in windows, and through the levels of each
// window in batches, so that its memory depends on neither. Each step leaves less behind than the
// one before: cells, candidates for cores, runs of cores, fragments, eddies. The number of rounds
// does not depend on how large an eddy or how long a track is.

#include "census/plan.hpp"

#include <blockwork/blockwork.hpp>
#include <map>

#include "census/analysis/eddies.hpp"
#include "census/analysis/tracks.hpp"
#include "census/output/labels.hpp"
#include "census/routes.hpp"
#include "census/weights.hpp"

namespace census {
namespace {

// The moments of a slice are small, so the 64 blocks of a usual cut merge them in one level.
constexpr std::uint32_t ways_for_sigma = 64;

// A snapshot, as its collector knows it.
struct Snapshot {
  Collected collected;
  Tracks tracks;
};

// What the first snapshot of a window needs of the last one of the window before.
struct Predecessor {
  EddyLookup lookup;
  Tracks tracks;
};

// A block's state. Each field is emptied by the step that fills the next.
struct Tile {
  BoundaryCells boundary_cells;
  Batch batch;  // only where smoothing goes in stages
  // These three have an entry for each of the block's snapshots.
  std::vector<std::vector<Slice>> slices;  // of one batch
  std::vector<Cores> cores;
  std::vector<Labelled> labelled;
  std::map<std::int64_t, Snapshot> snapshots;  // of which it is the collector
  // These two are only for --labels.
  std::vector<std::vector<Run>> runs;  // of each snapshot
  Labels labels;

  // Only these are kept between windows, and only by blocks that begin one.
  bw::Bytes runs_before;
  std::optional<Predecessor> predecessor;

  std::int64_t eddies = 0;  // counted apart from the catalog's rows, to show that none is missing
};

// The runs on one side of a block, for the block beyond it.
struct Side {
  std::int64_t snapshot = 0;  // the receiver's
  Axis axis = time_axis;
  bw::Bytes runs;
};

struct TracksFor {
  std::int64_t snapshot = 0;  // the receiver's
  Tracks tracks;
};

using Patches = std::vector<Patch>;

Patches joined(bw::Inbox<Patches>& inbox) {
  Patches all;
  for (auto [from, patches] : inbox) std::ranges::move(patches, std::back_inserter(all));
  return all;
}

void send_boundary_cells(BoundaryCells boundary_cells, bw::Outbox<Patches>& outbox) {
  for (auto& [to, patches] : boundary_cells) outbox.send(to, std::exchange(patches, {}));
}

std::vector<Overlap> overlaps_with(const bw::Bytes& their_runs, const Labelled& ours, Axis axis) {
  return overlaps_between(unpack_runs(their_runs), ours.outline.lower.at(axis),
                          ours.findings.fragments.size());
}

class Plan {
 public:
  Plan(const CensusConfig& config, bw::RunOptions options)
      : config_(config),
        geometry_(config.source.axes()),
        job_(std::move(options), config.layout.grid) {}

  void run(const bw::TableOutput<Row>& catalog, const std::function<void(bw::Result&)>& finish) {
    load();
    job_.each_window([&] {
      job_.repeat(layout_.batches, [&] {
        layout_.stages.single ? find_candidates() : find_candidates_in_stages();
        pick_cores();
      });
      label();
      compare_sides();
      collect();
      if (config_.labels) write_labels(*config_.labels);
      link();
      follow_tracks();
      list_eddies(catalog);
    });
    const bw::Merged<std::int64_t> count =
        job_.merge([](const Tile& tile) { return tile.eddies; }, std::plus());
    job_.run([&](bw::Result& result) {
      if (catalog.row_count() != result.get(count)) throw bw::JobFailed("the catalog is not whole");
      finish(result);
    });
  }

 private:
  void load() {
    std::vector<float> weights =
        weigh_blocks(source_, job_.decomposition(), criteria_.zero_is_land);
    if (!weights.empty())
      job_.placement_hints({.weights = std::move(weights), .stripe = layout_.stripe});
    const auto make = [this](const bw::Block& block) {
      prefetch(layout_.batch_of(block.bounds(), 0));
      return Tile();
    };
    job_.load(make, source_.rereadable());
  }

  // In a step of the loop over batches, but of no loop inside that.
  bw::Box batch_of(const bw::Block& block) const {
    return layout_.batch_of(block.bounds(), block.iteration());
  }

  void prefetch(const bw::Box& box) const {
    if (box.cells() > 0) source_.prefetch(box);
  }

  void prefetch_next_batch(const bw::Block& block) const {
    const bw::Decomposition& window = block.decomposition();
    if (block.iteration() + 1 < layout_.batches) {
      prefetch(layout_.batch_of(block.bounds(), block.iteration() + 1));
    } else if (window.window() + 1 < window.window_count()) {
      prefetch(layout_.batch_of(window.in_window(window.window() + 1).bounds(block.id()), 0));
    }
  }

  // One swap brings the ghosts for all the smoothing passes and the gradient.
  void find_candidates() {
    job_.read([this](Tile& tile, const bw::Block& block) {
      prefetch_next_batch(block);
      tile.boundary_cells = read_boundary_cells(source_, batch_of(block), block, ghost_links_);
    });
    const auto send = [](Tile& tile, bw::Outbox<Patches>& outbox) {
      send_boundary_cells(std::exchange(tile.boundary_cells, {}), outbox);
    };
    const auto receive = [this](Tile& tile, bw::Inbox<Patches>& inbox, const bw::Block& block) {
      const bw::Box box = batch_of(block);
      if (box.cells() == 0) return;
      std::map<std::int64_t, Patches> ghosts;
      for (Patch& patch : joined(inbox)) ghosts[patch.snapshot].push_back(std::move(patch));
      for (std::int64_t t = box.lower[time_axis]; t < box.upper[time_axis]; ++t) {
        const std::unique_ptr<Reader> reader = source_.open(box, t);
        const Field field{box, *reader, ghosts[t], source_.encodings(t),
                          layout_.stages.ghost_width};
        tile.slices.push_back(okubo_weiss(field, geometry_, criteria_));
      }
      source_.release(box);
    };
    job_.exchange<Patches>(ghost_links_, send, receive);
  }

  void find_candidates_in_stages() {
    job_.read([this](Tile& tile, const bw::Block& block) {
      prefetch_next_batch(block);
      tile.batch = Batch(source_, batch_of(block), criteria_.zero_is_land);
    });
    const auto send = [this](Tile& tile, bw::Outbox<Patches>& outbox, const bw::Block& block) {
      send_boundary_cells(tile.batch.boundary_cells(block, ghost_links_), outbox);
    };
    const auto smooth = [this](Tile& tile, bw::Inbox<Patches>& inbox) {
      tile.batch.smooth(joined(inbox), layout_.stages, geometry_);
    };
    const auto finish = [this](Tile& tile, bw::Inbox<Patches>& inbox) {
      tile.slices =
          std::exchange(tile.batch, {}).finish(joined(inbox), layout_.stages, geometry_, criteria_);
    };
    job_.repeat(layout_.stages.early_swaps,
                [&] { job_.exchange<Patches>(ghost_links_, send, smooth); });
    job_.exchange<Patches>(ghost_links_, send, finish);
  }

  // Sigma belongs to a slice, so only the blocks that share slices merge their moments.
  void pick_cores() {
    if (criteria_.threshold) {
      return job_.each([this](Tile& tile, const bw::Block& block) {
        keep_cores(tile, block, [&] { return static_cast<float>(*criteria_.threshold); });
      });
    }
    const auto moments_of = [](Tile& tile) {
      std::vector<Moments> moments;
      for (const std::vector<Slice>& snapshot : tile.slices) {
        for (const Slice& slice : snapshot) moments.push_back(slice.moments);
      }
      return moments;
    };
    const auto add = [](std::vector<Moments>& earlier, const std::vector<Moments>& later) {
      for (std::size_t i = 0; i < earlier.size(); ++i) earlier[i].add(later.at(i));
    };
    const auto receive = [this](Tile& tile, const std::vector<Moments>& slices,
                                const bw::Block& block) {
      std::size_t next = 0;
      keep_cores(tile, block, [&] { return slices.at(next++).threshold(criteria_.sigma); });
    };
    job_.merge_along({y_axis, x_axis}, moments_of, add, receive, {.ways = ways_for_sigma});
  }

  void keep_cores(Tile& tile, const bw::Block& block, const auto& next_threshold) const {
    const bw::Box bounds = block.bounds();
    tile.cores.resize(bounds.shape()[time_axis]);
    for (std::size_t t = 0; t < tile.slices.size(); ++t) {
      for (const Slice& slice : std::exchange(tile.slices[t], {})) {
        add_cores(tile.cores[t], slice, next_threshold(), bounds, geometry_);
      }
    }
    tile.slices.clear();
  }

  void label() {
    job_.each([this](Tile& tile, const bw::Block& block) {
      const bw::Box bounds = block.bounds();
      std::int64_t snapshot = bounds.lower[time_axis];
      for (Cores& cores : std::exchange(tile.cores, {})) {
        tile.labelled.push_back(
            label_cores(std::move(cores), bounds, geometry_, criteria_.min_cells));
        tile.labelled.back().findings.snapshot = snapshot++;
      }
    });
  }

  // Fragments that meet across a side in space are one eddy. Across time, they overlap.
  void compare_sides() {
    const auto send = [this](Tile& tile, bw::Outbox<Side>& outbox, const bw::Block& block) {
      for (const auto& [findings, outline] : tile.labelled) {
        for (const Axis axis : {time_axis, depth_axis, y_axis, x_axis}) {
          const auto to = routes_.block_after(block, findings.snapshot, axis);
          const bool in_time = axis == time_axis;
          const std::vector<Run>& runs = in_time ? outline.lower[axis] : outline.upper[axis];
          if (!to || runs.empty()) continue;
          outbox.send(*to, {findings.snapshot + (in_time ? 1 : 0), axis, pack_runs(runs)});
        }
      }
    };
    const auto receive = [this](Tile& tile, bw::Inbox<Side>& inbox, const bw::Block& block) {
      if (const bw::Bytes runs = std::exchange(tile.runs_before, {}); !runs.empty()) {
        Labelled& first = tile.labelled.at(0);
        first.findings.overlaps = overlaps_with(runs, first, time_axis);
      }
      const std::int64_t next_window = block.decomposition().window_bounds().upper[time_axis];
      for (const auto [from, side] : inbox) {
        if (side.snapshot == next_window) {
          tile.runs_before = bw::Bytes::copy_of(side.runs.text());  // not the whole batch of mail
          continue;
        }
        Labelled& ours = tile.labelled.at(side.snapshot - block.bounds().lower[time_axis]);
        std::vector<Overlap> overlaps = overlaps_with(side.runs, ours, side.axis);
        if (side.axis == time_axis) {
          ours.findings.overlaps = std::move(overlaps);
          continue;
        }
        for (const Overlap& met : overlaps) {
          ours.findings.joins.push_back({from, met.theirs, met.ours});
        }
      }
      for (Labelled& snapshot : tile.labelled) {
        if (config_.labels) tile.runs.push_back(std::move(snapshot.outline.lower[time_axis]));
        snapshot.outline = {};
      }
    };
    job_.exchange<Side>(routes_.to_blocks_after(), send, receive);
  }

  void collect() {
    const auto send = [this](Tile& tile, bw::Outbox<BlockComponents>& outbox) {
      for (const Labelled& snapshot : std::exchange(tile.labelled, {})) {
        outbox.send(routes_.collector_of(snapshot.findings.snapshot), snapshot.findings);
      }
    };
    const auto receive = [this](Tile& tile, bw::Inbox<BlockComponents>& inbox) {
      std::map<std::int64_t, std::vector<BlockComponents>> snapshots;
      for (auto [from, findings] : inbox) {
        snapshots[findings.snapshot].push_back(std::move(findings));
      }
      for (auto& [t, blocks] : snapshots) {
        tile.snapshots[t].collected = collect_eddies(std::move(blocks), routes_.first_block_of(t),
                                                     geometry_, criteria_.min_cells);
      }
    };
    job_.exchange<BlockComponents>(routes_.to_collectors(), send, receive);
  }

  // Each block learns which eddy each of its fragments became.
  void write_labels(const std::string& path) {
    const auto send = [this](Tile& tile, bw::Outbox<FragmentLabels>& outbox) {
      for (const auto& [t, snapshot] : tile.snapshots) {
        const std::size_t blocks = snapshot.collected.lookup.block_starts.size() - 1;
        for (std::uint32_t block = 0; block < blocks; ++block) {
          outbox.send(routes_.first_block_of(t) + block,
                      label_fragments(snapshot.collected, block, snapshot_cells_));
        }
      }
    };
    const auto receive = [](Tile& tile, bw::Inbox<FragmentLabels>& inbox, const bw::Block& block) {
      const std::vector<std::vector<Run>> runs = std::exchange(tile.runs, {});
      tile.labels = {block.bounds(), no_label};
      for (const auto [from, fragments] : inbox) {
        const std::int64_t index = fragments.snapshot - block.bounds().lower[time_axis];
        add_labelled_runs(runs.at(index), fragments, tile.labels);
      }
    };
    job_.exchange<FragmentLabels>(routes_.from_collectors(), send, receive);
    job_.write_field(declare_labels(path, job_.decomposition(), geometry_.axes),
                     [](Tile& tile) { return std::exchange(tile.labels, {}); });
  }

  // Each eddy learns the one before it on its track.
  void link() {
    const auto send = [this](Tile& tile, bw::Outbox<EddyLookup>& outbox) {
      for (const auto& [t, snapshot] : tile.snapshots) {
        if (const auto next = routes_.later_in_window(t, 1)) {
          outbox.send(routes_.collector_of(*next), snapshot.collected.lookup);
        }
      }
    };
    const auto receive = [this](Tile& tile, bw::Inbox<EddyLookup>& inbox) {
      const auto link_after = [&](const EddyLookup& before) {
        link_eddies(before, tile.snapshots.at(before.snapshot + 1).collected);
      };
      const std::optional<Predecessor> predecessor = std::exchange(tile.predecessor, {});
      if (predecessor) link_after(predecessor->lookup);
      for (const auto [from, lookup] : inbox) link_after(lookup);
      for (auto& [t, snapshot] : tile.snapshots) {
        snapshot.tracks = Tracks(snapshot.collected.eddies, t * snapshot_cells_);
      }
      if (!predecessor) return;
      tile.snapshots.at(predecessor->lookup.snapshot + 1).tracks.follow(predecessor->tracks);
    };
    job_.exchange<EddyLookup>(routes_.to_later_collectors(1), send, receive);
  }

  void follow_tracks() {
    for (std::int64_t distance = 1; distance < routes_.max_window_snapshots(); distance *= 2) {
      const auto send = [this, distance](Tile& tile, bw::Outbox<TracksFor>& outbox) {
        for (const auto& [t, snapshot] : tile.snapshots) {
          if (const auto later = routes_.later_in_window(t, distance)) {
            outbox.send(routes_.collector_of(*later), {*later, snapshot.tracks});
          }
        }
      };
      const auto receive = [](Tile& tile, bw::Inbox<TracksFor>& inbox) {
        for (const auto [from, earlier] : inbox) {
          tile.snapshots.at(earlier.snapshot).tracks.follow(earlier.tracks);
        }
      };
      job_.exchange<TracksFor>(routes_.to_later_collectors(distance), send, receive);
    }
    if (job_.decomposition().window_count() > 1) pass_to_next_window();
  }

  void pass_to_next_window() {
    const auto send = [this](Tile& tile, bw::Outbox<Predecessor>& outbox) {
      for (const auto& [t, snapshot] : tile.snapshots) {
        if (const auto next = routes_.start_of_next_window(t)) {
          outbox.send(routes_.collector_of(*next), {snapshot.collected.lookup, snapshot.tracks});
        }
      }
    };
    const auto receive = [](Tile& tile, bw::Inbox<Predecessor>& inbox) {
      for (auto [from, predecessor] : inbox) tile.predecessor = std::move(predecessor);
    };
    job_.exchange<Predecessor>(routes_.to_next_window(), send, receive);
  }

  // Collectors are in the order of their snapshots, and so the rows are in the order of their ids.
  void list_eddies(const bw::TableOutput<Row>& catalog) {
    job_.write_table(catalog, [this](Tile& tile) {
      std::vector<Row> rows;
      for (const auto& [t, snapshot] : std::exchange(tile.snapshots, {})) {
        const std::vector<Eddy>& eddies = snapshot.collected.eddies;
        if (rows.empty()) rows.reserve(eddies.size());
        for (std::size_t i = 0; i < eddies.size(); ++i) {
          const std::int64_t id = t * snapshot_cells_ + eddies[i].first_cell;
          rows.push_back({id, snapshot.tracks.track_of(i), t, eddies[i]});
        }
      }
      tile.eddies += std::ssize(rows);
      return rows;
    });
  }

  const CensusConfig& config_;
  Source& source_ = config_.source;
  const Criteria& criteria_ = config_.criteria;
  const Layout& layout_ = config_.layout;
  Geometry geometry_;
  std::int64_t snapshot_cells_ = per_snapshot(geometry_.axes.shape());
  bw::Job<Tile> job_;
  bw::Links ghost_links_ = ghost_links(job_.decomposition());
  Routes routes_{job_.decomposition()};
};

}  // namespace

void run_census_plan(const CensusConfig& config, const bw::TableOutput<Row>& catalog,
                     bw::RunOptions options, const std::function<void(bw::Result&)>& finish) {
  // A death can be replayed however much a window sends, for as long as --memory has room.
  if (!options.replay_log_mb) options.replay_log_mb = UINT32_MAX;
  Plan(config, std::move(options)).run(catalog, finish);
}

}  // namespace census
