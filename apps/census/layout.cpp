#include "census/layout.hpp"

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>

#include "census/kernel.hpp"
#include "census/layout/blocks.hpp"
#include "census/layout/memory_model.hpp"

namespace census {
namespace {

// A window is one snapshot, unless that would be too little work for the tasks that it takes.
constexpr std::int64_t min_window_cells = 1 << 21;
// A store may take a quarter of a minute to send a worker so many cells.
constexpr std::int64_t max_remote_cells_per_worker = 1 << 28;

constexpr std::int64_t batch_cells_per_worker = 1 << 21;
constexpr std::int64_t deep_batch_cells_per_worker = 1 << 25;
// Over a network, every round that crosses machines takes milliseconds.
constexpr std::int64_t batch_cells_across_machines = 1 << 25;

// False if it is down to one unit already.
bool halve(std::int64_t& count, std::int64_t unit) {
  if (count <= unit) return false;
  count = std::max(count / 2 / unit * unit, unit);
  return true;
}

// Chooses the windows and the batches for a grid of blocks.
class Chooser {
 public:
  Chooser(const Source& source, const Criteria& criteria, const LayoutRequest& request,
          const bw::Resources& resources, bw::Grid grid)
      : source_(source),
        criteria_(criteria),
        request_(request),
        resources_(resources),
        grid_(std::move(grid)),
        stages_(Stages::choose(cells_, grid_.blocks, criteria.smooth)) {
    grid_.ghost = {0, 0, stages_.ghost_width, stages_.ghost_width};
  }

  Layout choose() {
    const std::int64_t block_levels = longest_between(edges_along(grid_, depth_axis));
    Portion portion = wanted_window();
    portion.levels = request_.batch_levels.value_or(fewest_levels(block_levels));
    portion.windows = std::min(cores_, divide_up(window_count(portion), resources_.machines));
    if (source_.is_remote()) share_long_windows(portion);
    shrink_to_whole_chunks(portion);
    const Portion unsplit = portion;
    if (!request_.window_snapshots) {
      split_chunks_to_fit(portion);
      portion.rows = best_rows(portion);
    }
    grid_.windows = {time_axis, portion.rows, portion.row_snapshots};
    portion.machines = best_machines(portion);
    if (portion.machines > 1) portion.windows = 1;
    team_cores_ = cores_ * portion.machines / portion.windows;
    if (!request_.batch_levels) portion.levels = best_levels(portion, block_levels);
    portion.levels = std::min(portion.levels, block_levels);
    const bool is_given = request_.window_snapshots || request_.batch_levels;
    memory_.check(portion, is_given ? ", or a smaller --window or --batch" : "");
    return {.grid = grid_,
            .stages = stages_,
            .batch_levels = portion.levels,
            .batches = divide_up(block_levels, portion.levels),
            .batches_ahead = memory_.batches_ahead(portion),
            .hints = hints_for(portion),
            .memory_bytes = memory_.expected_bytes(portion),
            .cache_megabytes = memory_.cache_megabytes(portion),
            .warning = memory_.describe_spilling(portion, unsplit)};
  }

  // How many cores will share a window of the layout that has been chosen.
  std::int64_t team_cores() const { return team_cores_; }

 private:
  Portion wanted_window() const {
    const std::int64_t longest = longest_between(edges_along(grid_, time_axis));
    const std::int64_t all_rows = grid_.blocks[time_axis];
    if (const auto given = request_.window_snapshots) {
      return {std::clamp<std::int64_t>(*given / longest, 1, all_rows), std::min(longest, *given)};
    }
    const std::int64_t snapshots =
        round_up(divide_up(min_window_cells, per_snapshot(cells_)), snapshots_of_a_request());
    const std::int64_t rows = std::min(all_rows, divide_up(snapshots, longest));
    return {rows, std::min(longest, round_up(divide_up(snapshots, rows), chunk_[time_axis]))};
  }

