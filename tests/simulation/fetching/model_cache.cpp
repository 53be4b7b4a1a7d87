#include "fetching/model_cache.hpp"

#include <stdexcept>

#include "base/require.hpp"

namespace bw::sim::fetching {

const std::byte* true_cells(const io::ChunkKey& key) {
  constexpr std::int64_t shift_bytes = 1009;  // from one chunk to the next
  static const std::vector<std::byte> noise = [] {
    std::vector<std::byte> bytes(chunk_side * chunk_side * max_cell_bytes +
                                 max_chunks * shift_bytes);
    for (std::size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<std::byte>(mix(i));
    return bytes;
  }();
  return &noise.at(key.index * shift_bytes);
}

class ModelCache::Chunk final : public io::CachedChunk {
 public:
  Chunk(ModelCache& cache, const io::ChunkKey& key)
      : cache_(cache), key_(key), state_(cache.states_[key]) {}

  Extent extent() const override {
    return {cache_.cell_bytes_, chunk_side * chunk_side * cache_.cell_bytes_};
  }
  State state() override { return state_; }
  std::chrono::nanoseconds cost() override { return cache_.max_read_time_ / 2 + 2ms; }

  bool want(io::Lifetime /*lifetime*/) override {
    if (state_ != State::absent && state_ != State::deferred) return true;
    state_ = State::queued;
    cache_.timeline_.after(cache_.random_.between(0ms, 5ms), [&cache = cache_, &state = state_] {
      if (cache.is_small_ && cache.random_.one_in(2)) return cache.set(state, State::deferred);
      state = State::reading;
      cache.read(state, cache.random_.between(0ms, cache.max_read_time_));
    });
    return true;
  }

  io::Cells try_get(io::ByteRange range) override {
    if (state_ != State::absent && state_ != State::deferred) return try_decode(range);
    if (cache_.random_.one_in(3)) {  // Room is being made.
      cache_.timeline_.after(5ms, [&cache = cache_] { ++cache.version; });
      return nullptr;
    }
    state_ = State::stored;
    return try_decode(range);
  }

  io::Cells try_decode(io::ByteRange range) override {
    BW_REQUIRE(range.offset >= 0 && range.offset + range.bytes <= extent().decoded_bytes);
    if (state_ == State::stored && cache_.is_faulty && cache_.random_.one_in(4)) {
      cache_.set(state_, State::failed);
      throw std::runtime_error("the chunk is damaged");
    }
    if (state_ == State::stored) cache_.set(state_, State::ready);
    if (state_ != State::ready && state_ != State::spilled) return nullptr;
    return {std::shared_ptr<void>(), true_cells(key_) + range.offset};
  }

  void release(std::int64_t /*cells*/, io::Demand /*demand*/) override {
    if (state_ != State::ready || !cache_.is_small_) return;
    cache_.set(state_, cache_.random_.pick({State::ready, State::spilled, State::absent}));
  }

 private:
  ModelCache& cache_;
  io::ChunkKey key_;
  State& state_;
};

ModelCache::ModelCache(Timeline& timeline, Random& random, std::int64_t cell_bytes)
    : has_decoders(random.one_in(2)),
      timeline_(timeline),
      random_(random),
      cell_bytes_(cell_bytes),
      max_read_time_(random.pick<Duration>({1ms, 1ms, 50ms, 50ms, 3s})),
      is_small_(random.one_in(2)) {}

std::unique_ptr<io::CachedChunk> ModelCache::find(const io::ChunkKey& key) {
  if (is_faulty && random_.one_in(4)) return nullptr;
  return std::make_unique<Chunk>(*this, key);
}

void ModelCache::set(State& state, State next) {
  state = next;
  ++version;
}

void ModelCache::read(State& state, Duration left) {
  const Duration step = std::min<Duration>(left, 50ms);
  timeline_.at(std::max(timeline_.now() + step, hangs_until_), nullptr, [=, this, &state] {
    ++read_steps;
    if (step < left) return read(state, left - step);
    if (is_faulty && random_.one_in(4)) return set(state, State::failed);
    set(state, State::stored);
    if (!has_decoders) return;
    timeline_.after(random_.between(0ms, 5ms), [this, &state] {
      if (state == State::stored) set(state, State::ready);
    });
  });
}

}  // namespace bw::sim::fetching
