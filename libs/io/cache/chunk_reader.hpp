#pragma once

#include <functional>

#include "io/cache/chunk_planner.hpp"
#include "io/cache/chunk_server.hpp"
#include "io/cache/decoders.hpp"
#include "io/cache/mapped_chunks.hpp"

namespace bw::io {

// Carries out the reads of a Variable. Each chunk is read and decoded by one machine, its *reader*,
// which gives the cells to the blocks that need them. See journal/chunk-cache.md.
//
// A chunk is *stored* when its bytes are in memory as the file has them, and *ready* when they have
// been decoded. A block *wants* a chunk before it reads from it, and *releases* the cells that it
// has finished with. Once the released cells reach the chunk's *demand*, its buffer can be reused.
//
//   ChunkCache, ChunkTable    the chunks of one machine, in memory that its workers share
//   SpilledChunks             those of them that have gone to its disk
//   ReadAhead                 the threads that read stored bytes
//   Decoders                  the threads that decode them, if there are cores to spare
//   MappedChunks              uncompressed chunks that the system has in memory, and need no copy
//   ChunkPlanner, BlockMap    which machine reads a chunk, and when it is no longer needed
//   ReadPredictor             which blocks will read next, if the job does not say
//   ChunkFetcher, ChunkServer the two ends of a request between machines
//
// Any thread may call it, but only a callback's own thread gets cells from other machines.
class ChunkReader final : public detail::InputService {
 public:
  // A block that peeks looks at cells which other blocks will read, so they are not its margin.
  enum class Afterwards : std::uint8_t { keep, release, peek };
  using Visit = std::function<void(std::size_t position, ChunkView)>;

  static ChunkReader& of_this_process();
  // Frees the chunks that a process which is no worker has kept, such as those of a sample.
  static void clear_private_cache();
  // Lets other workers have the array's chunks read or decoded here, for as long as it lives.
  static void offer(const std::shared_ptr<const StoredArray>& array);
  static std::shared_ptr<const StoredArray> find_offered(std::uint64_t id);  // or null

  // Without a worker there are no threads, since the program may yet fork.
  ChunkReader(Buffer memory, detail::WorkerContext* worker);

  // Calls `visit` for each part of `variable.chunks_in(box)`, in the order in which they are ready.
  // If it releases all of a block's cells, it also reads ahead for the blocks that come next.
  void for_each_view(const VariableLayout& variable, const Box& box, Afterwards afterwards,
                     const Visit& visit);
  // For the running block, unless another of this worker's is named.
  void prefetch(const VariableLayout& variable, const Box& box, std::optional<BlockId> block = {});
  void prefetch_for_all(const VariableLayout& variable, const Box& box);
  bool is_on_its_way(const VariableLayout& variable, const Box& box);
  void release(const VariableLayout& variable, const Box& box);

  ChunkCache& cache() { return cache_; }

  void on_message(detail::Peer from, const Bytes& header, const Bytes& payload) override;
  void on_lost(std::uint16_t machine) override;
  std::optional<detail::WorkerContext::Duration> step(bool is_idle) override;

 private:
  using Fetch = std::shared_ptr<const ChunkFetcher::Fetch>;
  struct Pending;
  struct Network {
    ChunkFetcher fetcher;
    ChunkServer server;
  };

  bool may_use_network() const;
  void prefetch(ChunkPlanner& planner, const std::vector<ChunkPart>& parts);
  void request(ChunkPlanner& planner, std::span<Pending> parts, ReadAhead::Need need, bool queue);
  bool slides_on_one_core() const;
  bool is_decoded_on_demand(const ChunkPlanner& planner, const ChunkPart& part,
                            ReadAhead::Need need) const;
  bool leave_to_peer(ChunkPlanner& planner, Pending& pending, ReadAhead::Need need);
  std::optional<ChunkView> try_get(ChunkPlanner& planner, Pending& pending, std::uint64_t began_at);
  void read_here(const ChunkFetcher::Order& order);
  bool serve();
  void wait(std::span<const Pending> parts, std::uint64_t known_version);
  void release(ChunkPlanner& planner, const ChunkPart& part);
  std::optional<detail::WorkerContext::Duration> trim_if_unused();

  detail::WorkerContext* worker_;
  ChunkCache cache_;
  ReadAhead read_ahead_;
  std::optional<ChunkKey> awaited_;  // by the last call of is_on_its_way
  Decoders decoders_;
  MappedChunks mapped_{static_cast<std::int64_t>(cache_.budget_bytes()) /
                       (worker_ != nullptr ? worker_->workers() : 1)};
  ChunkPlanner::Memo memo_;
  std::optional<Network> network_;                                  // if there is a worker
  std::pair<std::uint32_t, std::int64_t> epoch_and_window_{0, -1};  // of the last release
  std::uint64_t seen_version_ = 0;
  std::optional<std::chrono::steady_clock::time_point> trim_at_;
};

}  // namespace bw::io
