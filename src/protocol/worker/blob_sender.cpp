#include "protocol/worker/blob_sender.hpp"

#include "base/require.hpp"

namespace bw {

void BlobSender::send(decltype(Saved::what) what, BlockId block, Bytes blob) {
  unwritten_bytes_ += blob.size();
  env_.host.tell_node(Saved{what, block, Blob::of(std::move(blob))});
}

bool BlobSender::on_written(std::uint64_t bytes) {
  BW_REQUIRE(bytes <= unwritten_bytes_);
  const std::uint64_t half = env_.settings.max_unwritten_bytes / 2;
  const bool was_above = unwritten_bytes_ > half;
  unwritten_bytes_ -= bytes;
  return was_above && unwritten_bytes_ <= half;
}

}  // namespace bw
