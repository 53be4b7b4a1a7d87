#include "census/layout.hpp"

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>

#include "census/kernel.hpp"
#include "census/layout/blocks.hpp"
#include "census/layout/memory_model.hpp"

namespace census {
namespace {

// A window is as short as keeps the workers busy, so that the same memory is used over and over.
// They need several blocks each to even out their loads. And one block collects each snapshot, so a
// window with few snapshots would end with most workers waiting.
constexpr std::int64_t stripes_per_worker = 8;
constexpr std::int64_t max_workers_per_snapshot = 4;
// This takes a worker two or three seconds, which is longer than a silent death goes unnoticed.
constexpr std::int64_t max_window_cells_per_worker = 1 << 28;
constexpr std::int64_t window_cells_per_worker = 1 << 22;
constexpr std::int64_t batch_cells_per_worker = 1 << 21;
constexpr std::int64_t computed_batch_cells_per_worker = 1 << 23;  // which are never all in memory
constexpr std::int64_t batch_cells_per_curvilinear_worker = 1 << 23;

// Over a network, every round that crosses machines takes milliseconds. So a window takes a second
// or two, and holds whole snapshots on each machine, whose batches then stay inside it. If there
// are too few snapshots for that, batches are large too.
constexpr std::int64_t window_cells_per_networked_worker = 1 << 27;
constexpr std::int64_t batch_cells_per_networked_worker = 1 << 22;
constexpr std::int64_t batch_cells_across_machines = 1 << 25;

// The cost of passing compressed chunks or ghosts between machines, where the whole run costs 1.
constexpr double cost_of_divided_rows = 0.15;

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
    if (!request_.window_snapshots) shrink_to_whole_chunks(portion);
    const Portion unsplit = portion;
    if (!request_.window_snapshots) {
      split_chunks_to_fit(portion);
      portion.rows = best_rows(portion);
    }
    if (!request_.batch_levels) portion.levels = best_levels(portion, block_levels);
    portion.levels = std::min(portion.levels, block_levels);
    grid_.windows = {time_axis, portion.rows, portion.row_snapshots};
    const bool is_given = request_.window_snapshots || request_.batch_levels;
    memory_.check(portion, is_given ? ", or a smaller --window or --batch" : "");
    return {.grid = grid_,
            .stages = stages_,
            .batch_levels = portion.levels,
            .batches = divide_up(block_levels, portion.levels),
            .batches_ahead = memory_.batches_ahead(portion),
            .stripe = stripe_for(portion),
            .group = static_cast<std::uint32_t>(resources_.over_network ? per_snapshot(grid_.blocks)
                                                                        : 0),
            .memory_bytes = memory_.expected_bytes(portion),
            .cache_megabytes = memory_.cache_megabytes(portion),
            .warning = memory_.describe_spilling(portion, unsplit)};
  }

 private:
  Portion wanted_window() const {
    const std::int64_t longest = longest_between(edges_along(grid_, time_axis));
    const std::int64_t all_rows = grid_.blocks[time_axis];
    if (const auto given = request_.window_snapshots) {
      return {std::clamp<std::int64_t>(*given / longest, 1, all_rows), std::min(longest, *given)};
    }
    // Workers that share a core take turns, so further ones need no longer window to stay busy.
    const std::int64_t running = workers_ / resources_.workers_per_core;
    const std::int64_t worker_cells =
        resources_.over_network ? window_cells_per_networked_worker : window_cells_per_worker;
    const std::int64_t snapshots =
        round_up(std::max(divide_up(running, max_workers_per_snapshot),
                          divide_up(running * worker_cells, per_snapshot(cells_))),
                 chunk_[time_axis]);
    const std::int64_t rows =
        std::min(all_rows,
                 std::max({divide_up(snapshots, longest), rows_to_outlast_a_timeout(),
                           divide_up(blocks_per_worker * workers_, per_snapshot(grid_.blocks)),
                           wants_whole_rows() ? resources_.machines * rows_in_chunk(longest) : 1}));
    return {rows, std::min(longest, round_up(divide_up(snapshots, rows), chunk_[time_axis]))};
  }

