#include "census/layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>

#include "census/input/synthetic.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Runs count the cells of one snapshot of a block, with some padding, in 32 bits.
constexpr std::int64_t max_block_cells = INT32_MAX;

// A block has rows that are short enough for the processor's cache, and enough of them that its
// ghosts are a small share.
constexpr std::int64_t max_block_columns = 2048;
constexpr std::int64_t usual_block_rows = 300;
constexpr std::int64_t min_block_rows = 32;
constexpr std::int64_t min_block_cells = 1 << 17;

// A window is as short as keeps the workers busy, so that the same memory is used over and over.
// They need several blocks each to even out their loads. And one block collects each snapshot, so a
// window with few snapshots would end with most workers waiting.
constexpr std::int64_t blocks_per_worker = 4;
constexpr std::int64_t min_blocks_per_worker = 2;  // where memory allows only a short window
constexpr std::int64_t stripes_per_worker = 8;
constexpr std::int64_t workers_per_snapshot = 4;
constexpr std::int64_t window_cells_per_worker = 1 << 22;
constexpr std::int64_t batch_cells_per_worker = 1 << 21;
constexpr std::int64_t computed_batch_cells_per_worker = 1 << 23;  // which are never all in memory
constexpr std::int64_t batch_cells_per_curvilinear_worker = 1 << 24;

// Over a network, every round that crosses machines takes milliseconds. So a window takes a second
// or two, and holds whole snapshots on each machine, whose batches then stay inside it. If there
// are too few snapshots for that, batches are large too.
constexpr std::int64_t window_cells_per_networked_worker = 1 << 27;
constexpr std::int64_t batch_cells_per_networked_worker = 1 << 22;
constexpr std::int64_t batch_cells_across_machines = 1 << 25;

// The cost of passing compressed chunks or ghosts between machines, where the whole run costs 1.
constexpr double cost_of_divided_rows = 0.15;

// Measured on the synthetic ocean, of which about a fifth is eddy cores: see journal/memory.md. An
// ocean with more cores than these allow for makes the engine spill.
constexpr double machine_bytes = 20 << 20;
constexpr double worker_bytes = 3 << 20;
constexpr double coordinate_bytes_per_column = 16;  // of a curvilinear grid
constexpr double candidate_bytes_per_cell = 1.2;    // of a batch
constexpr double run_bytes_per_cell = 0.8;          // of a window
// Uncompressed input is read in bands of rows, of which each worker has a few in hand.
constexpr double band_bytes_per_worker = 4 << 20;
// For each byte of the chunks in it, a cache also holds compressed bytes and gaps.
constexpr double cache_overhead = 1.3;
constexpr double decoding_overhead = 1.25;  // a chunk that is being decoded has all of them
// The engine begins to spill a little above this share of the memory.
constexpr double usable_memory = 0.8;

constexpr double megabyte = 1 << 20;

void check_blocks(const bw::Coords& cells, const bw::Coords& blocks) {
  constexpr std::array names{"time", "depth", "y", "x"};
  bw::Coords largest = cells;
  for (int axis = 0; axis < bw::max_axes; ++axis) {
    if (blocks[axis] > cells[axis]) {
      throw bw::BadInput(fmt::format("--blocks asks for {} blocks along {}, but at most {} fit",
                                     blocks[axis], names[axis], cells[axis]));
    }
    largest[axis] = divide_up(cells[axis], blocks[axis]);
  }
  if (per_snapshot(largest) > max_block_cells) {
    throw bw::BadInput(fmt::format("a block may hold {} cells of a snapshot; give more --blocks",
                                   max_block_cells));
  }
}

// The first cell of each block along an axis, and then the end of the axis.
std::vector<std::int64_t> edges_along(const bw::Grid& grid, Axis axis,
                                      std::optional<std::int64_t> max_cells = {}) {
  const bw::Decomposition line({.cells = grid.cells[axis],
                                .blocks = grid.blocks[axis],
                                .boundaries = {grid.boundaries[axis]},
                                .windows = {{.blocks = INT32_MAX, .max_block_cells = max_cells}}});
  std::vector<std::int64_t> edges{0};
  for (std::uint32_t block = 0; block < line.block_count(); ++block) {
    edges.push_back(line.bounds(bw::BlockId(block)).upper[0]);
  }
  return edges;
}

