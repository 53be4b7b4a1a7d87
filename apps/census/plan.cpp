// The census as a plan over blocks. It takes four exchanges and two merges, however large an eddy
// or long a track is, and each step leaves less behind than the one before. Only smoothing that
// reaches far beyond a block takes more: see analysis/stages.hpp.

#include "census/plan.hpp"

#include <blockwork/blockwork.hpp>
#include <map>

#include "census/analysis/eddies.hpp"
#include "census/analysis/stages.hpp"
#include "census/routes.hpp"
#include "census/weights.hpp"

namespace census {
namespace {

// A block's state. Each field is emptied by the step that fills the next.
struct Tile {
  Rim rim;
  Batch batch;
  // These two have an entry for each of the block's snapshots.
  std::vector<std::vector<Slice>> slices;
  std::vector<Labelled> labelled;
  // The snapshots of which it is the collector.
  std::map<std::int64_t, Collected> collected;
};

// The runs on one side of a block, for the block beyond it.
struct Side {
  std::int64_t snapshot = 0;  // the receiver's
  Axis axis = time_axis;
  bw::Bytes runs;
};

using Patches = std::vector<Patch>;

Patches joined(bw::Inbox<Patches>& inbox) {
  Patches all;
  for (auto [from, patches] : inbox) std::ranges::move(patches, std::back_inserter(all));
  return all;
}

class Plan {
 public:
  Plan(const Survey& survey, bw::RunOptions options)
      : survey_(survey), geometry_(survey.source.axes()), job_(std::move(options), survey.grid) {}

  void run(const std::function<void(const Catalog&, bw::Result&)>& finish) {
    load();
    if (stages_.single) {
      find_candidates();
    } else {
      find_candidates_in_stages();
    }
    if (survey_.criteria.threshold) {
      label_below_threshold();
    } else {
      label_below_sigma();
    }
    compare_sides();
    collect();
    link();
    const bw::Merged<std::int64_t> count = count_eddies();
    const bw::Gathered<Page> pages = gather_pages();
    job_.run([&](bw::Result& result) {
      finish(Catalog(result.get(pages), geometry_.axes.snapshots, result.get(count)), result);
    });
  }

 private:
  void load() {
    // Blocks that share chunks stay together, which saves more than an even load would.
    bw::PlacementHints hints{.stripe = splits_chunks() ? job_.decomposition().block_count() : 0};
    if (hints.stripe == 0)
      hints.weights =
          weigh_blocks(survey_.source, job_.decomposition(), survey_.criteria.zero_is_land);
    job_.hint(std::move(hints));
    const auto make = [this](const bw::Block& block) {
      Tile tile;
      if (stages_.single) read_rim_of(0, tile, block);
      return tile;
    };
    job_.load(make, survey_.source.rereadable());
  }

  bool splits_chunks() const {
    for (int axis = 0; axis < bw::max_axes; ++axis) {
      for (const std::int64_t first : job_.decomposition().grid().cuts[axis]) {
        if (first % survey_.source.grain()[axis] != 0) return true;
      }
    }
    return false;
  }

  void read_rim_of(std::int64_t batch, Tile& tile, const bw::Block& block) const {
    tile.rim =
        read_rim(survey_.source, block, ghost_links_, Snapshots::of(block, batch, stages_.batches));
  }

  // One swap brings the ghosts for all the smoothing passes and the gradient.
  void find_candidates() {
    const auto send = [this](Tile& tile, bw::Outbox<Patches>& outbox, const bw::Block& block) {
      if (block.iteration() > 0) read_rim_of(block.iteration(), tile, block);
      for (auto& [to, patches] : std::exchange(tile.rim, {}))
        outbox.send(to, std::exchange(patches, {}));
    };
    const auto receive = [this](Tile& tile, bw::Inbox<Patches>& inbox, const bw::Block& block) {
      std::map<std::int64_t, Patches> ghosts;
      for (Patch& patch : joined(inbox)) ghosts[patch.snapshot].push_back(std::move(patch));
      const bw::Box bounds = block.bounds();
      const Snapshots batch = Snapshots::of(block, block.iteration(), stages_.batches);
      for (std::int64_t t = batch.first; t < batch.end; ++t) {
        const std::unique_ptr<Reader> reader = survey_.source.open(bounds, t);
        const Field field{bounds, *reader, ghosts[t], survey_.source.encodings(t),
                          stages_.ghost_width};
        tile.slices.push_back(okubo_weiss(field, geometry_, survey_.criteria));
      }
    };
    const auto swap = [&] { job_.exchange<Patches>(ghost_links_, send, receive); };
    stages_.batches > 1 ? job_.repeat(stages_.batches, swap) : swap();
  }

