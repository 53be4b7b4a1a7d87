#pragma once

#include <list>
#include <map>
#include <set>

#include "io/cache/chunk_cache.hpp"
#include "io/file_mapping.hpp"
#include "io/variable_layout.hpp"

namespace bw::io {

// Uncompressed chunks that the system has in memory already, which a worker sees where they lie
// rather than copy them into the cache. For the worker's own thread.
class MappedChunks {
 public:
  // `share_bytes` is this worker's part of the cache's budget, which mapped chunks keep to as well.
  explicit MappedChunks(std::int64_t share_bytes) : share_bytes_(share_bytes) {}

  // Whether mapping pays even for a worker that reads no other part of these rows.
  static bool is_wide_enough(const ChunkPart& part);

  // Both return null if the chunk has to be read instead.
  Cells find(const ChunkPart& part, BlockId reader);
  Cells add(const ChunkPart& part, BlockId reader);

  // A chunk is in use until all the blocks that have read it have released it. Then it stays mapped
  // a little longer, since the next block of the row may not have asked for it yet.
  void release(const Chunk& chunk, BlockId reader);

 private:
  struct Mapped {
    ChunkKey key;
    std::shared_ptr<FileMapping> mapping;
    std::int64_t bytes = 0;
    std::set<BlockId> readers{};
    bool is_released = false;
  };
  struct Queue {
    std::list<Mapped> oldest_first;
    std::int64_t bytes = 0;
  };

  void move_to_back(std::list<Mapped>::iterator mapped, bool is_released);
  void shorten(Queue& queue, std::int64_t max_bytes, std::size_t max_count);

  std::int64_t share_bytes_;
  Queue in_use_;
  Queue released_;
  std::map<ChunkKey, std::list<Mapped>::iterator> by_key_;
};

}  // namespace bw::io
