#pragma once

#include "transport/sockets.hpp"
#include "transport/tls.hpp"

namespace bw {

// Gives the session whatever has arrived on the socket, and sends its answer. It never blocks.
// Returns false if the connection has ended. Otherwise the session's stage says how far it has
// come.
bool continue_handshake(Socket& socket, TlsSession& tls);

}  // namespace bw
