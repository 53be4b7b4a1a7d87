#include "transport/tcp/handshake.hpp"

namespace bw {

bool continue_handshake(Socket& socket, TlsSession& tls) {
  std::array<std::byte, 1024> received{};
  const ssize_t count =
      recv(socket.native_handle(), received.data(), received.size(), MSG_DONTWAIT);
  if (count == 0 || (count < 0 && errno != EAGAIN)) return false;
  const Bytes answer = tls.handshake(std::span(received).first(std::max<ssize_t>(count, 0)));
  // A fresh socket always has room for a few hundred bytes.
  return answer.empty() || std::cmp_equal(send(socket.native_handle(), answer.data(), answer.size(),
                                               MSG_DONTWAIT | MSG_NOSIGNAL),
                                          answer.size());
}

}  // namespace bw
