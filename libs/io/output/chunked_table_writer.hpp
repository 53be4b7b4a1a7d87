#pragma once

// The launcher's side of a table whose chunks are all of one length. It passes on the chunks that
// blocks have finished, and gathers the rows of the others.

#include "base/task_pool.hpp"
#include "io/output/table_chunks.hpp"

namespace bw::io {

// Where the chunks go. Only its tasks run on other threads.
class ChunkSink {
 public:
  using Slices = std::shared_ptr<const std::vector<RowSlice>>;

  virtual ~ChunkSink() = default;

  // Called once, before the rest. A table that is shorter than a chunk gets a short one.
  virtual void begin(std::int64_t chunk_rows) = 0;
  virtual void take(const FinishedChunk& chunk, const std::vector<Part>& parts, TaskPool& pool) = 0;
  virtual void finish(const Slices& slices, TaskPool& pool) = 0;
  virtual Draft& complete(std::int64_t rows) = 0;
};

// The destination must outlive it. The sink itself sees to the first `kept_chunks`.
std::unique_ptr<OutputWriter> open_chunked_table_writer(const Destination& destination,
                                                        std::int64_t chunk_rows,
                                                        std::unique_ptr<ChunkSink> sink,
                                                        std::int64_t kept_chunks = 0);

}  // namespace bw::io