std::int64_t longest_between(std::span<const std::int64_t> edges) {
  std::int64_t longest = 0;
  for (std::size_t i = 1; i < edges.size(); ++i) {
    longest = std::max(longest, edges[i] - edges[i - 1]);
  }
  return longest;
}

// What is in hand at one time. A row is the blocks that have the same snapshots.
struct Portion {
  std::int64_t rows = 1;           // in a window
  std::int64_t row_snapshots = 1;  // at most
  std::int64_t levels = 1;         // of a block, in a batch

  std::int64_t snapshots() const { return rows * row_snapshots; }
};

// False if it is down to one unit already.
bool halve(std::int64_t& count, std::int64_t unit) {
  if (count <= unit) return false;
  count = std::max(count / 2 / unit * unit, unit);
  return true;
}

// The bytes that one machine needs for a portion.
struct MemoryNeeds {
  double fixed = 0;          // processes, their buffers, and ghosts on their way
  double states = 0;         // of the blocks, which the engine can spill
  double batch_input = 0;    // in the cache, so that each chunk is read once
  double min_cache = 0;      // for the chunks that the workers are using at one moment
  double decoding = 0;       // in the cache, for every worker to decode a chunk
  double fetched_share = 0;  // of the cache's size, for cells that come from other machines

  double within(double cache) const { return fixed + states + cache * (1 + fetched_share); }
  double largest_cache_within(double bytes) const {
    return (bytes - fixed - states) / (1 + fetched_share);
  }
  // With room for this batch, and for what is being read meanwhile.
  double wanted_cache() const {
    return std::max(batch_input + std::max(batch_input, decoding), min_cache);
  }
};

std::string memory_option_for(double bytes) {
  return fmt::format("{:.0f}M", std::floor(bytes / megabyte) + 1);
}

class Chooser {
 public:
  Chooser(const Source& source, const Criteria& criteria, const LayoutRequest& request,
          const bw::Resources& resources, std::optional<std::int64_t> short_window = {})
      : source_(source), request_(request), resources_(resources) {
    grid_.boundaries.resize(bw::max_axes);
    if (request.blocks) {
      grid_.blocks = *request.blocks;
    } else {
      choose_blocks(short_window);
    }
    check_blocks(cells_, grid_.blocks);
    stages_ = Stages::choose(cells_, grid_.blocks, criteria.smooth);
    grid_.ghost = {0, 0, stages_.ghost_width, stages_.ghost_width};
    chunks_under_block_ = max_chunks_along_block(y_axis) * max_chunks_along_block(x_axis);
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
    check_memory(portion);
    const double cache = cache_bytes(portion);
    const MemoryNeeds needs = needs_of(portion);
    return {grid_,
            stages_,
            portion.levels,
            divide_up(block_levels, portion.levels),
            batches_ahead(needs, cache),
            stripe_for(portion),
            static_cast<std::uint64_t>(needs.within(std::min(cache, needs.wanted_cache()))),
            cache == usual_cache_bytes_
                ? std::nullopt
                : std::optional(static_cast<std::uint32_t>(cache / megabyte)),
            describe_spilling(portion, unsplit)};
  }