  // Writers interleave the snapshots of a shard, so a shorter window would need a request for each
  // chunk. But each machine should have a window, and a commit should not be too far off.
  std::int64_t snapshots_of_a_request() const {
    std::int64_t snapshots = source_.request_shape()[time_axis];
    const auto is_too_long = [&] {
      return snapshots * per_snapshot(cells_) > max_remote_cells_per_worker ||
             divide_up(cells_[time_axis], snapshots) < resources_.machines;
    };
    while (is_too_long() && halve(snapshots, chunk_[time_axis])) continue;
    return snapshots;
  }

  // The same goes for its levels, as far as there is room.
  std::int64_t levels_of_a_request(Portion portion, std::int64_t block_levels) const {
    const std::int64_t fewest = portion.levels;
    portion.levels = std::max(fewest, std::min(source_.request_shape()[depth_axis], block_levels));
    if (fewest < chunk_[depth_axis]) return fewest;
    while (!memory_.fits(portion) && halve(portion.levels, fewest)) continue;
    return portion.levels;
  }

  std::int64_t window_count(const Portion& portion) const {
    return divide_up(std::ssize(edges_along(grid_, time_axis, portion.row_snapshots)) - 1,
                     portion.rows);
  }

  bw::SlideHints hints_for(const Portion& portion) const {
    return {.cuts = cuts(),
            .windows_at_once =
                static_cast<std::uint32_t>(portion.windows < cores_ ? portion.windows : 0),
            .machines_per_window = static_cast<std::uint32_t>(portion.machines),
            .windows_ahead = source_.is_remote() ? windows_ahead_of_a_store(portion) : 0};
  }

  // Short windows have fewer batches than must be on their way. Where several windows share their
  // chunks, the first one with other chunks must be in sight.
  std::uint32_t windows_ahead_of_a_store(const Portion& portion) const {
    const std::int64_t levels = longest_between(edges_along(grid_, depth_axis));
    return std::max(memory_.batches_ahead(portion) / divide_up(levels, portion.levels),
                    divide_up(std::min(chunk_[time_axis], cells_[time_axis]), portion.snapshots()));
  }

  // The windows that begin with a chunk, unless all do.
  std::vector<std::int64_t> cuts() const {
    if (chunk_[time_axis] == 1) return {};
    const bw::Decomposition first(grid_);
    std::vector<std::int64_t> windows{0};
    for (const std::int64_t snapshot : chunk_starts_) {
      const std::int64_t window = first.window_of({snapshot, 0, 0, 0});
      if (first.in_window(window).window_bounds().lower[time_axis] == snapshot)
        windows.push_back(window);
    }
    if (std::ssize(windows) == first.window_count()) windows.clear();
    return windows;
  }

  // If there are fewer windows than machines, several share each from the start.
  std::int64_t best_machines(const Portion& portion) const {
    const std::int64_t windows = window_count(portion);
    const std::int64_t all = resources_.machines;
    if (windows >= all) return portion.machines;
    const auto time_with = [&](std::int64_t sharers) {
      constexpr double cost_of_doubling = 0.1;  // in ghosts, and in waiting for each other
      const auto turns = static_cast<double>(divide_up(windows, all / sharers));
      return turns / static_cast<double>(sharers) * (1 + cost_of_doubling * std::log2(sharers));
    };
    // In a large team, opening the connections takes longer than a small share of cells does.
    constexpr std::int64_t small_team = 8;
    const std::int64_t cells = portion.rows * portion.row_snapshots * per_snapshot(cells_);
    const std::int64_t most = std::min({all, portion.rows * per_snapshot(grid_.blocks),
                                        std::max(small_team, cells / min_window_cells)});
    std::pair best(time_with(portion.machines), portion.machines);
    for (std::int64_t sharers = portion.machines + 1; sharers <= most; ++sharers) {
      best = std::min(best, {time_with(sharers), sharers});
    }
    return best.second;
  }

  std::int64_t rows_in_chunk(std::int64_t row_snapshots) const {
    return divide_up(chunk_[time_axis], row_snapshots);
  }

