#include "runtime/machine/blob_checker.hpp"

#include <asio/post.hpp>

#include "core/xxh3.hpp"

namespace bw {
namespace {

constexpr std::size_t segment_bytes = 8 << 20;

struct Check {
  XXH3_state_t state;
  Blob blob;
  std::size_t checked_bytes;
  std::function<void(bool)> done;
};

void hash_next_segment(asio::io_context& io, const std::shared_ptr<Check>& check) {
  const Blob& blob = check->blob;
  const std::size_t size = std::min(blob.bytes.size() - check->checked_bytes, segment_bytes);
  XXH3_64bits_update(&check->state, blob.bytes.data() + check->checked_bytes, size);
  check->checked_bytes += size;
  if (check->checked_bytes < blob.bytes.size()) {
    return asio::post(io, [&io, check] { hash_next_segment(io, check); });
  }
  check->done(blob_checksum(blob.hash, XXH3_64bits_digest(&check->state)) == blob.checksum);
}

}  // namespace

void check_blob(asio::io_context& io, Blob blob, std::function<void(bool matches)> done) {
  if (blob.bytes.size() <= segment_bytes) return done(blob.is_intact());
  const auto check = std::make_shared<Check>(Check{{}, std::move(blob), 0, std::move(done)});
  XXH3_64bits_reset(&check->state);
  hash_next_segment(io, check);
}

}  // namespace bw
