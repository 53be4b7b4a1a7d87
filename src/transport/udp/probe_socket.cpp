#include "transport/udp/probe_socket.hpp"

#include <netinet/ip.h>

#include "core/linux.hpp"

namespace bw {

ProbeSocket::ProbeSocket(const Secret& secret, NodeInstanceId self, const Endpoint& local)
    : codec_(secret, self),
      socket_(socket(local.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0)) {
  // Queues that heed this mark let a probe pass the job's bulk traffic.
  const int low_delay = IPTOS_LOWDELAY;
  setsockopt(socket_.get(), IPPROTO_IP, IP_TOS, &low_delay, sizeof low_delay);
  if (bind(socket_.get(), local.data(), local.size()) == 0)
    thread_ = std::thread([this] { receive(); });
}

ProbeSocket::~ProbeSocket() {
  if (!thread_.joinable()) return;
  is_closing_ = true;
  shutdown(socket_.get(), SHUT_RDWR);  // This wakes the thread.
  thread_.join();
}

void ProbeSocket::send(const Endpoint& to, const Probe& probe) {
  if (!probe.is_answer && !thread_.joinable()) return;
  const ProbeCodec::Datagram datagram = codec_.seal(probe);
  sendto(socket_.get(), datagram.data(), datagram.size(), MSG_DONTWAIT | MSG_NOSIGNAL, to.data(),
         to.size());
}

void ProbeSocket::receive() {
  ask_for_short_time_slices();
  while (!is_closing_) {
    ProbeCodec::Datagram datagram;
    Endpoint sender;
    socklen_t size = sender.capacity();
    const ssize_t count =
        recvfrom(socket_.get(), datagram.data(), datagram.size(), MSG_TRUNC, sender.data(), &size);
    if (std::cmp_not_equal(count, datagram.size())) continue;
    const std::optional<Probe> probe = codec_.open(datagram);
    if (!probe) continue;
    sender.resize(size);
    if (!probe->is_answer) send(sender, probe->answer(is_idle_));
    const std::scoped_lock lock(mutex_);
    if (arrivals_.size() < max_arrivals)
      arrivals_.push_back({*probe, std::chrono::steady_clock::now()});
  }
}

std::vector<ProbeSocket::Arrival> ProbeSocket::take_arrivals() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(arrivals_, {});
}

}  // namespace bw
