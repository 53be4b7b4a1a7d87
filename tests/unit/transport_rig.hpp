#pragma once

#include "runtime/system.hpp"
#include "transport/frame.hpp"
#include "transport/secret.hpp"
#include "transport/sockets.hpp"

namespace bw {

inline Secret new_secret() {
  const fs::path file = fs::temp_directory_path() / ("secret-" + std::to_string(random_number()));
  Secret::create(file);
  const Secret secret = Secret::load(file, "test");
  fs::remove(file);
  return secret;
}

inline std::span<const std::byte> bytes_of(std::string_view text) {
  return std::as_bytes(std::span(text));
}

// The message's frame, unencrypted.
std::string stream_of(const auto& message) {
  std::string stream;
  for (const Bytes& buffer : make_frame(message).take_buffers()) stream += buffer.text();
  return stream;
}

// A stranger without the secret, who takes one connection and passes its bytes on both ways.
class TcpRelay {
 public:
  explicit TcpRelay(Endpoint listener) : target_(std::move(listener)) {}

  Endpoint endpoint() const { return bound_endpoint(listening_.get()); }

  void pass_on() {
    if (listening_ && (dialer_ = Fd(accept(listening_.get(), nullptr, nullptr)))) {
      listening_ = Fd();
      listener_ = Fd(socket(AF_INET, SOCK_STREAM, 0));
      checked(connect(listener_.get(), target_.data(), target_.size()), "relay");
    }
    if (!dialer_) return;
    const auto spy = [this](std::string& bytes) {
      seen += bytes;
      if (tamper) tamper(bytes);
    };
    if (copy(dialer_, listener_, spy) && copy(listener_, dialer_, [](std::string&) {})) return;
    dialer_ = Fd();
    listener_ = Fd();
  }

  std::string seen;                          // from the dialer
  std::function<void(std::string&)> tamper;  // with those bytes

 private:
  static bool copy(const Fd& from, const Fd& to, const auto& change) {
    std::string bytes(4096, 0);
    const ssize_t count = recv(from.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    bytes.resize(count);
    change(bytes);
    return send(to.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) >= 0;
  }

  Endpoint target_;
  Fd listening_ = listen_on("127.0.0.1", {});
  Fd dialer_, listener_;
};

}  // namespace bw
