#pragma once

// How much memory the census needs on each machine, for a size of window and batch.

#include <algorithm>
#include <blockwork/options.hpp>
#include <string>

#include "census/analysis/stages.hpp"

namespace census {

// What is in hand at one time. A row is the blocks that have the same snapshots.
struct Portion {
  std::int64_t rows = 1;           // in a window
  std::int64_t row_snapshots = 1;  // at most
  std::int64_t levels = 1;         // of a block, in a batch
  std::int64_t windows = 1;        // that a machine works on at once
  std::int64_t machines = 1;       // that share each of them

  std::int64_t snapshots() const { return rows * row_snapshots; }
  // How many whole windows the blocks of one machine come to.
  double share() const { return static_cast<double>(windows) / static_cast<double>(machines); }
};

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

class MemoryModel {
 public:
  // The source and the criteria must outlive it.
  MemoryModel(const Source& source, const Criteria& criteria, bw::Grid grid, const Stages& stages,
              const bw::Resources& resources);

  MemoryNeeds needs_of(const Portion& portion) const;
  double usable_bytes() const { return usable_bytes_; }  // before the engine begins to spill

  // Whether there is room for the cache that the portion wants, and whether not even for the least.
  bool fits(const Portion& portion) const;
  bool is_too_large(const Portion& portion) const;
  // Whether a chunk is spread over several windows or batches.
  bool splits_chunks(const Portion& portion) const;

  double batch_cells(const Portion& portion) const;  // on one machine

  // The size for --read-cache, unless the engine's default will do.
  std::optional<std::uint32_t> cache_megabytes(const Portion& portion) const;
  std::uint64_t expected_bytes(const Portion& portion) const;
  std::int64_t batches_ahead(const Portion& portion) const;

  // Throws bw::BadInput, with the figure that is needed, if the portion cannot run even by
  // spilling.
  void check(const Portion& portion, std::string_view other_remedies) const;
  // A line for the user if chunks have to go through the disk, which `unsplit` would have avoided.
  std::string describe_spilling(const Portion& portion, const Portion& unsplit) const;

 private:
  MemoryNeeds needs_of_one_catalog(const Portion& portion) const;
  void add_measured_input(const bw::Variable& variable, const Portion& portion,
                          MemoryNeeds& needs) const;
  double blocks(const Portion& portion) const;  // on one machine
  double block_columns() const;                 // the cells of one level of a block
  bool splits(const Portion& portion, const bw::Coords& chunk) const;
  double window_cells(const Portion& portion) const;
  double cache_bytes(const Portion& portion) const;
  std::int64_t max_chunks_along_block(const bw::Coords& chunk, Axis axis) const;
  double machines_per_chunk(const Portion& portion, const bw::Coords& chunk) const;
  double overreach(const Portion& portion, const bw::Coords& chunk) const;

  const Source& source_;
  const Criteria& criteria_;
  bw::Grid grid_;
  Stages stages_;
  bw::Resources resources_;
  double usable_bytes_;
  double usual_cache_bytes_ = static_cast<double>(resources_.memory_bytes) / 3;
  bw::Coords cells_ = grid_.cells;
  bw::Coords chunk_ = source_.chunk_shape();
  bool is_compressed_ = chunk_.product() > 1;
  // Under one level of it.
  std::int64_t chunks_under_block_ =
      max_chunks_along_block(chunk_, y_axis) * max_chunks_along_block(chunk_, x_axis);
};

}  // namespace census
