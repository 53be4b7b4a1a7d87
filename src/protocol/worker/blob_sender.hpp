#pragma once

// Passes a worker's blobs to its node's store, and bounds how far the node's disk may be behind.

#include "protocol/worker/environment.hpp"

namespace bw {

class BlobSender {
 public:
  explicit BlobSender(const WorkerEnvironment& env) : env_(env) {}

  void send(decltype(Saved::what) what, BlockId block, Bytes blob);

  // While it is, a block waits before it does anything that may make another blob.
  bool is_full() const { return unwritten_bytes_ > env_.settings.max_unwritten_bytes; }

  // The node has written this much. Returns whether waiting blocks should try again, which they do
  // at half of the limit, so that they are not woken for every write.
  bool on_written(std::uint64_t bytes);

 private:
  const WorkerEnvironment& env_;
  std::uint64_t unwritten_bytes_ = 0;
};

}  // namespace bw
