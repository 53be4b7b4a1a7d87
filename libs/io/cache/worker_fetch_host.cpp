#include "io/cache/worker_fetch_host.hpp"

namespace bw::io {

class WorkerFetchHost::ChunkHere final : public CachedChunk {
 public:
  ChunkHere(WorkerFetchHost& host, Chunk chunk)
      : host_(host), cache_(host.cache_), chunk_(std::move(chunk)) {}

  Extent extent() const override {
    return {chunk_.array->encoding().cell_bytes(), chunk_.decoded_bytes()};
  }
  ChunkState state() override { return cache_.state(chunk_); }
  bool want(Lifetime lifetime) override {
    if (!host_.read_ahead_.is_available()) return false;
    if (cache_.want(chunk_, lifetime, /*queue=*/true) == ChunkState::queued) {
      host_.read_ahead_.add({chunk_}, ReadAhead::Need::later);
    }
    host_.decoders_.start();
    return true;
  }
  Cells try_get(ByteRange range) override {
    return cache_.try_get(chunk_, range, cache_.version());
  }
  Cells try_decode(ByteRange range) override { return cache_.try_decode(chunk_, range); }
  std::chrono::nanoseconds cost() override { return cache_.cost_of(chunk_); }
  void release(std::int64_t cells, Demand demand) override {
    cache_.release(chunk_, cells, demand);
  }

 private:
  WorkerFetchHost& host_;
  ChunkCache& cache_;
  Chunk chunk_;
};

WorkerFetchHost::WorkerFetchHost(detail::WorkerContext& worker, ChunkCache& cache,
                                 ReadAhead& read_ahead, Decoders& decoders)
    : worker_(worker),
      cache_(cache),
      read_ahead_(read_ahead),
      decoders_(decoders),
      fetcher_(*this, static_cast<std::int64_t>(cache.budget_bytes() / 2 / worker.workers())) {}

void WorkerFetchHost::on_message(detail::Peer from, const Bytes& header, const Bytes& payload) {
  const auto message = from_bytes<ChunkMessage>(header);
  if (const auto* wanted = std::get_if<CellsWanted>(&message)) {
    cache_.on_epoch(worker_.epoch());
    server_.on_request(from, *wanted);
  } else if (const auto* declined = std::get_if<CellsDeclined>(&message)) {
    server_.on_declined(*declined);
  } else {
    fetcher_.on_answer(from, message, payload);
  }
}

void WorkerFetchHost::send(detail::Peer to, const ChunkMessage& message, Bytes cells) {
  worker_.send(to, to_bytes(message), std::move(cells));
}

std::unique_ptr<CachedChunk> WorkerFetchHost::find_chunk(const ChunkKey& key) {
  Chunk chunk{cache_.find_array(key.array), key.index};
  if (!chunk.array || key.index < 0 || key.index >= chunk.array->chunk_counts().product())
    return nullptr;
  return std::make_unique<ChunkHere>(*this, std::move(chunk));
}

// Of an uncompressed chunk, the block will read only its own rows.
void WorkerFetchHost::on_called_off(const ChunkKey& key, Lifetime lifetime) {
  Chunk chunk{cache_.find_array(key.array), key.index};
  if (chunk.array && chunk.array->is_compressed())
    ChunkHere(*this, std::move(chunk)).want(lifetime);
}

}  // namespace bw::io
