#pragma once

#include "io/cache/decoders.hpp"
#include "io/cache/read_ahead.hpp"
#include "io/fetching/chunk_fetcher.hpp"
#include "io/fetching/chunk_server.hpp"

namespace bw::io {

// Connects the two ends of the requests between machines to a real worker and its machine's cache.
class WorkerFetchHost final : private FetchHost {
 public:
  WorkerFetchHost(detail::WorkerContext& worker, ChunkCache& cache, ReadAhead& read_ahead,
                  Decoders& decoders);

  void on_message(detail::Peer from, const Bytes& header, const Bytes& payload);

  ChunkFetcher& fetcher() { return fetcher_; }
  ChunkServer& server() { return server_; }

 private:
  class ChunkHere;

  Time now() const override { return std::chrono::steady_clock::now(); }
  std::uint32_t epoch() const override { return worker_.epoch(); }
  Duration failure_timeout() const override { return worker_.failure_timeout(); }
  detail::InputCounters& counters() override { return detail::input_counters(); }
  detail::Peer peer_on(std::uint16_t machine) const override { return worker_.peer_on(machine); }
  void send(detail::Peer to, const ChunkMessage& message, Bytes cells) override;
  std::unique_ptr<CachedChunk> find_chunk(const ChunkKey& key) override;
  std::uint64_t cache_version() const override { return cache_.version(); }
  std::uint64_t cache_progress() const override { return cache_.progress(); }
  bool has_decoders() const override { return decoders_.are_running(); }
  void on_called_off(const ChunkKey& key, Lifetime lifetime) override;

  detail::WorkerContext& worker_;
  ChunkCache& cache_;
  ReadAhead& read_ahead_;
  Decoders& decoders_;
  ChunkFetcher fetcher_;
  ChunkServer server_{*this};
};

}  // namespace bw::io
