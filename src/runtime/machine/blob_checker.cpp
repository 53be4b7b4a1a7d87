#include "runtime/machine/blob_checker.hpp"

#include <asio/post.hpp>

#include "core/hasher.hpp"

namespace bw {
namespace {

constexpr std::size_t segment_bytes = 8 << 20;

struct Check {
  Hasher hasher;
  Bytes rest;
  Hash hash;
  std::function<void(bool)> done;
};

void hash_next_segment(asio::io_context& io, const std::shared_ptr<Check>& check) {
  const std::size_t size = std::min(check->rest.size(), segment_bytes);
  check->hasher.add(check->rest.slice(0, size));
  check->rest = check->rest.slice(size, check->rest.size() - size);
  if (!check->rest.empty()) return asio::post(io, [&io, check] { hash_next_segment(io, check); });
  check->done(check->hasher.finish() == check->hash);
}

}  // namespace

void check_blob(asio::io_context& io, Bytes blob, Hash hash,
                std::function<void(bool matches)> done) {
  if (blob.size() <= segment_bytes) return done(hash_of(blob) == hash);
  const auto check = std::make_shared<Check>(Check{{}, std::move(blob), hash, std::move(done)});
  hash_next_segment(io, check);
}

}  // namespace bw
