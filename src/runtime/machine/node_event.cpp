#include "runtime/machine/node_event.hpp"

#include <sys/socket.h>

namespace bw {

bool send_event(int socket, NodeEvent notice) {
  // A datagram that is too large would be dropped, and a refusal must reach the launcher.
  if (notice.refusal) notice.refusal->reason = notice.refusal->reason.substr(0, 2000);
  const Bytes bytes = to_bytes(notice);
  return ::send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0 ||
         errno != EAGAIN;
}

std::optional<NodeEvent> receive_event(int socket) {
  const ssize_t size = recv(socket, nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return std::nullopt;
  const Bytes datagram(size);
  if (recv(socket, datagram.data(), datagram.size(), MSG_DONTWAIT) != size) return std::nullopt;
  return from_bytes<NodeEvent>(datagram);
}

}  // namespace bw
