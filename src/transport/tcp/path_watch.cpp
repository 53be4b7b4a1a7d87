#include "transport/tcp/path_watch.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

namespace bw {
namespace {

constexpr int probes_per_timeout = 12;
constexpr int min_backlog_bytes = 32 << 10;

std::optional<tcp_info> tcp_info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

bool is_unanswered(const tcp_info& info) {
  if (info.tcpi_state == TCP_SYN_SENT) return true;
  // Both are ages.
  const bool sent_since_last_ack = info.tcpi_last_data_sent <= info.tcpi_last_ack_recv;
  // One window probe may go unanswered, since Linux answers those at most twice a second.
  const bool asked = info.tcpi_probes > 1 || (info.tcpi_unacked > 0 && sent_since_last_ack);
  return asked && std::chrono::milliseconds(info.tcpi_last_ack_recv) >= PathWatch::poll_interval;
}

}  // namespace

PathWatch::Path PathWatch::poll(Socket& socket, Duration timeout) {
  const std::optional<tcp_info> info = tcp_info_of(socket.native_handle());
  // The socket is closed, or is not a TCP socket.
  if (!info) return Path::idle;
  return classify(socket.native_handle(), *info,
                  std::chrono::steady_clock::now().time_since_epoch(), timeout);
}

PathWatch::Path PathWatch::classify(int socket, const tcp_info& info, Time now, Duration timeout) {
  // The kernel's round-trip time may date from a slow handshake. So it counts only up to the time
  // for which packets have been seen in flight.
  const bool is_open = info.tcpi_state != TCP_SYN_SENT;
  in_flight_ = is_open && info.tcpi_unacked > 0 ? in_flight_ + poll_interval : Duration();
  gauge_.measure(std::min<Duration>(std::chrono::microseconds(info.tcpi_rtt), in_flight_));

  // A worker that sends between long callbacks polls just after each send. It then finds a packet
  // in flight every time, although each was acknowledged in turn.
  const std::chrono::milliseconds ack_age(info.tcpi_last_ack_recv);
  if (is_open && ack_age < now - unanswered_since_) restart_timeout();
  if (is_unanswered(info)) {
    if (unanswered_ == 0s) unanswered_since_ = now;
    unanswered_ += poll_interval;
    check_probes();
    timeout = gauge_.worst().scaled_for_congestion(timeout);
    const bool was_idle = ack_age >= now - unanswered_since_ + Timeouts::path_goes_cold;
    if (was_idle && is_open) timeout = std::max(timeout, cold_timeout_);
    // If the peer has been within reach all along, a few packets in a row may merely have been
    // lost. TCP backs off so fast that it needs this much longer for three more tries.
    const bool is_in_reach = stalled_ > 0s && unanswered_ - stalled_ <= 4 * poll_interval;
    if (unanswered_ >= (is_in_reach ? timeout * 5 / 2 : timeout)) return Path::unreachable;
    probe(timeout);
    return Path::busy;
  }
  restart_timeout();
  int waiting_bytes = 0;
  ioctl(socket, SIOCOUTQ, &waiting_bytes);
  if (in_flight_ > poll_interval && waiting_bytes >= min_backlog_bytes) gauge_.measure_backlog();
  return waiting_bytes > 0 ? Path::busy : Path::idle;
}

void PathWatch::restart_timeout() {
  unanswered_ = stalled_ = {};
  probes_.clear();
}

// While probes succeed, one is opened at every poll. Unanswered ones are spaced out, and only a few
// are kept open.
void PathWatch::probe(Duration timeout) {
  const bool is_due =
      probes_.empty() || unanswered_ - probes_.back().made_after >= timeout / probes_per_timeout;
  if (!is_due) return;
  if (probes_.size() == probes_per_timeout) probes_.pop_front();
  Fd probe(socket(peer_.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!probe) return;
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(probe.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  std::ignore = connect(probe.get(), peer_.data(), peer_.size());
  probes_.push_back({std::move(probe), unanswered_});
}

void PathWatch::check_probes() {
  // If probes succeed only after a longer gap, the stall was a partition that has healed.
  const Duration longest_gap = gauge_.worst().scaled_for_congestion(3 * poll_interval);
  std::erase_if(probes_, [&](const ProbeConnection& probe) {
    const std::optional<tcp_info> info = tcp_info_of(probe.socket.get());
    if (!info || info->tcpi_state != TCP_ESTABLISHED) return false;
    const bool at_first_try = info->tcpi_total_retrans == 0;
    if (at_first_try && probe.made_after - stalled_ <= longest_gap) {
      stalled_ = std::max(stalled_, probe.made_after);
    }
    return true;
  });
  // If no link is congested, then something drops this one connection or its large packets, which
  // counts as a partition.
  if (stalled_ == 0s || !gauge_.worst().backed_up) return;
  // This adds the time for which the connection has been stalled to the failure timeout.
  gauge_.measure(Timeouts::tolerable_rtt + stalled_ / 2);
}

}  // namespace bw
