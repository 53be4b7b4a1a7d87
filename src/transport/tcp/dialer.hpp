#pragma once

#include <asio/steady_timer.hpp>

#include "transport/channel.hpp"
#include "transport/tcp/path_watch.hpp"
#include "transport/transport.hpp"

namespace bw {

// The sending end of a one-way TCP connection. It waits for ever on a peer that is busy or stopped,
// and breaks on a refusal, a reset, a stranger or a cut. Once broken or closed it is of no more
// use.
class Dialer : public std::enable_shared_from_this<Dialer> {
 public:
  struct Target {
    Endpoint endpoint;
    std::string name;          // that the listener must prove to have
    Duration connect_timeout;  // with packets that go unanswered
    Duration timeout;
    // A peer that loses power closes nothing, and the next frame to its address would be lost.
    bool probed_while_idle = false;
  };
  // Who we are, with a higher `attempt` at each call.
  using NextCaller = std::function<Caller()>;

  // `on_broken` runs at most once, from the io_context, and never after close().
  static std::shared_ptr<Dialer> dial(asio::io_context& io, const Secret& secret,
                                      CongestionGauge& gauge, Target target, NextCaller next_caller,
                                      Transport::OnBroken on_broken);
  Dialer(asio::io_context& io, const Secret& secret, CongestionGauge& gauge, Target target,
         NextCaller next_caller, Transport::OnBroken on_broken);

  void send(Frame frame, Flush when = Flush::now);
  void throttle(bool on);  // see set_throttle
  std::uint64_t queued_bytes() const { return channel_->queued_bytes(); }
  void close();

 private:
  enum class Stage : std::uint8_t { connecting, handshake, waiting_to_redial, open, closed };

  void connect();
  void on_connected(const asio::error_code& error);
  void shake_hands();
  void on_open();
  void redial();
  void watch();
  void look();
  void give_up(std::string_view why);

  const Secret& secret_;
  CongestionGauge& gauge_;
  Target target_;
  NextCaller next_caller_;
  Transport::OnBroken on_broken_;
  Stage stage_ = Stage::connecting;
  Socket socket_;  // until the channel has them
  std::optional<TlsSession> tls_;
  std::shared_ptr<Channel> channel_;
  Duration handshake_waited_{};  // counted in looks, so that a pause of our own adds nothing
  Duration handshake_timeout_ = pace::min_handshake_timeout;
  asio::steady_timer redial_timer_;
  Duration redial_delay_ = 5ms;
  asio::steady_timer watch_timer_;
  bool watching_ = false;
  PathWatch path_;
  bool throttled_ = false;
};

}  // namespace bw
