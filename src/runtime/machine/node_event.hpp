#pragma once

#include "protocol/messages/node.hpp"

namespace bw {

// What a node tells its launcher. It is sent as a datagram, so a very large record is lost.
struct NodeEvent {
  std::optional<Failure> refusal{};  // why the node cannot take part in the job
  // Passing this on saves hundreds of launchers from reading the ledger all at once.
  std::optional<Record> record{};
  bool ended = false;
  std::optional<OutputNews> output{};    // see NodeHost::output_grew
  std::optional<Published> published{};  // This alone is also sent by a launcher to its node.
};

// Neither of these blocks. Sending returns false if it is worth trying again.
bool send_event(int socket, NodeEvent notice);
std::optional<NodeEvent> receive_event(int socket);

}  // namespace bw