 private:
  // The workers of a machine share chunks at no cost, so a large chunk is divided along y and x,
  // and along time too if each machine can still have whole ones.
  void choose_blocks(std::optional<std::int64_t> short_window) {
    bw::Coords shape = cells_;
    const auto limit = [&](Axis axis, std::int64_t most) {
      const std::int64_t even = divide_up(cells_[axis], divide_up(cells_[axis], most));
      const bool may_divide =
          axis == time_axis ? std::ssize(chunk_starts_) + 1 >= resources_.machines : axis >= y_axis;
      const bool divides_chunk = may_divide && chunk_[axis] > even;
      shape[axis] = std::min(divides_chunk ? even : round_up(even, chunk_[axis]), cells_[axis]);
    };
    const auto halve_while_few = [&](Axis axis, std::int64_t least, std::int64_t wanted) {
      for (std::int64_t most = shape[axis] / 2; most >= least; most /= 2) {
        const bool are_few = cells_.product() / shape.product() < wanted;
        if (shape.product() >= 2 * min_block_cells && are_few) limit(axis, most);
      }
    };
    limit(x_axis, max_block_columns);
    limit(y_axis, std::max(usual_block_rows, min_block_cells / shape[x_axis]));
    limit(depth_axis, std::max<std::int64_t>(max_block_cells / shape[y_axis] / shape[x_axis], 1));
    limit(time_axis, std::min(divide_up(min_block_cells, per_snapshot(shape)),
                              request_.window_snapshots.value_or(INT64_MAX)));
    const std::int64_t columns = cells_[y_axis] * cells_[x_axis] / shape[y_axis] / shape[x_axis];
    halve_while_few(depth_axis, 1, resources_.machines * std::max<std::int64_t>(columns, 1));
    halve_while_few(y_axis, usual_block_rows / 4, blocks_per_worker * workers_);
    halve_while_few(depth_axis, 1, blocks_per_worker * workers_);
    halve_while_few(y_axis, min_block_rows, blocks_per_worker * workers_);
    while (short_window && shape[y_axis] * shape[x_axis] >= min_block_cells / 2 &&
           *short_window * per_snapshot(cells_) / shape.product() <
               min_blocks_per_worker * workers_) {
      const Axis axis = shape[x_axis] > 2 * shape[y_axis] ? x_axis : y_axis;
      const std::int64_t before = shape[axis];
      limit(axis, divide_up(before, 2));
      if (shape[axis] >= before || shape[y_axis] < 2 * min_block_rows) break;
    }

    for (const Axis axis : {time_axis, depth_axis, y_axis, x_axis}) {
      std::vector<std::int64_t>& boundaries = grid_.boundaries[axis];
      for (std::int64_t cut = 0; (cut = next_boundary(axis, cut, shape[axis])) < cells_[axis];) {
        boundaries.push_back(cut);
      }
      grid_.blocks[axis] = std::ssize(boundaries) + 1;
    }
  }

  // Along time, the chunks of each file start anew.
  std::int64_t next_boundary(Axis axis, std::int64_t cut, std::int64_t length) const {
    if (axis != time_axis || chunk_[axis] == 1) return cut + length;
    const std::int64_t beyond = std::max<std::int64_t>(length - chunk_[axis], 0);
    const auto next = std::ranges::upper_bound(chunk_starts_, cut + beyond);
    const std::int64_t end = next == chunk_starts_.end() ? cells_[axis] : *next;
    return length >= chunk_[axis] ? end : cut + divide_up(end - cut, divide_up(end - cut, length));
  }

  Portion wanted_window() const {
    const std::int64_t longest = longest_between(edges_along(grid_, time_axis));
    const std::int64_t all_rows = grid_.blocks[time_axis];
    if (const auto given = request_.window_snapshots) {
      return {std::clamp<std::int64_t>(*given / longest, 1, all_rows), std::min(longest, *given)};
    }
    const std::int64_t worker_cells =
        resources_.over_network ? window_cells_per_networked_worker : window_cells_per_worker;
    const std::int64_t snapshots =
        round_up(std::max(divide_up(workers_, workers_per_snapshot),
                          divide_up(workers_ * worker_cells, per_snapshot(cells_))),
                 chunk_[time_axis]);
    const std::int64_t rows =
        std::min(all_rows,
                 std::max({divide_up(snapshots, longest),
                           divide_up(blocks_per_worker * workers_, per_snapshot(grid_.blocks)),
                           wants_whole_rows() ? resources_.machines * rows_in_chunk(longest) : 1}));
    return {rows, std::min(longest, round_up(divide_up(snapshots, rows), chunk_[time_axis]))};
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
    const MemoryNeeds needs = needs_of(portion);
    const double own = needs.states + needs.batch_input;
    return is_too_large(portion) || (!fits(portion) && own > negligible_share * usable_bytes_);
  }

  // A chunk that several windows or batches share may have to go through the disk.
  void split_chunks_to_fit(Portion& portion) const {
    const auto must_split = [&] {
      const MemoryNeeds needs = needs_of(portion);
      return splits_chunks(portion) ? gains_by_shrinking(portion)
                                    : needs.within(needs.batch_input) > usable_bytes_;
    };
    const auto must_shorten = [&] { return chunk_[time_axis] > 1 && must_split(); };
    const auto must_thin = [&] { return is_compressed() ? must_split() : is_too_large(portion); };
    while (!request_.batch_levels && must_thin() && halve(portion.levels, 1)) continue;
    while (must_shorten() && halve(portion.rows, 1)) continue;
    while (must_shorten() && halve(portion.row_snapshots, 1)) continue;
    while (is_too_large(portion) && halve(portion.rows, 1)) continue;
    while (is_too_large(portion) && halve(portion.row_snapshots, 1)) continue;
  }
  bool is_too_large(const Portion& portion) const {
    const MemoryNeeds needs = needs_of(portion);
    return needs.within(needs.min_cache) > usable_bytes_;
  }
  bool splits_chunks(const Portion& portion) const {
    return portion.snapshots() < std::min(chunk_[time_axis], cells_[time_axis]) ||
           portion.levels * grid_.blocks[depth_axis] <
               std::min(chunk_[depth_axis], cells_[depth_axis]);
  }

