#pragma once

#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>
#include <chrono>
#include <string>

#include "storage/file.hpp"

namespace bw {

using storage::Fd;

// TCP between machines, and Unix sockets between a node and its workers.
using Socket = asio::generic::stream_protocol::socket;
using Endpoint = asio::generic::stream_protocol::endpoint;

Endpoint tcp_endpoint(const std::string& numeric_host, std::uint16_t port);

// Blocks. Addresses are passed around in numeric form, so that no heartbeat waits for DNS.
// Throws BadInput.
std::string resolve_host(const std::string& host);

struct PortRange {
  std::uint16_t first = 0;  // 0 for any
  std::uint16_t last = 0;
};

// On the first free port of the range. Throws BadInput if there is none.
Fd listen_on(const std::string& numeric_host, PortRange ports);
Endpoint bound_endpoint(int socket);
std::uint16_t bound_port(const Fd& socket);

Socket adopt(asio::io_context& io, Fd socket);

// Lets a Unix socket hold a good batch of envelopes while its reader is inside a callback.
void widen_send_buffer(int socket);

// Curbs TCP's backing off, which would keep a stream idle long after a cut or a crowd has gone, and
// a lost heartbeat from being sent again in time. Does nothing to a Unix socket.
void retry_steadily(Socket& socket);

// For one of many streams that share a slow link: keeps so little in flight that the link's queue
// seldom overflows, and does not wait 200 ms to repeat what was lost when it does.
void set_throttle(Socket& socket, bool on);

// Has the kernel probe an idle peer after this long, and end the connection after a few go
// unanswered. A stopped peer's kernel still answers. 0 turns it off.
void keep_alive(int socket, std::chrono::seconds interval);

}  // namespace bw
