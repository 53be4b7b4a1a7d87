#include "runtime/machine/blob_checker.hpp"

#include <asio/post.hpp>

#include "core/xxh3.hpp"

namespace bw {
namespace {

constexpr std::size_t segment_bytes = 8 << 20;

struct Check {
  XXH3_state_t state;
  Bytes rest;
  Hash hash;
  std::function<void(bool)> done;
};

void hash_next_segment(asio::io_context& io, const std::shared_ptr<Check>& check) {
  const std::size_t size = std::min(check->rest.size(), segment_bytes);
  XXH3_128bits_update(&check->state, check->rest.data(), size);
  check->rest = check->rest.slice(size, check->rest.size() - size);
  if (!check->rest.empty()) return asio::post(io, [&io, check] { hash_next_segment(io, check); });
  const XXH128_hash_t found = XXH3_128bits_digest(&check->state);
  check->done(Hash{found.high64, found.low64} == check->hash);
}

}  // namespace

void check_blob(asio::io_context& io, Bytes blob, Hash hash,
                std::function<void(bool matches)> done) {
  if (blob.size() <= segment_bytes) return done(hash_of(blob) == hash);
  const auto check = std::make_shared<Check>(Check{{}, std::move(blob), hash, std::move(done)});
  XXH3_128bits_reset(&check->state);
  hash_next_segment(io, check);
}

}  // namespace bw
