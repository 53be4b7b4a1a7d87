#pragma once

#include "fetching/world.hpp"
#include "io/fetching/chunk_fetcher.hpp"
#include "io/fetching/chunk_server.hpp"

namespace bw::sim::fetching {

// A worker. Its blocks read random cells one after another, and it asks ahead for the next few, as
// ChunkReader does. Meanwhile it serves the other machines.
class Reader final : private io::FetchHost {
 public:
  Reader(World& world, Host& own_host, std::uint16_t own_slot);

  void start() { tick(); }
  void on_message(detail::Peer from, const io::ChunkMessage& message, const Bytes& cells);
  void on_lost(std::uint16_t machine);
  bool is_finished() const { return next_ == reads_.size() && !server_.has_pending(); }

  Host& host;
  const std::uint16_t slot;

 private:
  using Fetcher = io::ChunkFetcher;

  struct Read {
    BlockId block;
    io::ChunkCells part;
    io::ChunkCells all;  // that the block will read of the chunk
  };

  void draw_reads(BlockId block, std::int64_t chunks);
  void tick();
  void advance();
  Fetcher::Source request(const Read& read, bool is_awaited);
  void check_cells(const io::ChunkCells& part, const Fetcher::Fetch& fetch);

  Time now() const override { return Time(world_.timeline.now()); }
  std::uint32_t epoch() const override { return host.epoch; }
  Duration failure_timeout() const override { return world_.failure_timeout; }
  detail::InputCounters& counters() override { return world_.counters; }
  detail::Peer peer_on(std::uint16_t machine) const override { return {machine, slot}; }
  void send(detail::Peer to, const io::ChunkMessage& message, Bytes cells) override {
    world_.send(*this, to, message, std::move(cells));
  }
  std::unique_ptr<io::CachedChunk> find_chunk(const io::ChunkKey& key) override {
    return host.cache.find(key);
  }
  std::uint64_t cache_version() const override { return host.cache.version; }
  std::uint64_t cache_progress() const override {
    return host.cache.version + host.cache.read_steps;
  }
  bool has_decoders() const override { return host.cache.has_decoders; }
  void on_called_off(const io::ChunkKey& /*key*/, io::Lifetime /*lifetime*/) override {
    world_.event("called-off");
  }

  World& world_;
  const std::int64_t max_bytes_;
  const std::size_t lookahead_;
  Fetcher fetcher_{*this, max_bytes_};
  io::ChunkServer server_{*this};
  std::vector<Read> reads_;
  std::size_t next_ = 0;
  std::size_t next_prefetch_ = 0;
  std::shared_ptr<const Fetcher::Fetch> awaited_;
  Duration waited_in_silence_{};
  Time busy_until_;
};

}  // namespace bw::sim::fetching
