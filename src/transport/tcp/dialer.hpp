#pragma once

#include <asio/steady_timer.hpp>

#include "transport/channel.hpp"
#include "transport/tcp/path_watch.hpp"
#include "transport/transport.hpp"

namespace bw {

// The sending end of a one-way TCP connection. It waits without limit for a peer that is busy or
// stopped. It breaks on a refusal, a reset, a failed authentication or a partition. Once broken or
// closed, it cannot be used again.
class Dialer : public std::enable_shared_from_this<Dialer> {
 public:
  struct Target {
    Endpoint endpoint;
    std::string name;          // The listener must prove that it has this name.
    Duration connect_timeout;  // for a connection attempt that gets no answer
    Duration timeout;
    // Whether to use TCP keepalive. A peer that loses power does not close its connections, and the
    // next frame to its address would be lost.
    bool probed_while_idle = false;
    // In place of both timeouts, if it is longer, for the first packet and for one after a long
    // silence. A connection that is not answered is then begun again after each `connect_timeout`.
    Duration cold_timeout{};
    Duration idle_before_padding{};  // 0 for a connection that is never idle for long
  };
  // Returns this dialer's identity, with a higher `attempt` at each call.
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
  void on_first_try_connected();
  void on_connected(const asio::error_code& error);
  void advance_handshake();
  void on_open();
  void redial();
  void watch();
  void poll();
  void pad_later();
  void on_no_answer();
  void give_up(std::string_view why);

  const Secret& secret_;
  CongestionGauge& gauge_;
  Target target_;
  NextCaller next_caller_;
  Transport::OnBroken on_broken_;
  Stage stage_ = Stage::connecting;
  Socket socket_;  // until the handshake is over and the channel takes it
  // The first try stays open beside the later ones, since its answer may only be slow.
  Socket first_try_;
  int tries_ = 0;
  int number_of_first_try_ = 0;
  std::optional<TlsSession> tls_;
  std::shared_ptr<Channel> channel_;
  // Counted in polls, so that time for which this process was paused does not count.
  Duration connect_waited_{};
  Duration handshake_waited_{};
  Duration handshake_timeout_ = Timeouts::default_failure;  // It doubles with each try.
  asio::steady_timer redial_timer_;  // Once the connection is open, it times the padding.
  Duration redial_delay_ = 5ms;
  asio::steady_timer watch_timer_;
  bool watching_ = false;
  PathWatch path_;
  bool throttled_ = false;
  int paddings_ = 0;  // since the last frame
};

}  // namespace bw
