#pragma once

#include <atomic>
#include <map>

#include "protocol/messages/node.hpp"
#include "transport/secret.hpp"

namespace bw {

// Turns one node's probes into datagrams, and back. It does no I/O.
//
// A datagram has the probe, a counter, and a hash of both that is keyed by the job's secret. It is
// not encrypted, since it tells nothing of the job's data. A replay is refused: the probe names the
// one process that it is for, and that remembers the highest counter of each sender.
class ProbeCodec {
 public:
  using Datagram = std::array<unsigned char, 56>;

  ProbeCodec(const Secret& secret, NodeInstanceId self)
      : key_(secret.key_for("probes")), self_(self) {}

  // Any thread may call this.
  Datagram seal(const Probe& probe);
  // Gives nothing unless the bytes are authentic, new and for this node. Only one thread may call
  // it.
  std::optional<Probe> open(std::span<const unsigned char> bytes);

 private:
  const Secret::Key key_;
  const NodeInstanceId self_;
  std::atomic<std::uint64_t> sealed_ = 0;
  // Probes and answers are sent by different threads, so each kind has an order of its own.
  std::map<std::pair<NodeInstanceId, bool>, std::uint64_t> highest_;
};

}  // namespace bw
