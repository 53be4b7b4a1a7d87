#include "transport/tcp/path_watch.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

namespace bw {
namespace {

constexpr int knocks_for_each_patience = 12;
constexpr int least_backlog_bytes = 32 << 10;

// Knocks that are answered only after a longer gap show a cut that has healed, and no crowding.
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

PathWatch::Path PathWatch::look(Socket& socket, Duration patience) {
  const std::optional<tcp_info> info = tcp_info_of(socket.native_handle());
  if (!info) return Path::idle;  // a Unix socket cannot be cut
  return judge(socket.native_handle(), *info, std::chrono::steady_clock::now().time_since_epoch(),
               patience);
}

PathWatch::Path PathWatch::judge(int socket, const tcp_info& info, Time now, Duration patience) {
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
    hear_knocks();
    patience = gauge_.worst().stretched(patience);
    if (unanswered_ >= patience) return Path::cut;
    knock(patience);
    return Path::busy;
  }
  forgive();
  int waiting_bytes = 0;
  ioctl(socket, SIOCOUTQ, &waiting_bytes);
  if (in_flight_ > look_interval && waiting_bytes >= least_backlog_bytes) gauge_.measure_backlog();
  return waiting_bytes > 0 ? Path::busy : Path::idle;
}

void PathWatch::forgive() {
  unanswered_ = starved_ = {};
  knocks_.clear();
}

// At every look while knocks are answered. Those that are not are spaced out, and only a few kept.
void PathWatch::knock(Duration patience) {
  const bool is_due = knocks_.empty() || unanswered_ - knocks_.back().made_after >=
                                             patience / knocks_for_each_patience;
  if (!is_due) return;
  if (knocks_.size() == knocks_for_each_patience) knocks_.pop_front();
  Fd knock(socket(peer_.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!knock) return;
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(knock.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  std::ignore = connect(knock.get(), peer_.data(), peer_.size());
  knocks_.push_back({std::move(knock), unanswered_});
}

void PathWatch::hear_knocks() {
  const Duration longest_gap = gauge_.worst().stretched(longest_gap_between_answers);
  std::erase_if(knocks_, [&](const Knock& knock) {
    const std::optional<tcp_info> info = tcp_info_of(knock.socket.get());
    if (!info || info->tcpi_state != TCP_ESTABLISHED) return false;
    const bool at_first_try = info->tcpi_total_retrans == 0;
    if (at_first_try && knock.made_after - starved_ <= longest_gap) {
      starved_ = std::max(starved_, knock.made_after);
    }
    return true;
  });
  // With no crowd anywhere, something is dropping this one stream, or its large packets: a cut.
  if (starved_ == 0s || !gauge_.worst().backed_up) return;
  gauge_.measure(pace::tolerable_lag + starved_ / 2);  // lengthens `silence` by the time starved
}

}  // namespace bw
