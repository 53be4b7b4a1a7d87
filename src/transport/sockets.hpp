#pragma once

#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>
#include <chrono>
#include <string>

#include "storage/file.hpp"

namespace bw {

// TCP between machines, and Unix sockets between a node and its workers.
using Socket = asio::generic::stream_protocol::socket;
using Endpoint = asio::generic::stream_protocol::endpoint;

Endpoint tcp_endpoint(const std::string& numeric_host, std::uint16_t port);

// Resolves a host's name, which blocks. Addresses are passed around in numeric form, so that no
// heartbeat waits for DNS. Throws BadInput.
std::string resolve_host(const std::string& host);

// The same for an address that other machines are to dial. Debian and Ubuntu give a machine's own
// name a loopback address, which stands here for that of its one network. Throws BadInput if it
// has several.
std::string resolve_for_others(const std::string& host);

struct PortRange {
  std::uint16_t first = 0;  // 0 lets the kernel choose
  std::uint16_t last = 0;
};

// Listens on the first free port of the range. Throws BadInput if there is none.
Fd listen_on(const std::string& numeric_host, PortRange ports);
Endpoint bound_endpoint(int socket);
std::uint16_t bound_port(const Fd& socket);

Socket adopt(asio::io_context& io, Fd socket);

// Lets a Unix socket hold a few megabytes while its reader is busy.
void widen_send_buffer(int socket);

// Limits TCP's exponential backoff. Otherwise a connection would stay idle long after a partition
// has healed or congestion has ended, and a lost heartbeat would not be retransmitted in time.
void retry_steadily(Socket& socket);

// For one of many connections that share a slow link. It keeps so little in flight that the link's
// queue seldom overflows, and it retransmits after 20 ms instead of 200 when the queue does.
void set_throttle(Socket& socket, bool on);

// Has the kernel probe an idle peer at this interval, and end the connection after a few probes go
// unanswered. The kernel of a stopped process still answers. An interval of 0 turns this off.
void keep_alive(int socket, std::chrono::seconds interval);

}  // namespace bw
