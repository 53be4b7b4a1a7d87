#include "census/layout/memory_model.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <cmath>

#include "census/input/synthetic.hpp"
#include "census/kernel.hpp"
#include "census/layout/blocks.hpp"

namespace census {
namespace {

// Measured on the synthetic ocean, of which about a fifth is eddy cores: see journal/memory.md. An
// ocean with more cores than these allow for makes the engine spill.
constexpr double machine_bytes = 20 << 20;
constexpr double worker_bytes = 3 << 20;
constexpr double coordinate_bytes_per_column = 16;  // of a curvilinear grid
constexpr double candidate_bytes_per_cell = 1.4;    // of a batch
constexpr double run_bytes_per_cell = 0.8;          // of a window
// Also of a window: the sums of each run for one measured variable, and the packed runs and the
// links of a snapshot, with their copies on the way to the join. See journal/eddy-atlas.md.
constexpr double measured_bytes_per_cell = 0.9;
constexpr double link_bytes_per_cell = 0.2;
// Uncompressed input is read in bands of rows, of which each worker has a few in hand.
constexpr double band_bytes_per_worker = 4 << 20;
constexpr double remote_bytes_per_worker = 128 << 20;  // that are read ahead
// For each byte of the chunks in it, a cache also holds compressed bytes and gaps.
constexpr double cache_overhead = 1.3;
constexpr double decoding_overhead = 1.25;  // a chunk that is being decoded has all of them
// The engine begins to spill a little above this share of the memory.
constexpr double usable_memory = 0.8;

constexpr double megabyte = 1 << 20;

std::string memory_option_for(double bytes) {
  return fmt::format("{:.0f}M", std::floor(bytes / megabyte) + 1);
}

}  // namespace

MemoryModel::MemoryModel(const Source& source, const Criteria& criteria, bw::Grid grid,
                         const Stages& stages, const bw::Resources& resources)
    : source_(source),
      criteria_(criteria),
      grid_(std::move(grid)),
      stages_(stages),
      resources_(resources),
      usable_bytes_(usable_memory * static_cast<double>(resources.memory_bytes)) {}

bool MemoryModel::is_too_large(const Portion& portion) const {
  const MemoryNeeds needs = needs_of(portion);
  return needs.within(needs.min_cache) > usable_bytes_;
}

bool MemoryModel::splits_chunks(const Portion& portion) const { return splits(portion, chunk_); }

bool MemoryModel::splits(const Portion& portion, const bw::Coords& chunk) const {
  return portion.snapshots() < std::min(chunk[time_axis], cells_[time_axis]) ||
         portion.levels * grid_.blocks[depth_axis] <
             std::min(chunk[depth_axis], cells_[depth_axis]);
}

double MemoryModel::batch_cells(const Portion& portion) const {
  const std::int64_t levels =
      std::min(portion.levels * grid_.blocks[depth_axis], cells_[depth_axis]);
  return window_cells(portion) * static_cast<double>(levels) /
         static_cast<double>(cells_[depth_axis]);
}

double MemoryModel::blocks(const Portion& portion) const {
  return static_cast<double>(portion.rows * per_snapshot(grid_.blocks)) * portion.share();
}

double MemoryModel::window_cells(const Portion& portion) const {
  const std::int64_t snapshots = std::min(portion.snapshots(), cells_[time_axis]);
  return static_cast<double>(snapshots * per_snapshot(cells_)) * portion.share();
}

MemoryNeeds MemoryModel::needs_of(const Portion& portion) const {
  MemoryNeeds needs = needs_of_one_catalog(portion);
  const auto cutoffs = static_cast<double>(criteria_.cutoffs.size());
  const auto measured = static_cast<double>(source_.measured.size());
  needs.states += window_cells(portion) * ((cutoffs - 1) * run_bytes_per_cell +
                                           cutoffs * measured * measured_bytes_per_cell);
  if (const auto gap = criteria_.link_gap) {  // A window has its seam too, and what a gap skips.
    const auto snapshots = std::min(portion.snapshots() + 1 + *gap, cells_[time_axis]);
    needs.states += static_cast<double>(snapshots * per_snapshot(cells_)) * portion.share() *
                    cutoffs * link_bytes_per_cell;
  }
  for (const MeasuredField& field : source_.measured) {
    // Each worker unpacks one level of its block.
    needs.fixed += std::min<double>(resources_.workers, std::ceil(blocks(portion))) *
                   block_columns() * sizeof(double);
    if (field.values) add_measured_input(*field.values, portion, needs);
  }
  return needs;
}

double MemoryModel::block_columns() const {
  return static_cast<double>(cells_[y_axis] * cells_[x_axis]) /
         static_cast<double>(grid_.blocks[y_axis] * grid_.blocks[x_axis]);
}

// Its chunks need not be like those of the velocities.
void MemoryModel::add_measured_input(const bw::Variable& variable, const Portion& portion,
                                     MemoryNeeds& needs) const {
  const auto stored = static_cast<double>(variable.encoding_at({0, 0, 0, 0}).cell_bytes());
  const double cells = variable.shape()[depth_axis] > 1
                           ? batch_cells(portion)
                           : window_cells(portion) / static_cast<double>(cells_[depth_axis]);
  if (!variable.is_compressed()) {
    needs.batch_input += cells * stored;
    needs.min_cache += resources_.workers * band_bytes_per_worker / 2;
    return;
  }
  const bw::Coords chunk = variable.chunk_shape();
  const double chunk_bytes = static_cast<double>(chunk.product()) * stored * cache_overhead;
  needs.decoding = std::max(needs.decoding, resources_.workers * chunk_bytes * decoding_overhead);
  if (splits(portion, chunk)) {
    needs.min_cache += 2 * chunk_bytes;
    return;
  }
  const double input = chunk_bytes * std::ceil(cells * overreach(portion, chunk) *
                                               machines_per_chunk(portion, chunk) /
                                               static_cast<double>(chunk.product()));
  const auto under_block = static_cast<double>(max_chunks_along_block(chunk, y_axis) *
                                               max_chunks_along_block(chunk, x_axis));
  needs.batch_input += input;
  needs.min_cache += std::min(input, resources_.workers * under_block * chunk_bytes);
}

MemoryNeeds MemoryModel::needs_of_one_catalog(const Portion& portion) const {
  const auto stored = static_cast<double>(source_.stored_cell_bytes());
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
      .states = batch_cells(portion) * (candidate_bytes_per_cell + (stages_.single ? 0 : floats)) +
                window_cells(portion) * run_bytes_per_cell};
  if (source_.computes_cells()) {
    const double ground = columns * static_cast<double>(portion.rows * grid_.blocks[depth_axis]);
    needs.fixed += std::min(ground * portion.share(), workers * synthetic_cache_bytes);
    return needs;
  }
  if (!is_compressed_) {
    needs.batch_input = batch_cells(portion) * stored;
    needs.min_cache = workers * band_bytes_per_worker;
    return needs;
  }
  // Chunks are decoded whole, however little of them a batch has. Each worker keeps in hand
  // those under one level of its block.
  const double chunk_bytes = static_cast<double>(chunk_.product()) * stored * cache_overhead;
  const double chunks =
      std::max(batch_cells(portion) * overreach(portion, chunk_) *
                   machines_per_chunk(portion, chunk_) / static_cast<double>(chunk_.product()),
               1.0);
  needs.decoding = workers * chunk_bytes / 2 * decoding_overhead;
  needs.fetched_share = portion.machines > 1 ? 0.5 : 0;
  const double in_hand = workers * static_cast<double>(chunks_under_block_) * chunk_bytes;
  if (splits_chunks(portion)) {  // the cache only decodes, and workers copy their cells
    needs.fixed += std::min(in_hand / static_cast<double>(chunk_[time_axis] * chunk_[depth_axis]),
                            4 * workers * block_columns() * stored);
    needs.min_cache = 2 * chunk_bytes;
    return needs;
  }
  needs.batch_input = std::ceil(chunks) * chunk_bytes;
  needs.min_cache = std::min(needs.batch_input, in_hand);
  return needs;
}

