#include "runtime/net/dialer.hpp"

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>

namespace bw {
namespace {

constexpr Clock::duration longest_redial_delay = 500ms;

}  // namespace

std::shared_ptr<Dialer> Dialer::dial(asio::io_context& io, const Secret& secret,
                                     CrowdingGauge& gauge, Target target, OnBroken on_broken) {
  auto dialer =
      std::make_shared<Dialer>(io, secret, gauge, std::move(target), std::move(on_broken));
  dialer->connect();
  return dialer;
}

Dialer::Dialer(asio::io_context& io, const Secret& secret, CrowdingGauge& gauge, Target target,
               OnBroken on_broken)
    : secret_(secret),
      target_(std::move(target)),
      on_broken_(std::move(on_broken)),
      socket_(io),
      channel_(std::make_shared<Channel>(io, secret.job())),
      redial_timer_(io),
      watch_timer_(io),
      path_(target_.endpoint, gauge) {}

void Dialer::send(Frame frame, Haste haste) {
  channel_->send(std::move(frame), haste);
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
  socket_.async_connect(target_.endpoint,
                        [self = shared_from_this()](const asio::error_code& error) {
                          if (self->stage_ != Stage::closed) self->on_connected(error);
                        });
  watch();
}

void Dialer::on_connected(const asio::error_code& error) {
  if (error) return give_up(error.message());
  stage_ = Stage::greeting;
  path_.forgive();
  if (target_.endpoint.protocol().family() == AF_UNIX) {
    widen_send_buffer(socket_.native_handle());
  } else {
    // TCP connects a socket to itself if it happens to draw the port of a dead listener.
    if (bound_endpoint(socket_.native_handle()) == target_.endpoint) return give_up("refused");
    asio::error_code ignored;
    socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
    keep_alive(socket_, 1s);  // or a cut would not show while we only wait
  }
  receive(asio::buffer(challenge_), &Dialer::on_challenge);
}

void Dialer::receive(asio::mutable_buffer into, void (Dialer::*next)()) {
  asio::async_read(socket_, into,
                   [self = shared_from_this(), next](const auto& error, std::size_t) {
                     if (self->stage_ == Stage::closed) return;
                     error ? self->redial() : (*self.*next)();
                   });
}

void Dialer::on_challenge() {
  hello_ = {.stream = target_.stream, .nonce = random_nonce()};
  hello_.proof = secret_.prove(Role::dialer, target_.name, challenge_, hello_);
  asio::error_code error;
  if (socket_.send(asio::buffer(&hello_, sizeof hello_), 0, error) < sizeof hello_) return redial();
  receive(asio::buffer(proof_), &Dialer::on_proof);
}

void Dialer::on_proof() {
  if (!same_proof(proof_, secret_.prove(Role::listener, target_.name, challenge_, hello_))) {
    return give_up("someone else answered");
  }
  stage_ = Stage::open;
  if (!target_.probed_while_idle) keep_alive(socket_, 0s);
  if (throttled_) set_throttle(socket_, true);
  channel_->open(std::move(socket_), {.on_end = [weak = weak_from_this()](std::string_view why) {
                   if (const auto self = weak.lock()) self->give_up(why);
                 }});
}

// A listener drops a greeting that takes long, as ours does when a callback holds us up. No frame
// has been written, so none is lost. If the listener has died instead, the next try is refused.
void Dialer::redial() {
  asio::error_code ignored;
  socket_.close(ignored);
  redial_timer_.expires_after(redial_delay_);
  redial_delay_ = std::min(2 * redial_delay_, longest_redial_delay);
  redial_timer_.async_wait([self = shared_from_this()](const asio::error_code&) {
    if (self->stage_ != Stage::closed) self->connect();
  });
}

void Dialer::watch() {
  if (std::exchange(watching_, true)) return;
  watch_timer_.expires_after(PathWatch::look_interval);
  watch_timer_.async_wait([self = shared_from_this()](const asio::error_code&) {
    self->watching_ = false;
    if (self->stage_ != Stage::closed) self->look();
  });
}

void Dialer::look() {
  const bool open = stage_ == Stage::open;
  const PathWatch::Path path =
      path_.look(open ? channel_->socket() : socket_,
                 stage_ == Stage::connecting ? target_.connect_patience : target_.patience);
  if (path == PathWatch::Path::cut) return give_up("no answer");
  // What is still queued here will be written with no further call of `send`.
  if (!open || path != PathWatch::Path::idle || queued_bytes() > 0) watch();
}

}  // namespace bw
