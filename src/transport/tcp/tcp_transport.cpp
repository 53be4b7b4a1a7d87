#include "transport/tcp/tcp_transport.hpp"

#include "transport/tcp/dialer.hpp"

namespace bw {
namespace {

using Clock = std::chrono::steady_clock;

// Nodes give up early, since a new connection finds a healed network sooner than TCP's backoff
// would. Control messages are repeated anyway. A lost blob is requested again only after a long
// wait, so bulk connections are given more time. A worker also sees the
// answer to the kernel's try after 3 s.
Dialer::Target target_for(const Destination& to, const Timeouts& timeouts) {
  const bool joins_workers = to.traffic == Traffic::rounds;
  return {.endpoint = tcp_endpoint(to.host, to.port),
          .name = to.name,
          .connect_timeout = joins_workers
                                 ? timeouts.bulk_unacknowledged() + PathWatch::poll_interval
                                 : timeouts.control_unacknowledged(),
          .timeout = to.traffic == Traffic::control ? timeouts.control_unacknowledged()
                                                    : timeouts.bulk_unacknowledged(),
          .probed_while_idle = to.traffic == Traffic::bulk,
          .idle_before_padding =
              to.traffic == Traffic::control ? Duration() : Timeouts::idle_before_padding};
}

// A dialer must live until its handlers have run, so the connection is a handle to it.
class TcpConnection final : public Connection {
 public:
  explicit TcpConnection(std::shared_ptr<Dialer> dialer) : dialer_(std::move(dialer)) {}
  ~TcpConnection() override { dialer_->close(); }

  void send(Frame frame, Flush when) override { dialer_->send(std::move(frame), when); }
  std::uint64_t queued_bytes() const override { return dialer_->queued_bytes(); }
  void throttle(bool on) override { dialer_->throttle(on); }

 private:
  std::shared_ptr<Dialer> dialer_;
};

}  // namespace

TcpTransport::TcpTransport(asio::io_context& io, const Secret& secret, CongestionGauge& gauge,
                           std::string name, Fd listening, FrameParser::OnBody on_body,
                           Timeouts timeouts)
    : io_(io),
      secret_(secret),
      gauge_(gauge),
      timeouts_(timeouts),
      name_(std::move(name)),
      on_body_(std::move(on_body)),
      acceptor_(io, secret, name_, std::move(listening), [this](Socket socket, TlsSession tls) {
        on_open(std::move(socket), std::move(tls));
      }) {}

std::unique_ptr<Connection> TcpTransport::connect(const Destination& to, OnBroken on_broken) {
  const std::uint64_t stream = first_stream_ + static_cast<std::uint64_t>(to.traffic);
  const auto next_caller = [this, stream] { return Caller{name_, stream, ++attempts_}; };
  Dialer::Target target = target_for(to, timeouts_);
  // Packets were sent that way just now, so if there is no answer again, it is not for being cold.
  const auto broken = broke_at_.find(to.host);
  const bool is_cold =
      broken == broke_at_.end() || Clock::now() - broken->second > Timeouts::path_goes_cold;
  if (is_cold) target.cold_timeout = timeouts_.first_contact();
  // But the answer may only be slow. So the failure of a short try is not remembered, or all later
  // tries would be short too, and that host would never be reached again.
  const Clock::time_point counts_from = Clock::now() + (is_cold ? 0s : Timeouts::path_goes_cold);
  auto on_end = [this, host = to.host, counts_from,
                 on_broken = std::move(on_broken)](std::string_view why) {
    if (Clock::now() >= counts_from) broke_at_[host] = Clock::now();
    on_broken(why);
  };
  return std::make_unique<TcpConnection>(
      Dialer::dial(io_, secret_, gauge_, std::move(target), next_caller, std::move(on_end)));
}

void TcpTransport::on_open(Socket socket, TlsSession tls) {
  const Caller caller = tls.caller();
  Incoming& incoming = incoming_[caller.stream];
  // The dialer has abandoned this connection while it was being set up.
  if (caller.attempt < incoming.attempt) return;
  // Otherwise the old connection's last frames could arrive after the new one's first.
  if (incoming.channel) incoming.channel->close();
  incoming = {caller.attempt, std::make_shared<Channel>(io_), caller.name};
  const auto on_end = [this, stream = caller.stream](std::string_view) { incoming_.erase(stream); };
  const auto on_part = [this, stream = caller.stream](std::size_t bytes) {
    gauge_.note_arrival(bytes);
    if (const auto found = incoming_.find(stream); found != incoming_.end())
      found->second.part_came_at = Clock::now();
  };
  incoming.channel->open(std::move(socket), {on_body_, on_end, on_part}, std::move(tls));
}

std::optional<Duration> TcpTransport::time_since_part_from(std::string_view name) const {
  std::optional<Clock::time_point> latest;
  for (const auto& [stream, incoming] : incoming_) {
    if (incoming.caller == name) latest = std::max(latest, incoming.part_came_at);
  }
  return latest ? std::optional(Clock::now() - *latest) : std::nullopt;
}

}  // namespace bw