  // A somewhat longer window may divide the rows, the machines or the chunks more evenly.
  std::int64_t best_rows(Portion portion) const {
    const std::vector<std::int64_t> edges = edges_along(grid_, time_axis, portion.row_snapshots);
    const std::int64_t all_rows = std::ssize(edges) - 1;
    const std::int64_t fewest = std::min(portion.rows, all_rows);
    if (splits_chunks(portion)) return fewest;
    const std::int64_t most = std::min(all_rows, fewest + std::max(fewest, chunk_[time_axis]));
    const auto cost_of = [&](std::int64_t rows) {
      double split_chunks = 0;
      for (std::int64_t row = rows; chunk_[time_axis] > 1 && row < all_rows; row += rows) {
        split_chunks += std::ranges::binary_search(chunk_starts_, edges[row]) ? 0 : 1;
      }
      const bool divides_rows = wants_whole_rows() && rows % resources_.machines != 0;
      constexpr double cost_of_doubling = 0.1;  // in memory
      return static_cast<double>(round_up(all_rows, rows)) / static_cast<double>(all_rows) +
             split_chunks / static_cast<double>(chunk_starts_.size() + 1) +
             (divides_rows ? cost_of_divided_rows : 0) +
             cost_of_doubling * static_cast<double>(rows) / static_cast<double>(fewest);
    };
    std::pair best(cost_of(fewest), fewest);
    for (portion.rows = fewest + 1; portion.rows <= most && fits(portion); ++portion.rows) {
      best = std::min(best, {cost_of(portion.rows), portion.rows});
    }
    return best.second;
  }

  // Enough for the rounds of a batch to cost little, and for every worker to decode a chunk.
  std::int64_t best_levels(Portion portion, std::int64_t block_levels) const {
    const std::int64_t unit = portion.levels;
    const std::int64_t worker_cells = !resources_.over_network ? batch_cells_per_worker
                                      : portion.rows % resources_.machines == 0
                                          ? batch_cells_per_networked_worker
                                          : batch_cells_across_machines;
    const std::int64_t computed = source_.computes_cells() ? computed_batch_cells_per_worker : 0;
    const auto wanted = static_cast<double>(
        resources_.workers *
        std::max({worker_cells, computed, chunk_.product() / 2, cells_to_reuse_geometry()}));
    Portion larger = portion;
    for (larger.levels += unit;
         batch_cells(portion) < wanted && portion.levels < block_levels && fits(larger);
         larger.levels += unit) {
      portion = larger;
    }
    return round_up(divide_up(block_levels, divide_up(block_levels, portion.levels)), unit);
  }

  // The geometry of a large block comes from main memory once in each batch, so more levels pay.
  // Small blocks gained nothing from them, and compressed input would need a larger cache.
  std::int64_t cells_to_reuse_geometry() const {
    const std::int64_t block_cells =
        cells_[y_axis] / grid_.blocks[y_axis] * (cells_[x_axis] / grid_.blocks[x_axis]);
    const bool pays =
        source_.axes().curvilinear && !is_compressed() && block_cells >= min_block_cells;
    return pays ? batch_cells_per_curvilinear_worker : 0;
  }

  // Blocks wait for their neighbors in every batch, so the busiest worker sets the pace. A worker
  // with few blocks gets them one or two at a time, which lets their weights be evened out.
  std::uint32_t stripe_for(const Portion& portion) const {
    const std::int64_t blocks_each = portion.rows * per_snapshot(grid_.blocks) / workers_;
    return blocks_each > 4 * stripes_per_worker ? 0 : divide_up(blocks_each, stripes_per_worker);
  }

