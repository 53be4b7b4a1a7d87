#pragma once

#include <map>

#include "transport/channel.hpp"
#include "transport/congestion_gauge.hpp"
#include "transport/tcp/acceptor.hpp"
#include "transport/transport.hpp"

namespace bw {

// Carries frames between machines, over one TLS connection for each direction. It accepts frames
// only from processes that know the job's secret. It must live for as long as its io_context runs.
class TcpTransport final : public Transport {
 public:
  // `name` is what the other processes know this one by.
  TcpTransport(asio::io_context& io, const Secret& secret, CongestionGauge& gauge, std::string name,
               Fd listening, FrameParser::OnBody on_body, Timeouts timeouts = {});

  std::unique_ptr<Connection> connect(const Destination& to, OnBroken on_broken) override;

  // How long ago a part of a large frame last came from the process of that name, if any has.
  std::optional<Duration> time_since_part_from(std::string_view name) const;

 private:
  struct Incoming {
    std::uint64_t attempt = 0;
    std::shared_ptr<Channel> channel;
    std::string caller{};
    std::optional<std::chrono::steady_clock::time_point> part_came_at{};
  };

  void on_open(Socket socket, TlsSession tls);

  asio::io_context& io_;
  const Secret& secret_;
  CongestionGauge& gauge_;
  Timeouts timeouts_;
  std::string name_;
  FrameParser::OnBody on_body_;
  std::uint64_t first_stream_ = random_number();  // There is one stream for each kind of Traffic.
  std::uint64_t attempts_ = 0;
  std::map<std::uint64_t, Incoming> incoming_;                             // by stream
  std::map<std::string, std::chrono::steady_clock::time_point> broke_at_;  // by host
  Acceptor acceptor_;
};

}  // namespace bw