  // A chunk that two batches share would be read twice.
  std::int64_t fewest_levels(std::int64_t block_levels) const {
    const auto is_inside_chunk = [&](std::int64_t edge) {
      return edge % chunk_[depth_axis] != 0 && edge < cells_[depth_axis];
    };
    const bool splits = std::ranges::any_of(edges_along(grid_, depth_axis), is_inside_chunk);
    return splits ? block_levels : std::min(chunk_[depth_axis], block_levels);
  }

  // The commit lags some windows behind each worker, and all of those are fetched again if the
  // machines go. See journal/32-years-at-full-size.md.
  void share_long_windows(Portion& portion) const {
    const std::int64_t cells = portion.snapshots() * per_snapshot(cells_);
    while (cells * portion.windows > max_remote_cells_per_worker * cores_ &&
           halve(portion.windows, 1))
      continue;
  }

  // None of this makes a chunk be read twice. Workers share windows, and then machines do.
  void shrink_to_whole_chunks(Portion& portion) const {
    while (gains_by_shrinking(portion) && halve(portion.windows, 1)) continue;
    if (!request_.window_snapshots) {
      while (gains_by_shrinking(portion) && halve(portion.row_snapshots, chunk_[time_axis]))
        continue;
      const std::int64_t unit = rows_in_chunk(portion.row_snapshots);
      while (gains_by_shrinking(portion) && halve(portion.rows, unit)) continue;
    }
    while (portion.machines < resources_.machines && lacks_room(portion)) ++portion.machines;
  }

  // The room for decoding may be out of reach, however small the portion is.
  bool gains_by_shrinking(const Portion& portion) const {
    constexpr double negligible_share = 0.2;
    const MemoryNeeds needs = memory_.needs_of(portion);
    const double own = needs.states + needs.batch_input;
    return memory_.is_too_large(portion) ||
           (!memory_.fits(portion) && own > negligible_share * memory_.usable_bytes());
  }

  // Whether there is too little memory even if nothing is read ahead.
  bool lacks_room(const Portion& portion) const {
    if (!is_compressed()) return memory_.is_too_large(portion);
    if (memory_.splits_chunks(portion)) return gains_by_shrinking(portion);
    const MemoryNeeds needs = memory_.needs_of(portion);
    return needs.within(needs.batch_input) > memory_.usable_bytes();
  }

  // A chunk that several windows or batches share may have to go through the disk.
  void split_chunks_to_fit(Portion& portion) const {
    const auto must_shorten = [&] { return chunk_[time_axis] > 1 && lacks_room(portion); };
    while (!request_.batch_levels && lacks_room(portion) && halve(portion.levels, 1)) continue;
    while (must_shorten() && halve(portion.rows, 1)) continue;
    while (must_shorten() && halve(portion.row_snapshots, 1)) continue;
    while (memory_.is_too_large(portion) && halve(portion.rows, 1)) continue;
    while (memory_.is_too_large(portion) && halve(portion.row_snapshots, 1)) continue;
  }

  // A somewhat longer window may end inside fewer chunks.
  std::int64_t best_rows(Portion portion) const {
    const std::vector<std::int64_t> edges = edges_along(grid_, time_axis, portion.row_snapshots);
    const std::int64_t all_rows = std::ssize(edges) - 1;
    const std::int64_t fewest = std::min(portion.rows, all_rows);
    if (chunk_[time_axis] == 1 || memory_.splits_chunks(portion)) return fewest;
    // A window never has more blocks than were asked for, since --schedule is for those.
    const std::int64_t most = std::min(request_.blocks ? grid_.blocks[time_axis] : all_rows,
                                       fewest + std::max(fewest, chunk_[time_axis]));
    const auto cost_of = [&](std::int64_t rows) {
      double split_chunks = 0;
      for (std::int64_t row = rows; row < all_rows; row += rows) {
        split_chunks += std::ranges::binary_search(chunk_starts_, edges[row]) ? 0 : 1;
      }
      constexpr double cost_of_doubling = 0.1;  // in memory
      return split_chunks / static_cast<double>(chunk_starts_.size() + 1) +
             cost_of_doubling * static_cast<double>(rows) / static_cast<double>(fewest);
    };
    std::pair best(cost_of(fewest), fewest);
    for (portion.rows = fewest + 1; portion.rows <= most && memory_.fits(portion); ++portion.rows) {
      best = std::min(best, {cost_of(portion.rows), portion.rows});
    }
    return best.second;
  }

