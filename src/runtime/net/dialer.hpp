#pragma once

#include <asio/steady_timer.hpp>

#include "runtime/net/channel.hpp"
#include "runtime/net/path_watch.hpp"
#include "runtime/net/secret.hpp"

namespace bw {

// The sending end of a one-way connection. It waits for ever on a peer that is busy or stopped,
// and breaks on a refusal, a reset, a stranger or a cut. Once broken or closed it is of no more
// use.
class Dialer : public std::enable_shared_from_this<Dialer> {
 public:
  struct Target {
    Endpoint endpoint;
    std::string name;  // that the listener must prove to have
    std::uint64_t stream = 0;
    Clock::duration connect_patience = 3500ms;  // with packets that go unanswered
    Clock::duration patience = 3s;
    // A peer that loses power closes nothing, and the next frame to its address would be lost.
    bool probed_while_idle = false;
  };
  // Runs at most once, from the io_context, and never after close().
  using OnBroken = std::function<void(std::string_view why)>;

  static std::shared_ptr<Dialer> dial(asio::io_context& io, const Secret& secret,
                                      CrowdingGauge& gauge, Target target, OnBroken on_broken);
  Dialer(asio::io_context& io, const Secret& secret, CrowdingGauge& gauge, Target target,
         OnBroken on_broken);

  void send(Frame frame, Haste haste = Haste::at_once);
  void throttle(bool on);  // see set_throttle
  std::uint64_t queued_bytes() const { return channel_->queued_bytes(); }
  void close();

 private:
  enum class Stage : std::uint8_t { connecting, greeting, open, closed };

  void connect();
  void on_connected(const asio::error_code& error);
  void on_challenge();
  void on_proof();
  void receive(asio::mutable_buffer into, void (Dialer::*next)());
  void redial();
  void watch();
  void look();
  void give_up(std::string_view why);

  const Secret& secret_;
  Target target_;
  OnBroken on_broken_;
  Stage stage_ = Stage::connecting;
  Socket socket_;  // until the channel has it
  std::shared_ptr<Channel> channel_;
  Nonce challenge_{};
  Hello hello_;
  Proof proof_{};
  asio::steady_timer redial_timer_;
  Clock::duration redial_delay_ = 5ms;
  asio::steady_timer watch_timer_;
  bool watching_ = false;
  PathWatch path_;
  bool throttled_ = false;
};

}  // namespace bw