  // These are for one machine.
  double batch_cells(const Portion& portion) const {
    const std::int64_t levels =
        std::min(portion.levels * grid_.blocks[depth_axis], cells_[depth_axis]);
    return window_cells(portion) * static_cast<double>(levels) /
           static_cast<double>(cells_[depth_axis]);
  }
  double window_cells(const Portion& portion) const {
    const std::int64_t snapshots = std::min(portion.snapshots(), cells_[time_axis]);
    return static_cast<double>(snapshots * per_snapshot(cells_)) / resources_.machines;
  }
  MemoryNeeds needs_of(const Portion& portion) const {
    const Components<Encoding>& encodings = source_.encodings(0);
    const auto stored = static_cast<double>(encodings[0].cell_bytes() + encodings[1].cell_bytes());
    const double floats = 2 * sizeof(float);
    const double ghosts = Stages::ghost_share(cells_, grid_.blocks, stages_.ghost_width);
    const auto columns = static_cast<double>(cells_[y_axis] * cells_[x_axis]);
    const double workers = resources_.workers;
    MemoryNeeds needs{
        .fixed =
            machine_bytes + workers * worker_bytes +
            (source_.axes().curvilinear ? columns * (bw::CurvilinearGrid::metrics_bytes_per_cell +
                                                     coordinate_bytes_per_column)
                                        : 0) +
            batch_cells(portion) * ghosts * (stages_.single ? stored : 2 * floats),
        .states =
            batch_cells(portion) * (candidate_bytes_per_cell + (stages_.single ? 0 : floats)) +
            window_cells(portion) * run_bytes_per_cell};
    if (source_.computes_cells()) {
      const double ground = columns * static_cast<double>(portion.rows * grid_.blocks[depth_axis]);
      needs.fixed += std::min(ground / resources_.machines, workers * synthetic_cache_bytes);
      return needs;
    }
    if (!is_compressed()) {
      needs.batch_input = batch_cells(portion) * stored;
      needs.min_cache = workers * band_bytes_per_worker;
      return needs;
    }
    // Chunks are decoded whole, however little of them a batch has. Each worker keeps in hand
    // those under one level of its block.
    const double chunk_bytes = static_cast<double>(chunk_.product()) * stored * cache_overhead;
    const double chunks =
        std::max(batch_cells(portion) * overreach(portion) * machines_per_chunk(portion) /
                     static_cast<double>(chunk_.product()),
                 1.0);
    needs.decoding = workers * chunk_bytes / 2 * decoding_overhead;
    needs.fetched_share = resources_.machines > 1 ? 0.5 : 0;
    const double in_hand = workers * static_cast<double>(chunks_under_block_) * chunk_bytes;
    if (splits_chunks(portion)) {  // the cache only decodes, and workers copy their cells
      const double block_cells =
          columns / static_cast<double>(grid_.blocks[y_axis] * grid_.blocks[x_axis]);
      needs.fixed += std::min(in_hand / static_cast<double>(chunk_[time_axis] * chunk_[depth_axis]),
                              4 * workers * block_cells * stored);
      needs.min_cache = 2 * chunk_bytes;
      return needs;
    }
    needs.batch_input = std::ceil(chunks) * chunk_bytes;
    needs.min_cache = std::min(needs.batch_input, in_hand);
    return needs;
  }
  std::int64_t max_chunks_along_block(Axis axis) const {
    const std::vector<std::int64_t> edges = edges_along(grid_, axis);
    std::int64_t most = 0;
    for (std::size_t i = 1; i < edges.size(); ++i) {
      most = std::max(most, divide_up(edges[i], chunk_[axis]) - edges[i - 1] / chunk_[axis]);
    }
    return most;
  }
  // Machines that divide a row among them may each have to decode the chunks that they share.
  double machines_per_chunk(const Portion& portion) const {
    const std::int64_t sharers =
        divide_up(resources_.machines, portion.rows * grid_.blocks[depth_axis]);
    const std::int64_t chunks =
        divide_up(cells_[y_axis], chunk_[y_axis]) * divide_up(cells_[x_axis], chunk_[x_axis]);
    return static_cast<double>(round_up(chunks, sharers)) / static_cast<double>(chunks);
  }
  // How many cells a batch's chunks have for each of its own.
  double overreach(const Portion& portion) const {
    const auto along = [&](Axis axis, std::int64_t length) {
      const std::int64_t whole = std::min(round_up(length, chunk_[axis]), cells_[axis]);
      return std::max(static_cast<double>(whole) / static_cast<double>(length), 1.0);
    };
    return along(time_axis, portion.snapshots()) *
           along(depth_axis, portion.levels * grid_.blocks[depth_axis]);
  }