  // Enough for the rounds of a batch to cost little, and for every worker to decode a chunk.
  std::int64_t best_levels(Portion portion, std::int64_t block_levels) const {
    const std::int64_t unit = portion.levels = levels_of_a_request(portion, block_levels);
    const bool crosses_network = resources_.over_network && portion.machines > 1;
    const std::int64_t for_rounds =
        crosses_network ? batch_cells_across_machines : batch_cells_per_worker;
    const auto wanted = static_cast<double>(
        cores_ * std::max({for_rounds, cells_to_reuse_geometry(), chunk_.product() / 2}));
    Portion larger = portion;
    for (larger.levels += unit; memory_.batch_cells(portion) < wanted &&
                                portion.levels < block_levels && memory_.fits(larger);
         larger.levels += unit) {
      portion = larger;
    }
    return round_up(divide_up(block_levels, divide_up(block_levels, portion.levels)), unit);
  }

  // A block's geometry, or its made-up terrain, comes from main memory once in each batch, so more
  // levels pay. Compressed input would need a larger cache for them.
  std::int64_t cells_to_reuse_geometry() const {
    const bool pays = source_.computes_cells() || (source_.axes().curvilinear && !is_compressed());
    return pays ? deep_batch_cells_per_worker : 0;
  }

  bool is_compressed() const { return chunk_.product() > 1; }

  const Source& source_;
  const Criteria& criteria_;
  const LayoutRequest& request_;
  bw::Resources resources_;
  std::int64_t cores_ = divide_up(resources_.workers, resources_.workers_per_core);  // of a machine
  std::int64_t team_cores_ = 1;
  bw::Coords cells_ = source_.axes().shape();
  bw::Coords chunk_ = source_.chunk_shape();
  std::vector<std::int64_t> chunk_starts_ = source_.chunk_starts();
  bw::Grid grid_;
  Stages stages_;
  MemoryModel memory_{source_, criteria_, grid_, stages_, resources_};
};

}  // namespace

bw::Box Layout::batch_of(const bw::Box& bounds, std::int64_t batch) const {
  bw::Box box = bounds;
  const std::int64_t end = bounds.upper[depth_axis];
  box.lower[depth_axis] = std::min(bounds.lower[depth_axis] + batch * batch_levels, end);
  box.upper[depth_axis] = std::min(box.lower[depth_axis] + batch_levels, end);
  return box;
}

Layout choose_layout(const Source& source, const Criteria& criteria, const LayoutRequest& request,
                     const bw::Resources& resources) {
  Chooser chooser(source, criteria, request, resources,
                  request.blocks ? grid_with_blocks(source, *request.blocks)
                                 : choose_blocks(source, resources, {request.window_snapshots}));
  Layout layout = chooser.choose();
  const bw::Decomposition window(layout.grid);
  const std::int64_t wanted_blocks = min_blocks_per_worker * chooser.team_cores();
  const bool idles_workers =
      window.window_count() > 1 && chooser.team_cores() > 1 && window.block_count() < wanted_blocks;
  if (request.blocks || request.window_snapshots || !idles_workers) return layout;
  try {
    const WindowLimits limits{.max_block_cells = window.window_bounds().cells() / wanted_blocks};
    return Chooser(source, criteria, request, resources, choose_blocks(source, resources, limits))
        .choose();
  } catch (const bw::BadInput&) {  // smaller blocks have more ghosts
    return layout;
  }
}

}  // namespace census