std::int64_t MemoryModel::max_chunks_along_block(const bw::Coords& chunk, Axis axis) const {
  const std::vector<std::int64_t> edges = edges_along(grid_, axis);
  std::int64_t most = 0;
  for (std::size_t i = 1; i < edges.size(); ++i) {
    most = std::max(most, divide_up(edges[i], chunk[axis]) - edges[i - 1] / chunk[axis]);
  }
  return most;
}
// Machines that divide a row among them may each have to decode the chunks that they share.
double MemoryModel::machines_per_chunk(const Portion& portion, const bw::Coords& chunk) const {
  const std::int64_t sharers = divide_up(portion.machines, portion.rows * grid_.blocks[depth_axis]);
  const std::int64_t chunks =
      divide_up(cells_[y_axis], chunk[y_axis]) * divide_up(cells_[x_axis], chunk[x_axis]);
  return static_cast<double>(round_up(chunks, sharers)) / static_cast<double>(chunks);
}
// How many cells a batch's chunks have for each of its own.
double MemoryModel::overreach(const Portion& portion, const bw::Coords& chunk) const {
  const auto along = [&](Axis axis, std::int64_t length) {
    const std::int64_t whole = std::min(round_up(length, chunk[axis]), cells_[axis]);
    return std::max(static_cast<double>(whole) / static_cast<double>(length), 1.0);
  };
  return along(time_axis, portion.snapshots()) *
         along(depth_axis, portion.levels * grid_.blocks[depth_axis]);
}

