#include "transport/tcp/dialer.hpp"

#include <asio/ip/tcp.hpp>

#include "transport/tcp/handshake.hpp"

namespace bw {

std::shared_ptr<Dialer> Dialer::dial(asio::io_context& io, const Secret& secret,
                                     CongestionGauge& gauge, Target target, NextCaller next_caller,
                                     Transport::OnBroken on_broken) {
  auto dialer = std::make_shared<Dialer>(io, secret, gauge, std::move(target),
                                         std::move(next_caller), std::move(on_broken));
  dialer->connect();
  return dialer;
}

Dialer::Dialer(asio::io_context& io, const Secret& secret, CongestionGauge& gauge, Target target,
               NextCaller next_caller, Transport::OnBroken on_broken)
    : secret_(secret),
      gauge_(gauge),
      target_(std::move(target)),
      next_caller_(std::move(next_caller)),
      on_broken_(std::move(on_broken)),
      socket_(io),
      first_try_(io),
      channel_(std::make_shared<Channel>(io)),
      redial_timer_(io),
      watch_timer_(io),
      path_(target_.endpoint, gauge, target_.cold_timeout) {}

void Dialer::send(Frame frame, Flush when) {
  paddings_ = 0;
  channel_->send(std::move(frame), when);
  watch();
}

void Dialer::throttle(bool on) {
  if (std::exchange(throttled_, on) == on) return;
  if (stage_ == Stage::open) set_throttle(channel_->socket(), on);
}

void Dialer::close() {
  stage_ = Stage::closed;
  asio::error_code ignored;
  socket_.close(ignored);
  first_try_.close(ignored);
  channel_->close();
  redial_timer_.cancel();
  watch_timer_.cancel();
}

void Dialer::give_up(std::string_view why) {
  close();
  on_broken_(why);
}

void Dialer::connect() {
  stage_ = Stage::connecting;
  asio::error_code reported_below;
  socket_.open(target_.endpoint.protocol(), reported_below);
  retry_steadily(socket_);
  const auto on_answer = [self = shared_from_this(), number = ++tries_](asio::error_code error) {
    if (number == self->number_of_first_try_) {
      if (!error && self->first_try_.is_open()) self->on_first_try_connected();
    } else if (number == self->tries_ && self->stage_ == Stage::connecting) {
      self->on_connected(error);
    }
  };
  socket_.async_connect(target_.endpoint, on_answer);
  watch();
}

void Dialer::on_first_try_connected() {
  socket_ = std::move(first_try_);
  on_connected({});
}

void Dialer::on_connected(const asio::error_code& error) {
  if (error) return give_up(error.message());
  // TCP connects a socket to itself if it happens to draw the port of a dead listener.
  if (bound_endpoint(socket_.native_handle()) == target_.endpoint) return give_up("refused");
  stage_ = Stage::handshake;
  handshake_waited_ = {};
  path_.restart_timeout();
  asio::error_code ignored;
  first_try_.close(ignored);
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  // Without this, a partition would go unnoticed while the dialer only waits for an answer.
  keep_alive(socket_.native_handle(), 1s);
  tls_ = TlsSession::for_dialer(secret_, next_caller_(), target_.name);
  advance_handshake();
}

void Dialer::advance_handshake() {
  const bool is_connected = continue_handshake(socket_, *tls_);
  if (tls_->stage() == TlsSession::Stage::failed) return give_up("someone else answered");
  if (!is_connected) return redial();
  if (tls_->stage() == TlsSession::Stage::open) return on_open();
  socket_.async_wait(Socket::wait_read, [self = shared_from_this()](const asio::error_code& error) {
    if (!error && self->stage_ == Stage::handshake) self->advance_handshake();
  });
}

void Dialer::on_open() {
  stage_ = Stage::open;
  if (!target_.probed_while_idle) keep_alive(socket_.native_handle(), 0s);
  if (throttled_) set_throttle(socket_, true);
  const auto on_end = [weak = weak_from_this()](std::string_view why) {
    if (const auto self = weak.lock()) self->give_up(why);
  };
  channel_->open(std::move(socket_), {.on_end = on_end}, std::exchange(tls_, std::nullopt));
}

// A listener that is flooded with connections drops some handshakes. No frame has been written yet,
// so none is lost. If the listener has died instead, the next attempt is refused.
void Dialer::redial() {
  stage_ = Stage::waiting_to_redial;
  asio::error_code ignored;
  socket_.close(ignored);
  redial_timer_.expires_after(redial_delay_);
  redial_delay_ = std::min(2 * redial_delay_, 2 * PathWatch::poll_interval);
  redial_timer_.async_wait([self = shared_from_this()](const asio::error_code&) {
    if (self->stage_ == Stage::waiting_to_redial) self->connect();
  });
}

void Dialer::watch() {
  if (std::exchange(watching_, true)) return;
  watch_timer_.expires_after(PathWatch::poll_interval);
  watch_timer_.async_wait([self = shared_from_this()](const asio::error_code&) {
    self->watching_ = false;
    if (self->stage_ != Stage::closed) self->poll();
  });
}

// Until the connection is open no frame has been written, so none is lost by beginning again.
void Dialer::on_no_answer() {
  connect_waited_ += target_.connect_timeout;
  if (stage_ != Stage::connecting || connect_waited_ >= target_.cold_timeout)
    return give_up("no answer");
  path_.restart_timeout();
  if (!first_try_.is_open()) {
    first_try_ = std::move(socket_);
    number_of_first_try_ = tries_;
  }
  redial();
}

void Dialer::poll() {
  const bool open = stage_ == Stage::open;
  const PathWatch::Path path =
      path_.poll(open ? channel_->socket() : socket_,
                 stage_ == Stage::connecting ? target_.connect_timeout : target_.timeout);
  if (path == PathWatch::Path::unreachable) return on_no_answer();
  // A process that has taken over a dead listener's port may never answer. It must not keep this
  // connection from reaching the listener once that is back.
  if (stage_ == Stage::handshake && path == PathWatch::Path::idle) {
    handshake_waited_ += PathWatch::poll_interval;
    if (handshake_waited_ >= gauge_.worst().scaled_for_congestion(handshake_timeout_)) {
      handshake_timeout_ = std::min(2 * handshake_timeout_, Timeouts::max_rtt);
      redial();
    }
  }
  // Keep watching while frames are queued, since they will be written without another call of
  // send().
  if (!open || path != PathWatch::Path::idle || queued_bytes() > 0) return watch();
  pad_later();
}

// The peer's kernel has acknowledged the last frame, but that may still be stuck. The length of a
// TLS record may have been damaged, so that the receiver waits for more; or the receiver has
// dropped the connection, and its reset was lost. Padding that is longer than any record shows
// both, as a break. It is repeated a few times, since the reset that it draws may be lost too.
void Dialer::pad_later() {
  constexpr std::size_t padding_bytes = 17 << 10;
  constexpr int max_paddings = 4;
  if (target_.idle_before_padding == Duration() || paddings_ == max_paddings) return;
  redial_timer_.expires_after(target_.idle_before_padding * (1 << (2 * paddings_)));
  redial_timer_.async_wait([self = shared_from_this()](const asio::error_code& error) {
    if (error || self->stage_ != Stage::open || self->watching_) return;
    ++self->paddings_;
    self->channel_->send(Frame::padding(padding_bytes));
    self->watch();
  });
}

}  // namespace bw