  void find_candidates_in_stages() {
    const auto unpack = [this](Tile& tile, const bw::Block& block) {
      tile.batch = Batch(survey_.source, block.bounds(), survey_.criteria.zero_is_land,
                         block.iteration(), stages_.batches);
    };
    const auto send = [this](Tile& tile, bw::Outbox<Patches>& outbox, const bw::Block& block) {
      for (auto& [to, patches] : tile.batch.rim(block, ghost_links_))
        outbox.send(to, std::exchange(patches, {}));
    };
    const auto smooth = [this](Tile& tile, bw::Inbox<Patches>& inbox) {
      tile.batch.smooth(joined(inbox), stages_, geometry_);
    };
    const auto finish = [this](Tile& tile, bw::Inbox<Patches>& inbox, const bw::Block& block) {
      const Batch batch = std::exchange(tile.batch, {});
      const bw::Coords shape = block.bounds().shape();
      tile.slices.resize(shape[time_axis]);
      std::int64_t index = batch.first_slice();
      for (Slice& slice : batch.finish(joined(inbox), stages_, geometry_, survey_.criteria)) {
        tile.slices[index++ / shape[depth_axis]].push_back(std::move(slice));
      }
    };
    job_.repeat(stages_.batches, [&] {
      job_.each(unpack);
      job_.repeat(stages_.early_swaps, [&] { job_.exchange<Patches>(ghost_links_, send, smooth); });
      job_.exchange<Patches>(ghost_links_, send, finish);
    });
  }

  void label_below_threshold() {
    job_.each([this](Tile& tile, const bw::Block& block) {
      const auto threshold = static_cast<float>(*survey_.criteria.threshold);
      label(tile, block, std::vector(tile.slices.size() * tile.slices[0].size(), threshold));
    });
  }

  void label_below_sigma() {
    const bw::Coords& blocks = survey_.grid.blocks;
    const Thresholds::Rule rule{static_cast<std::uint32_t>(blocks[y_axis] * blocks[x_axis]),
                                survey_.criteria.sigma};
    const auto thresholds = job_.merge(
        [rule](Tile& tile, const bw::Block& block) {
          std::vector<Moments> moments;
          for (const std::vector<Slice>& snapshot : tile.slices) {
            for (const Slice& slice : snapshot) moments.push_back(slice.moments);
          }
          return Thresholds(rule, block.id().value, std::move(moments));
        },
        [rule](Thresholds& earlier, Thresholds later) { earlier.append(rule, std::move(later)); });
    job_.each([this, rule, thresholds](Tile& tile, const bw::Block& block) {
      label(tile, block, block.get(thresholds).of(rule, block.id().value));
    });
  }

  void label(Tile& tile, const bw::Block& block, std::span<const float> thresholds) const {
    const bw::Box bounds = block.bounds();
    for (std::int64_t t = 0; t < std::ssize(tile.slices); ++t) {
      const std::vector<Slice> slices = std::move(tile.slices[t]);
      tile.labelled.push_back(label_cores(slices, thresholds.subspan(t * slices.size()), bounds,
                                          geometry_, survey_.criteria.min_cells));
      tile.labelled.back().findings.snapshot = bounds.lower[time_axis] + t;
    }
    tile.slices.clear();
  }

