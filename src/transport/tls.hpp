#pragma once

// TLS 1.3 from OpenSSL, for a one-way connection between two processes of a job. No I/O here.
//
//   dialer -> listener    ClientHello, with the dialer's Caller as the identity of a pre-shared key
//   listener -> dialer    ServerHello to Finished
//   dialer -> listener    Finished
//   listener -> dialer    one encrypted byte; frames follow, from the dialer only
//
// The pre-shared key is derived from the job's secret, the Caller and the listener's name. So a
// handshake that is passed on to any other listener fails, and one that is passed on to the right
// listener leaves the relay without the keys. The last byte tells the dialer that the listener has
// kept the connection: a handshake that is dropped has lost no frame, and is simply tried again.

#include <memory>
#include <string>

#include "transport/frame.hpp"
#include "transport/secret.hpp"

namespace bw {

// Identifies the dialer. It crosses the network unencrypted.
struct Caller {
  std::string name;
  std::uint64_t stream = 0;   // A later connection of the same stream replaces an earlier one.
  std::uint64_t attempt = 0;  // rises with each connection of the stream
};

// Has OpenSSL load its algorithms, so that processes which are forked later need not each do so.
// Throws JobFailed if it is configured without one that we need.
void prepare_tls(const Secret& secret);

// Takes the locks of OpenSSL that a new thread needs for a connection. In a forked child, it never
// returns if one of them was held at the fork.
void try_tls_locks(const Secret& secret);

// One end of a connection. It may move between threads, but only one may use it at a time.
class TlsSession {
 public:
  enum class Stage : std::uint8_t {
    unproven,  // The peer could be anyone. A listener has spent almost no memory on it.
    proven,    // The peer's first message was made with the key, but may be a replay of an old one.
    open,
    failed,
  };

  // The secret must outlive the session.
  static TlsSession for_dialer(const Secret& secret, Caller self, std::string listener);
  static TlsSession for_listener(const Secret& secret, std::string self);

  TlsSession(TlsSession&&) noexcept;
  TlsSession& operator=(TlsSession&&) noexcept;
  ~TlsSession();

  // Takes the bytes that have arrived, which are none in a dialer's first call, and returns those
  // to send. After a failure it returns an alert, which tells a dialer with a stale address to give
  // up.
  Bytes handshake(std::span<const std::byte> received);
  Stage stage() const;
  const Caller& caller() const;  // valid once the session is open

  // For an open dialer: takes up to `max_bytes` from the queue, and returns them as records.
  Bytes encrypt(FrameQueue& queue, std::size_t max_bytes);

  // For an open listener. It passes only authenticated bytes to the parser, in the order in which
  // they were sent. At any others it throws Malformed, after which the session cannot be used.
  void decrypt(std::span<const std::byte> received, FrameParser& parser,
               const FrameParser::OnBody& on_body);

  // A dialer moves to a new key after this many records. The default is well within what RFC 8446,
  // section 5.5, allows for AES-GCM.
  void set_records_per_key(std::uint64_t records);

 private:
  struct State;
  explicit TlsSession(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace bw