  // When a machine falls silent, the others can work on only until the end of the window. So each
  // worker gets slices of its own, unless compressed input would need too large a cache for that.
  // A network has a rule of its own. See journal/window-length.md.
  std::int64_t rows_to_outlast_a_timeout() const {
    if (resources_.machines == 1 || is_compressed() || resources_.over_network) return 1;
    const std::int64_t sharers = divide_up(per_snapshot(cells_), max_window_cells_per_worker);
    return divide_up(workers_, sharers * grid_.blocks[depth_axis]);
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

  // This only idles some workers.
  void shrink_to_whole_chunks(Portion& portion) const {
    while (gains_by_shrinking(portion) && halve(portion.row_snapshots, chunk_[time_axis])) continue;
    const std::int64_t unit = rows_in_chunk(portion.row_snapshots);
    while (gains_by_shrinking(portion) && halve(portion.rows, unit)) continue;
  }

  // The room for decoding may be out of reach, however small the portion is.
  bool gains_by_shrinking(const Portion& portion) const {
    constexpr double negligible_share = 0.2;
    const MemoryNeeds needs = memory_.needs_of(portion);
    const double own = needs.states + needs.batch_input;
    return memory_.is_too_large(portion) ||
           (!memory_.fits(portion) && own > negligible_share * memory_.usable_bytes());
  }

  // A chunk that several windows or batches share may have to go through the disk.
  void split_chunks_to_fit(Portion& portion) const {
    const auto must_split = [&] {
      const MemoryNeeds needs = memory_.needs_of(portion);
      return memory_.splits_chunks(portion)
                 ? gains_by_shrinking(portion)
                 : needs.within(needs.batch_input) > memory_.usable_bytes();
    };
    const auto must_shorten = [&] { return chunk_[time_axis] > 1 && must_split(); };
    const auto must_thin = [&] {
      return is_compressed() ? must_split() : memory_.is_too_large(portion);
    };
    while (!request_.batch_levels && must_thin() && halve(portion.levels, 1)) continue;
    while (must_shorten() && halve(portion.rows, 1)) continue;
    while (must_shorten() && halve(portion.row_snapshots, 1)) continue;
    while (memory_.is_too_large(portion) && halve(portion.rows, 1)) continue;
    while (memory_.is_too_large(portion) && halve(portion.row_snapshots, 1)) continue;
  }

  // A somewhat longer window may divide the rows, the machines or the chunks more evenly. Over a
  // network a shorter one may too, since leaving some machines spare costs less than cutting rows.
  std::int64_t best_rows(Portion portion) const {
    const std::vector<std::int64_t> edges = edges_along(grid_, time_axis, portion.row_snapshots);
    const std::int64_t all_rows = std::ssize(edges) - 1;
    const std::int64_t fewest = std::min(portion.rows, all_rows);
    if (memory_.splits_chunks(portion)) return fewest;
    // A window never has more blocks than were asked for, since --schedule is for those.
    const std::int64_t most = std::min(request_.blocks ? grid_.blocks[time_axis] : all_rows,
                                       fewest + std::max(fewest, chunk_[time_axis]));
    const bool may_spare = resources_.over_network && chunk_[time_axis] == 1;
    const auto cost_of = [&](std::int64_t rows) {
      double split_chunks = 0;
      for (std::int64_t row = rows; chunk_[time_axis] > 1 && row < all_rows; row += rows) {
        split_chunks += std::ranges::binary_search(chunk_starts_, edges[row]) ? 0 : 1;
      }
      const bool divides_rows = wants_whole_rows() && rows % resources_.machines != 0;
      const double time = may_spare
                              ? share_rows(rows, resources_.machines).time() * resources_.machines
                              : static_cast<double>(rows);
      constexpr double cost_of_doubling = 0.1;  // in memory
      return time * static_cast<double>(divide_up(all_rows, rows)) / static_cast<double>(all_rows) +
             split_chunks / static_cast<double>(chunk_starts_.size() + 1) +
             (divides_rows && !may_spare ? cost_of_divided_rows : 0) +
             cost_of_doubling * static_cast<double>(rows) / static_cast<double>(fewest);
    };
    std::pair best(cost_of(fewest), fewest);
    for (portion.rows = may_spare ? divide_up(2 * fewest, 3) : fewest; portion.rows <= most;
         ++portion.rows) {
      if (memory_.fits(portion)) best = std::min(best, {cost_of(portion.rows), portion.rows});
    }
    return best.second;
  }

  // Enough for the rounds of a batch to cost little, and for every worker to decode a chunk.
  std::int64_t best_levels(Portion portion, std::int64_t block_levels) const {
    const std::int64_t unit = portion.levels;
    const std::int64_t worker_cells = !resources_.over_network ? batch_cells_per_worker
                                      : portion.rows % resources_.machines == 0 ||
                                              share_rows(portion.rows, resources_.machines).is_whole
                                          ? batch_cells_per_networked_worker
                                          : batch_cells_across_machines;
    const std::int64_t computed = source_.computes_cells() ? computed_batch_cells_per_worker : 0;
    // Fresh memory is dear, so workers that share a core also share the largest size of batch.
    const std::int64_t for_rounds =
        std::min(std::max({worker_cells, computed, cells_to_reuse_geometry()}),
                 batch_cells_across_machines / resources_.workers_per_core);
    const auto wanted =
        static_cast<double>(resources_.workers * std::max(for_rounds, chunk_.product() / 2));
    Portion larger = portion;
    for (larger.levels += unit; memory_.batch_cells(portion) < wanted &&
                                portion.levels < block_levels && memory_.fits(larger);
         larger.levels += unit) {
      portion = larger;
    }
    return round_up(divide_up(block_levels, divide_up(block_levels, portion.levels)), unit);
  }

  // A block's geometry comes from main memory once in each batch, so more levels pay. Compressed
  // input would need a larger cache for them.
  std::int64_t cells_to_reuse_geometry() const {
    return source_.axes().curvilinear && !is_compressed() ? batch_cells_per_curvilinear_worker : 0;
  }

  // Blocks wait for their neighbors in every batch, so the busiest worker sets the pace. A worker
  // with few blocks gets them one or two at a time, which lets their weights be evened out. That
  // matters less than having whole slices, or enough of a file's rows to map them and not copy.
  std::uint32_t stripe_for(const Portion& portion) const {
    constexpr std::uint32_t one_range = UINT32_MAX;
    if (portion.rows * grid_.blocks[depth_axis] % workers_ == 0) return one_range;
    const std::int64_t blocks = portion.rows * per_snapshot(grid_.blocks);
    const std::int64_t blocks_each = blocks / workers_;
    const std::int64_t half_a_row = divide_up(grid_.blocks[x_axis], 2);
    if (!source_.computes_cells() && !is_compressed() && half_a_row > 1) {
      if (blocks_each >= grid_.blocks[x_axis]) return one_range;
      if (blocks == half_a_row * workers_) return half_a_row;
    }
    return blocks_each > 4 * stripes_per_worker ? 0 : divide_up(blocks_each, stripes_per_worker);
  }

  bool is_compressed() const { return chunk_.product() > 1; }
  bool wants_whole_rows() const { return resources_.over_network || chunk_.product() > 1; }

  const Source& source_;
  const LayoutRequest& request_;
  bw::Resources resources_;
  std::int64_t workers_ = std::int64_t{resources_.machines} * resources_.workers;
  bw::Coords cells_ = source_.axes().shape();
  bw::Coords chunk_ = source_.chunk_shape();
  std::vector<std::int64_t> chunk_starts_ = source_.chunk_starts();
  bw::Grid grid_;
  Stages stages_;
  MemoryModel memory_{source_, grid_, stages_, resources_};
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
  const auto layout_on = [&](bw::Grid grid) {
    return Chooser(source, criteria, request, resources, std::move(grid)).choose();
  };
  if (request.blocks) return layout_on(grid_with_blocks(source, *request.blocks));
  Layout layout = layout_on(choose_blocks(source, resources, {.given = request.window_snapshots}));
  const bw::Decomposition window(layout.grid);
  const bool idles_workers =
      window.window_count() > 1 &&
      window.block_count() < min_blocks_per_worker * resources.machines * resources.workers;
  if (request.window_snapshots || !idles_workers) return layout;
  try {
    return layout_on(choose_blocks(source, resources,
                                   {.short_window = window.window_bounds().shape()[time_axis]}));
  } catch (const bw::BadInput&) {  // smaller blocks have more ghosts
    return layout;
  }
}

}  // namespace census
