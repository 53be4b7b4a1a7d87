#pragma once

#include <blockwork/io/field.hpp>
#include <map>

#include "io/output/chunk_grid.hpp"
#include "io/output/run_compression.hpp"

namespace bw::io {

// The runs of a SparseArray that lie in one chunk.
class SparseChunk {
 public:
  // The runs within `bounds`, by chunk. A chunk that has none is left out. Throws std::logic_error
  // if a run lies outside the array's box.
  static std::map<std::int64_t, SparseChunk> split(const FieldCells& array, const Box& bounds,
                                                   const ChunkGrid& chunks);

  // `cells` covers the chunk's whole extent. Those outside the runs are left as they are.
  void paint(std::byte* cells, std::size_t value_bytes) const;

  // Undoes that, given the value that the cells had.
  void erase(std::byte* cells, const void* background, std::size_t value_bytes) const;

  // All the chunk's `cells` in order, with the background between the runs.
  std::vector<ValueRun> cover(std::int64_t cells, std::string_view background);

  // Adds the runs of another block in the same chunk.
  void add(const SparseChunk& other) {
    runs_.insert(runs_.end(), other.runs_.begin(), other.runs_.end());
  }

  void serialize(auto& archive) { archive(runs_); }

 private:
  struct Run {
    std::uint32_t first;  // in C order through the chunk's extent
    std::uint32_t count;
    std::uint64_t value;  // in its first bytes
  };
  std::vector<Run> runs_;
};

// Sets `count` cells to a value of 1, 2, 4 or 8 bytes.
void fill_cells(std::byte* cells, std::int64_t count, const void* value, std::size_t value_bytes);

}  // namespace bw::io