bool MemoryModel::fits(const Portion& portion) const {
  const MemoryNeeds needs = needs_of(portion);
  return needs.within(needs.wanted_cache()) <= usable_bytes_;
}

// Enough for every worker and its decoding thread to have a chunk each, as far as the cache has
// room for them.
std::int64_t MemoryModel::batches_ahead(const Portion& portion) const {
  const MemoryNeeds needs = needs_of(portion);
  const double cache = cache_bytes(portion);
  constexpr double max_batches = 16;
  if (needs.batch_input == 0) return 1;
  if (source_.is_remote()) {  // A store is fast only if much is asked of it at once.
    const double ahead = std::min(remote_bytes_per_worker * resources_.workers, cache / 2);
    return std::llround(std::clamp(ahead / needs.batch_input, 1.0, 4 * max_batches));
  }
  const double for_workers = needs.decoding / decoding_overhead;
  const double bytes = std::max(std::min(for_workers, cache), std::min(2 * for_workers, cache / 2));
  const double wanted = bytes / needs.batch_input;
  return std::llround(std::clamp(wanted, 1.0, max_batches));
}

// The engine's usual share of the memory, unless two batches need more, or the rest needs it.
double MemoryModel::cache_bytes(const Portion& portion) const {
  const MemoryNeeds needs = needs_of(portion);
  if (source_.computes_cells()) return usual_cache_bytes_;
  const double wanted = std::max(needs.wanted_cache(), usual_cache_bytes_);
  // The engine keeps room for two copies of the state that each worker is running, and would spill
  // states to make it.
  const double copies = 2 * needs.states * std::min(resources_.workers / blocks(portion), 1.0);
  const double room = needs.largest_cache_within(usable_bytes_);
  const double modest = std::max(needs.largest_cache_within(usable_bytes_ - copies),
                                 std::min(2 * needs.batch_input, room));
  return std::max(std::min(wanted, modest), needs.min_cache);
}

// Of the states, only the one that each worker is running cannot be spilled, nor its two copies.
void MemoryModel::check(const Portion& portion, std::string_view other_remedies) const {
  MemoryNeeds needs = needs_of(portion);
  needs.states *= std::min(3 * resources_.workers / blocks(portion), 1.0);
  if (needs.within(needs.min_cache) <= static_cast<double>(resources_.memory_bytes)) return;
  throw bw::BadInput(fmt::format(
      "this census needs --memory {} or more on each machine, but has {:.0f}M; it needs less "
      "with fewer --processes{}",
      memory_option_for(needs.within(needs.min_cache)),
      static_cast<double>(resources_.memory_bytes) / megabyte, other_remedies));
}

std::string MemoryModel::describe_spilling(const Portion& portion, const Portion& unsplit) const {
  if (!is_compressed_) return "";
  const bool stays = cache_bytes(portion) >= needs_of(portion).batch_input;
  if (stays && overreach(portion, chunk_) <= overreach(unsplit, chunk_)) return "";
  const MemoryNeeds once = needs_of(unsplit);
  // With room for whole chunks, a window ends inside one for another reason than memory.
  if (once.within(once.batch_input) <= usable_bytes_) return "";
  return fmt::format(
      "to fit in memory, the census keeps inflated chunks on the local disk; --memory {} would "
      "avoid that",
      memory_option_for(once.within(once.batch_input) / usable_memory));
}

std::optional<std::uint32_t> MemoryModel::cache_megabytes(const Portion& portion) const {
  const double cache = cache_bytes(portion);
  if (cache == usual_cache_bytes_) return std::nullopt;
  return static_cast<std::uint32_t>(cache / megabyte);
}

std::uint64_t MemoryModel::expected_bytes(const Portion& portion) const {
  const MemoryNeeds needs = needs_of(portion);
  return static_cast<std::uint64_t>(
      needs.within(std::min(cache_bytes(portion), needs.wanted_cache())));
}

}  // namespace census
