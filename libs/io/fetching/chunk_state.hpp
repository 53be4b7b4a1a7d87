#pragma once

// The words in which a machine's cache, and the machines that fetch from it, speak of a chunk.

#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace bw::io {

// Names a chunk in the same way in every process of a job.
struct ChunkKey {
  std::uint64_t array = 0;
  std::int64_t index = 0;
  std::int64_t range_offset = 0;  // as in Chunk
  std::int64_t range_bytes = 0;
  friend auto operator<=>(const ChunkKey&, const ChunkKey&) = default;
};

// How many of a chunk's cells must be released before its buffer may be reused.
struct Demand {
  std::int64_t cells = 0;  // a cell counts once for every block that reads it
  // If the chunk is wanted again after a guessed demand was met, the guess was wrong. From then on,
  // meeting the demand does not make the chunk the first to be evicted.
  bool is_guess = true;
};

// How long a chunk will be needed.
struct Lifetime {
  std::int64_t last_window = INT64_MAX;  // that has cells of it
  bool is_long = false;  // blocks will come back to it in later steps, for other cells
};

// absent -> queued -> reading -> stored -> decoding -> ready, though steps may be skipped. One
// thread has claimed a chunk that is being read or decoded, and the others wait for it. They also
// wait for one that is queued, but not for one that is deferred: that is read ahead only if room
// is found for it. A chunk that is ready may be spilled to the disk.
enum class ChunkState : std::uint8_t {
  absent,
  deferred,
  queued,
  reading,
  stored,
  decoding,
  ready,
  spilled,
  failed
};

// Bytes of a decoded chunk, which is not evicted while any copy of this exists.
using Cells = std::shared_ptr<const std::byte>;

struct ByteRange {
  std::int64_t offset = 0;
  std::int64_t bytes = 0;
};

}  // namespace bw::io
