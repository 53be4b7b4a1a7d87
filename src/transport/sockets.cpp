#include "transport/sockets.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/tcp.h>

#include <asio/ip/tcp.hpp>
#include <blockwork/errors.hpp>

#include "core/system_error.hpp"

namespace bw {
namespace {

// TCP_RTO_MAX_MS and TCP_RTO_MIN_US came with Linux 6.15, and older headers lack them.
constexpr int option_rto_max_ms = 44;
constexpr int option_rto_min_us = 45;
constexpr int option_buf_lock = 72;  // SO_BUF_LOCK, from Linux 5.15 on

void set_option(int socket, int level, int name, int value) {
  // Errors are ignored, since the socket works without any of the options that are set here.
  setsockopt(socket, level, name, &value, sizeof value);
}

// Those of the interfaces that are connected, but for loopback. IPv6 counts only without IPv4.
std::vector<std::string> own_addresses() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "list this machine's addresses");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<std::string> v4;
  std::vector<std::string> v6;
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr == nullptr || (one->ifa_flags & (IFF_RUNNING | IFF_LOOPBACK)) != IFF_RUNNING)
      continue;
    std::array<char, NI_MAXHOST> text{};
    const bool is_v4 = one->ifa_addr->sa_family == AF_INET;
    const socklen_t size = is_v4 ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    if (getnameinfo(one->ifa_addr, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) != 0)
      continue;
    if (!std::string_view(text.data()).starts_with("fe80:"))
      (is_v4 ? v4 : v6).emplace_back(text.data());
  }
  return v4.empty() ? v6 : v4;
}

// If the address is not available, this returns no descriptor and sets errno.
Fd try_to_listen(const Endpoint& endpoint) {
  const int type = SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK;
  Fd listener(checked(socket(endpoint.protocol().family(), type, 0), "make a socket"));
  set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const bool listening = bind(listener.get(), endpoint.data(), endpoint.size()) == 0 &&
                         listen(listener.get(), SOMAXCONN) == 0;
  return listening ? std::move(listener) : Fd();
}

}  // namespace

Endpoint tcp_endpoint(const std::string& numeric_host, std::uint16_t port) {
  // An invalid address is not reported here. Connecting to it is refused.
  asio::error_code ignored;
  return asio::ip::tcp::endpoint(asio::ip::make_address(numeric_host, ignored), port);
}

std::string resolve_host(const std::string& host) {
  asio::io_context io;
  asio::error_code error;
  const auto found =
      asio::ip::tcp::resolver(io).resolve(host, "0", asio::ip::resolver_base::flags(), error);
  if (error) throw BadInput(fmt::format("cannot find the host '{}': {}", host, error.message()));
  for (const auto& entry : found) {
    if (entry.endpoint().address().is_v4()) return entry.endpoint().address().to_string();
  }
  return found.begin()->endpoint().address().to_string();
}

std::string resolve_for_others(const std::string& host) {
  std::string address = resolve_host(host);
  asio::error_code is_a_name;
  asio::ip::make_address(host, is_a_name);
  if (!is_a_name || host.find("localhost") != host.npos ||
      !asio::ip::make_address(address).is_loopback())
    return address;
  const std::vector<std::string> networks = own_addresses();
  if (networks.size() > 1) {
    throw BadInput(
        fmt::format("on this machine '{}' means {}, which no other machine can dial; give one of "
                    "{} in its place (under Slurm, as the NodeAddr), or correct /etc/hosts",
                    host, address, fmt::join(networks, ", ")));
  }
  return networks.empty() ? address : networks.front();
}

Fd listen_on(const std::string& numeric_host, PortRange ports) {
  for (unsigned port = ports.first; port <= ports.last; ++port) {
    if (Fd listener = try_to_listen(tcp_endpoint(numeric_host, port))) return listener;
    if (errno != EADDRINUSE) break;
  }
  throw BadInput(fmt::format("cannot listen on {}, ports {} to {}: {}", numeric_host, ports.first,
                             ports.last, std::strerror(errno)));
}

Endpoint bound_endpoint(int socket) {
  Endpoint endpoint;
  socklen_t size = endpoint.capacity();
  checked(getsockname(socket, endpoint.data(), &size), "name a socket");
  endpoint.resize(size);
  return endpoint;
}

std::uint16_t bound_port(const Fd& socket) {
  const Endpoint bound = bound_endpoint(socket.get());
  asio::ip::tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), bound.data(), bound.size());
  return endpoint.port();
}

Socket adopt(asio::io_context& io, Fd socket) {
  const auto protocol = bound_endpoint(socket.get()).protocol();
  return {io, protocol, socket.release()};
}

void widen_send_buffer(int socket) { set_option(socket, SOL_SOCKET, SO_SNDBUF, 2 << 20); }

void retry_steadily(Socket& socket) {
  set_option(socket.native_handle(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(socket.native_handle(), IPPROTO_TCP, option_rto_max_ms, 2000);
}

void set_throttle(Socket& socket, bool on) {
  const int handle = socket.native_handle();
  set_option(handle, IPPROTO_TCP, option_rto_min_us, on ? 20'000 : 200'000);
  set_option(handle, SOL_SOCKET, SO_SNDBUF, on ? 32 << 10 : 2 << 20);
  // This turns the kernel's autotuning back on.
  if (!on) set_option(handle, SOL_SOCKET, option_buf_lock, 0);
}

void keep_alive(int socket, std::chrono::seconds interval) {
  const int seconds = static_cast<int>(interval.count());
  if (seconds > 0) {
    set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, seconds);
    set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, seconds);
    set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 8);
  }
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, seconds > 0 ? 1 : 0);
}

}  // namespace bw