  bool fits(const Portion& portion) const {
    const MemoryNeeds needs = needs_of(portion);
    return needs.within(needs.wanted_cache()) <= usable_bytes_;
  }

  // Enough for every worker to have a chunk to decode, as far as the cache has room for them.
  static std::int64_t batches_ahead(const MemoryNeeds& needs, double cache) {
    constexpr double max_batches = 16;
    if (needs.batch_input == 0) return 1;
    const double wanted = std::min(needs.decoding / decoding_overhead, cache) / needs.batch_input;
    return std::llround(std::clamp(wanted, 1.0, max_batches));
  }

  // The engine's usual share of the memory, unless two batches need more, or the rest needs it.
  double cache_bytes(const Portion& portion) const {
    const MemoryNeeds needs = needs_of(portion);
    if (source_.computes_cells()) return usual_cache_bytes_;
    const double wanted = std::max(needs.wanted_cache(), usual_cache_bytes_);
    return std::max(std::min(wanted, needs.largest_cache_within(usable_bytes_)), needs.min_cache);
  }

  // Of the states, only the one that each worker is running cannot be spilled, nor its two copies.
  void check_memory(const Portion& portion) const {
    MemoryNeeds needs = needs_of(portion);
    const double blocks =
        static_cast<double>(portion.rows * per_snapshot(grid_.blocks)) / resources_.machines;
    needs.states *= std::min(3 * resources_.workers / blocks, 1.0);
    if (needs.within(needs.min_cache) <= static_cast<double>(resources_.memory_bytes)) return;
    throw bw::BadInput(fmt::format(
        "this census needs --memory {} or more on each machine, but has {:.0f}M; it needs less "
        "with fewer --processes{}",
        memory_option_for(needs.within(needs.min_cache)),
        static_cast<double>(resources_.memory_bytes) / megabyte,
        request_.window_snapshots || request_.batch_levels ? ", or a smaller --window or --batch"
                                                           : ""));
  }

  std::string describe_spilling(const Portion& portion, const Portion& unsplit) const {
    if (!is_compressed()) return "";
    const bool stays = cache_bytes(portion) >= needs_of(portion).batch_input;
    if (stays && overreach(portion) <= overreach(unsplit)) return "";
    const MemoryNeeds once = needs_of(unsplit);
    return fmt::format(
        "to fit in memory, the census keeps inflated chunks on the local disk; --memory {} would "
        "avoid that",
        memory_option_for(once.within(once.batch_input) / usable_memory));
  }

  bool is_compressed() const { return chunk_.product() > 1; }
  bool wants_whole_rows() const { return resources_.over_network || chunk_.product() > 1; }

  const Source& source_;
  const LayoutRequest& request_;
  bw::Resources resources_;
  double usable_bytes_ = usable_memory * static_cast<double>(resources_.memory_bytes);
  double usual_cache_bytes_ = static_cast<double>(resources_.memory_bytes) / 3;
  std::int64_t workers_ = std::int64_t{resources_.machines} * resources_.workers;
  bw::Coords cells_ = source_.axes().shape();
  bw::Coords chunk_ = source_.chunk_shape();
  std::vector<std::int64_t> chunk_starts_ = source_.chunk_starts();
  bw::Grid grid_{.cells = cells_,
                 .blocks = cells_,
                 .periodic = {false, false, false, source_.axes().periodic()}};
  Stages stages_;
  std::int64_t chunks_under_block_ = 1;  // under one level of it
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
  Layout layout = Chooser(source, criteria, request, resources).choose();
  const bw::Decomposition window(layout.grid);
  const bool idles_workers =
      window.window_count() > 1 &&
      window.block_count() < min_blocks_per_worker * resources.machines * resources.workers;
  if (request.blocks || request.window_snapshots || !idles_workers) return layout;
  try {
    return Chooser(source, criteria, request, resources, window.window_bounds().shape()[time_axis])
        .choose();
  } catch (const bw::BadInput&) {  // smaller blocks have more ghosts
    return layout;
  }
}

}  // namespace census
