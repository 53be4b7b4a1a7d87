#pragma once

#include <deque>
#include <set>

#include "protocol/messages/node.hpp"
#include "transport/transport.hpp"

namespace bw {

// A node's connection to another, in one lane. It queues no blob twice, since on a slow link the
// answers to repeated requests would otherwise leave no room for anything new.
class NodeConnection {
 public:
  explicit NodeConnection(std::unique_ptr<Connection> connection)
      : connection_(std::move(connection)) {}

  std::uint64_t queued_bytes() const { return connection_->queued_bytes(); }

  void send(const NodeMessage& message, Frame frame) {
    for (; !ends_.empty() && ends_.front().first + queued_bytes() <= total_bytes_;
         ends_.pop_front())
      queued_blobs_.erase(ends_.front().second);
    const auto* given = std::get_if<BlobGiven>(&message);
    const bool has_blob = given != nullptr && given->blob;
    if (has_blob && !queued_blobs_.insert(given->hash).second) return;
    total_bytes_ += frame.bytes();
    if (has_blob) ends_.emplace_back(total_bytes_, given->hash);
    connection_->send(std::move(frame), given != nullptr ? Flush::batched : Flush::now);
  }

 private:
  std::unique_ptr<Connection> connection_;
  std::uint64_t total_bytes_ = 0;  // of all frames that it has been given
  std::set<Hash> queued_blobs_;
  std::deque<std::pair<std::uint64_t, Hash>> ends_;  // where in that total each of those ends
};

}  // namespace bw
