#pragma once

// All that ChunkFetcher and ChunkServer know of the world. They have no I/O, threads or clock of
// their own, so the simulator drives the same code as a worker does.

#include <blockwork/detail/worker_context.hpp>

#include "io/fetching/messages.hpp"

namespace bw::io {

// One chunk in the cache of this machine. The calls are those of ChunkCache.
class CachedChunk {
 public:
  struct Extent {
    std::int64_t cell_bytes = 0;
    std::int64_t decoded_bytes = 0;
  };

  virtual ~CachedChunk() = default;

  virtual Extent extent() const = 0;
  virtual ChunkState state() = 0;
  virtual bool want(Lifetime lifetime) = 0;  // starts to read it ahead; false if nothing here can
  virtual Cells try_get(ByteRange range) = 0;
  virtual Cells try_decode(ByteRange range) = 0;
  virtual std::chrono::nanoseconds cost() = 0;
  virtual void release(std::int64_t cells, Demand demand) = 0;
};

// Messages between two workers keep their order, but may be lost. Before anything is sent to a new
// incarnation of a machine, or heard from it, the host calls on_lost() for that machine. Nothing
// comes from the old one after that.
class FetchHost {
 public:
  using Duration = std::chrono::nanoseconds;
  using Time = std::chrono::steady_clock::time_point;

  virtual Time now() const = 0;
  virtual std::uint32_t epoch() const = 0;
  virtual Duration failure_timeout() const = 0;
  virtual detail::InputCounters& counters() = 0;

  virtual detail::Peer peer_on(std::uint16_t machine) const = 0;
  virtual void send(detail::Peer to, const ChunkMessage& message, Bytes cells) = 0;

  // Null if this worker has not opened the chunk's array, or the array has no such chunk.
  virtual std::unique_ptr<CachedChunk> find_chunk(const ChunkKey& key) = 0;
  virtual std::uint64_t cache_version() const = 0;
  virtual std::uint64_t cache_progress() const = 0;
  virtual bool has_decoders() const = 0;  // other threads decode the chunks that are stored
  // A request was not sent after all, since the network is too slow. The chunk will be needed here.
  virtual void on_called_off(const ChunkKey& key, Lifetime lifetime) = 0;

 protected:
  ~FetchHost() = default;
};

}  // namespace bw::io
