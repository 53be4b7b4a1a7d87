#pragma once

// What workers of different machines say to each other about chunks.

#include <blockwork/grid.hpp>
#include <blockwork/serialize.hpp>
#include <variant>

#include "io/fetching/chunk_state.hpp"

namespace bw::io {

struct CellsWanted {
  std::uint64_t serial = 0;
  ChunkKey chunk;
  // Where they lie in the decoded chunk, as in ChunkPart.
  std::int64_t offset = 0;
  Coords strides;
  Coords shape;
  // For the reader's ChunkTable, since only the asker knows how its variable lies on the grid.
  std::int64_t released_cells = 0;
  std::int64_t demand_cells = 0;
  Lifetime lifetime;
  bool is_awaited = false;  // otherwise it is a prefetch
};

// The answer to CellsWanted. Its payload has the cells in C order, or is empty if the asker should
// read the chunk itself.
struct CellsGiven {
  std::uint64_t serial = 0;
  std::int64_t cost_ns = 0;  // of reading and decoding the whole chunk
  std::int64_t held_ns = 0;  // from the request's arrival to this answer
};

// The reader has no room to read this chunk ahead. It will make some once the cells are awaited.
struct CellsDeferred {
  std::uint64_t serial = 0;
};

// The reader is getting on with its chunks, though those that were asked for are not ready.
struct StillReading {};

// The sender has read these cells for itself, so the chunk need not be kept for it.
struct CellsDeclined {
  ChunkKey chunk;
  std::int64_t released_cells = 0;
  std::int64_t demand_cells = 0;
};

using ChunkMessage =
    std::variant<CellsWanted, CellsGiven, CellsDeferred, StillReading, CellsDeclined>;

}  // namespace bw::io
