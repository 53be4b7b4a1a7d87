#pragma once

#include <map>

#include "io/fetching/host.hpp"
#include "world/timeline.hpp"

namespace bw::sim::fetching {

inline constexpr std::int64_t chunk_side = 16;  // a chunk is a square of cells
inline constexpr std::int64_t max_chunks = 64;
inline constexpr std::int64_t max_cell_bytes = 4096;  // with which requests must wait their turn

const std::byte* true_cells(const io::ChunkKey& key);  // of the whole chunk

// A machine's chunks, which go through the states of ChunkCache at random speeds. They may find no
// room, be spilled or be evicted.
class ModelCache {
 public:
  ModelCache(Timeline& timeline, Random& random, std::int64_t cell_bytes);

  std::unique_ptr<io::CachedChunk> find(const io::ChunkKey& key);
  void hang_until(Time time) { hangs_until_ = time; }

  const bool has_decoders;
  bool is_faulty = false;  // some arrays are not open, and some reads fail
  std::uint64_t version = 0;
  std::uint64_t read_steps = 0;

 private:
  class Chunk;
  using State = io::ChunkState;

  void set(State& state, State next);
  void read(State& state, Duration left);

  Timeline& timeline_;
  Random& random_;
  const std::int64_t cell_bytes_;
  const Duration max_read_time_;
  const bool is_small_;
  Time hangs_until_{};
  std::map<io::ChunkKey, State> states_;
};

}  // namespace bw::sim::fetching