  // Fragments that meet across a side in space are one eddy. Across time, they overlap.
  void compare_sides() {
    const auto send = [](Tile& tile, bw::Outbox<Side>& outbox, const bw::Block& block) {
      for (const auto& [findings, outline] : tile.labelled) {
        for (const Axis axis : {time_axis, depth_axis, y_axis, x_axis}) {
          const auto to = block_after(block.decomposition(), block.id(), findings.snapshot, axis);
          const bool in_time = axis == time_axis;
          const std::vector<Run>& runs = in_time ? outline.lower[axis] : outline.upper[axis];
          if (!to || runs.empty()) continue;
          outbox.send(*to, {findings.snapshot + (in_time ? 1 : 0), axis, pack_runs(runs)});
        }
      }
    };
    const auto receive = [](Tile& tile, bw::Inbox<Side>& inbox, const bw::Block& block) {
      const std::int64_t first_snapshot = block.bounds().lower[time_axis];
      for (const auto [from, side] : inbox) {
        auto& [findings, outline] = tile.labelled.at(side.snapshot - first_snapshot);
        std::vector<Overlap> overlaps = overlaps_between(
            unpack_runs(side.runs), outline.lower.at(side.axis), findings.fragments.size());
        if (side.axis == time_axis) {
          findings.overlaps = std::move(overlaps);
          continue;
        }
        for (const Overlap& met : overlaps) findings.joins.push_back({from, met.theirs, met.ours});
      }
      for (Labelled& snapshot : tile.labelled) snapshot.outline = {};
    };
    job_.exchange<Side>(links_to_blocks_after(job_.decomposition()), send, receive);
  }

  void collect() {
    const auto send = [](Tile& tile, bw::Outbox<Findings>& outbox, const bw::Block& block) {
      for (const Labelled& snapshot : std::exchange(tile.labelled, {})) {
        outbox.send(collector_of(block.decomposition(), snapshot.findings.snapshot),
                    snapshot.findings);
      }
    };
    const auto receive = [this](Tile& tile, bw::Inbox<Findings>& inbox, const bw::Block& block) {
      std::map<std::int64_t, std::vector<Findings>> snapshots;
      for (auto [from, findings] : inbox)
        snapshots[findings.snapshot].push_back(std::move(findings));
      for (auto& [snapshot, blocks] : snapshots) {
        tile.collected[snapshot] =
            collect_eddies(std::move(blocks), first_block_of(block.decomposition(), snapshot),
                           geometry_, survey_.criteria.min_cells);
      }
    };
    job_.exchange<Findings>(links_to_collectors(job_.decomposition()), send, receive);
  }

  // Each eddy learns only the one before it. The Catalog follows these links into tracks.
  void link() {
    const auto send = [this](Tile& tile, bw::Outbox<EddyLookup>& outbox, const bw::Block& block) {
      for (const auto& [snapshot, collected] : tile.collected) {
        if (snapshot + 1 == geometry_.axes.snapshots) continue;
        outbox.send(collector_of(block.decomposition(), snapshot + 1), collected.lookup);
      }
    };
    const auto receive = [](Tile& tile, bw::Inbox<EddyLookup>& inbox) {
      for (const auto [from, lookup] : inbox)
        link_eddies(lookup, tile.collected.at(lookup.snapshot + 1));
    };
    job_.exchange<EddyLookup>(links_to_next_collectors(job_.decomposition()), send, receive);
  }

  // Counted apart from the pages, so that the Catalog can tell if one is missing.
  bw::Merged<std::int64_t> count_eddies() {
    const auto count = [](Tile& tile) {
      std::int64_t eddies = 0;
      for (const auto& [snapshot, collected] : tile.collected)
        eddies += std::ssize(collected.eddies);
      return eddies;
    };
    return job_.merge(count, std::plus());
  }

  bw::Gathered<Page> gather_pages() {
    return job_.gather([](Tile& tile) {
      std::vector<Page> pages;
      for (const auto& [snapshot, collected] : std::exchange(tile.collected, {})) {
        add_pages(snapshot, collected.eddies, pages);
      }
      return pages;
    });
  }

  const Survey& survey_;
  Stages stages_ = Stages::choose(survey_.grid.cells, survey_.grid.blocks, survey_.criteria.smooth);
  Geometry geometry_;
  bw::Job<Tile> job_;
  bw::Links ghost_links_ = ghost_links(job_.decomposition());
};

}  // namespace

void run_survey(const Survey& survey, bw::RunOptions options,
                const std::function<void(const Catalog&, bw::Result&)>& finish) {
  // The state is too large to commit often, so a rollback would mostly go back to the start. With
  // no limit on the log, a death can always be replayed instead.
  if (!options.replay_log_mb) options.replay_log_mb = UINT32_MAX;
  Plan(survey, std::move(options)).run(finish);
}

}  // namespace census
