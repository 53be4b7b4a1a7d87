#include "transport/tcp/path_watch.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

namespace bw {
namespace {

constexpr int probes_per_timeout = 12;
constexpr int min_backlog_bytes = 32 << 10;

// Probes that are answered only after a longer gap show a cut that has healed, and no congestion.
constexpr Duration longest_gap_between_answers = 750ms;

std::optional<tcp_info> tcp_info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

bool is_unanswered(const tcp_info& info) {
  if (info.tcpi_state == TCP_SYN_SENT) return true;
  const bool sent_since_last_ack = info.tcpi_last_data_sent <= info.tcpi_last_ack_recv;  // ages
  // One probe may go unanswered: Linux answers those of a full window at most twice a second.
  const bool asked = info.tcpi_probes > 1 || (info.tcpi_unacked > 0 && sent_since_last_ack);
  return asked && std::chrono::milliseconds(info.tcpi_last_ack_recv) >= PathWatch::look_interval;
}

}  // namespace

PathWatch::Path PathWatch::look(Socket& socket, Duration timeout) {
  const std::optional<tcp_info> info = tcp_info_of(socket.native_handle());
  if (!info) return Path::idle;  // a Unix socket cannot be cut
  return judge(socket.native_handle(), *info, std::chrono::steady_clock::now().time_since_epoch(),
               timeout);
}

PathWatch::Path PathWatch::judge(int socket, const tcp_info& info, Time now, Duration timeout) {
  // The kernel's round trip may date from a slow handshake, so it counts only as far as we see it.
  in_flight_ = info.tcpi_unacked > 0 ? in_flight_ + look_interval : Duration();
  gauge_.measure(std::min<Duration>(std::chrono::microseconds(info.tcpi_rtt), in_flight_));

  // A worker that sends between long callbacks looks just after each send, and so finds a packet in
  // flight every time, though each has been acknowledged in turn.
  const std::chrono::milliseconds ack_age(info.tcpi_last_ack_recv);
  if (info.tcpi_state != TCP_SYN_SENT && ack_age < now - unanswered_since_) forgive();
  if (is_unanswered(info)) {
    if (unanswered_ == 0s) unanswered_since_ = now;
    unanswered_ += look_interval;
    check_probes();
    timeout = gauge_.worst().scaled_for_congestion(timeout);
    if (unanswered_ >= timeout) return Path::unreachable;
    probe(timeout);
    return Path::busy;
  }
  forgive();
  int waiting_bytes = 0;
  ioctl(socket, SIOCOUTQ, &waiting_bytes);
  if (in_flight_ > look_interval && waiting_bytes >= min_backlog_bytes) gauge_.measure_backlog();
  return waiting_bytes > 0 ? Path::busy : Path::idle;
}

void PathWatch::forgive() {
  unanswered_ = starved_ = {};
  probes_.clear();
}

// At every look while probes are answered. Those that are not are spaced out, and only a few kept.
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
  const Duration longest_gap = gauge_.worst().scaled_for_congestion(longest_gap_between_answers);
  std::erase_if(probes_, [&](const ProbeConnection& probe) {
    const std::optional<tcp_info> info = tcp_info_of(probe.socket.get());
    if (!info || info->tcpi_state != TCP_ESTABLISHED) return false;
    const bool at_first_try = info->tcpi_total_retrans == 0;
    if (at_first_try && probe.made_after - starved_ <= longest_gap) {
      starved_ = std::max(starved_, probe.made_after);
    }
    return true;
  });
  // With no crowd anywhere, something is dropping this one stream, or its large packets: a cut.
  if (starved_ == 0s || !gauge_.worst().backed_up) return;
  gauge_.measure(pace::tolerable_lag + starved_ / 2);  // lengthens `silence` by the time starved
}

}  // namespace bw
