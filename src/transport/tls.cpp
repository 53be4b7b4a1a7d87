#include "transport/tls.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <blockwork/errors.hpp>

#include "base/require.hpp"

namespace bw {
namespace {

// The fastest of TLS 1.3's suites on a processor with AES instructions: see journal/encryption.md.
constexpr const char* cipher_suite = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> cipher_suite_id = {0x13, 0x01};

constexpr std::size_t record_bytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t record_overhead_bytes = SSL3_RT_HEADER_LENGTH + 1 + EVP_GCM_TLS_TAG_LEN;
constexpr std::size_t key_update_bytes = record_overhead_bytes + 5;
constexpr std::size_t max_handshake_bytes = 2048;  // in each direction; ours take about 400

template <auto Free>
struct Freer {
  void operator()(auto* object) const { Free(object); }
};

[[noreturn]] void throw_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw JobFailed(fmt::format("cannot set up TLS 1.3 with {} ({}); check OpenSSL's configuration",
                              cipher_suite, reason != nullptr ? reason : "no reason given"));
}

// What OpenSSL sees as its socket. It reads from and writes to buffers that are set for each call.
struct Wire {
  std::span<const std::byte> unread;
  std::span<std::byte> room;

  static int read(BIO* bio, char* out, std::size_t size, std::size_t* count) {
    auto& unread = static_cast<Wire*>(BIO_get_data(bio))->unread;
    *count = std::min(size, unread.size());
    if (*count == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    std::memcpy(out, unread.data(), *count);
    unread = unread.subspan(*count);
    return 1;
  }

  // After the handshake, a listener provides no room, since all that it could send is an alert.
  static int write(BIO* bio, const char* in, std::size_t size, std::size_t* count) {
    auto& room = static_cast<Wire*>(BIO_get_data(bio))->room;
    BIO_clear_retry_flags(bio);
    if (size > room.size()) return 0;
    std::memcpy(room.data(), in, size);
    room = room.subspan(*count = size);
    return 1;
  }

  BIO* new_bio() {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "blockwork");
      BIO_meth_set_read_ex(made, read);
      BIO_meth_set_write_ex(made, write);
      BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
      return made;
    }();
    BIO* bio = BIO_new(method);
    if (bio == nullptr) throw_openssl_error();
    BIO_set_data(bio, this);
    return bio;
  }

  // Runs `writing`, and returns what it wrote, which must be at most `max_bytes`.
  Bytes collect(std::size_t max_bytes, const auto& writing) {
    const Bytes out(max_bytes);
    room = {out.data(), out.size()};
    writing();
    return out.slice(0, out.size() - std::exchange(room, {}).size());
  }
};

// There are no certificates and no tickets, so a handshake without the pre-shared key must fail.
// Diffie-Hellman is required, so that recorded traffic cannot be decrypted if the secret leaks
// later.
SSL_CTX* context() {
  static SSL_CTX* const shared = [] {
    SSL_CTX* made = SSL_CTX_new(TLS_method());
    if (made == nullptr || SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION) != 1 ||
        SSL_CTX_set_max_proto_version(made, TLS1_3_VERSION) != 1 ||
        SSL_CTX_set_ciphersuites(made, cipher_suite) != 1 ||
        (SSL_CTX_set1_groups_list(made, "X25519") != 1 &&
         SSL_CTX_set1_groups_list(made, "P-256") != 1)) {  // FIPS mode has no X25519.
      throw_openssl_error();
    }
    SSL_CTX_set_num_tickets(made, 0);
    SSL_CTX_set_session_cache_mode(made, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(made, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ALLOW_NO_DHE_KEX);
    SSL_CTX_set_block_padding(made, 0);
    // A worker may have hundreds of idle connections, which should hold no buffers.
    SSL_CTX_set_mode(made, SSL_MODE_RELEASE_BUFFERS);
    return made;
  }();
  return shared;
}

// Whether these bytes hold a whole TLS record, or are enough to show that they are not TLS.
bool is_worth_parsing(std::string_view hello) {
  if (hello.size() < SSL3_RT_HEADER_LENGTH) return false;
  const auto byte = [&](std::size_t at) { return static_cast<unsigned char>(hello[at]); };
  const std::size_t length = SSL3_RT_HEADER_LENGTH + (byte(3) << 8 | byte(4));
  return byte(0) != SSL3_RT_HANDSHAKE || length > max_handshake_bytes || hello.size() >= length;
}

}  // namespace

struct TlsSession::State {
  enum class Role : std::uint8_t { dialer, listener };

  const Secret& secret;
  Role role;
  std::string listener;
  Caller caller{};
  Bytes identity{};  // the caller, serialized
  Stage stage = Stage::unproven;
  std::string hello{};  // as much of the ClientHello as a listener has received
  std::size_t handshake_bytes = 0;
  std::uint64_t records_per_key = std::uint64_t{1} << 23;
  std::uint64_t records_under_key = 0;
  Wire wire{};
  std::unique_ptr<SSL, Freer<SSL_free>> ssl{};

  void start() {
    ssl.reset(SSL_new(context()));
    if (!ssl) throw_openssl_error();
    BIO* bio = wire.new_bio();
    SSL_set_bio(ssl.get(), bio, bio);
    SSL_set_app_data(ssl.get(), this);
    if (role == Role::dialer) {
      SSL_set_psk_use_session_callback(ssl.get(), offer_key);
      // No authority is trusted, so this rejects any listener that offers a certificate.
      SSL_set_verify(ssl.get(), SSL_VERIFY_PEER, nullptr);
      SSL_set_connect_state(ssl.get());
    } else {
      SSL_set_psk_find_session_callback(ssl.get(), find_key);
      SSL_set_accept_state(ssl.get());
    }
  }

  SSL_SESSION* new_pre_shared_key() const {
    const Secret::Key key = secret.key_for(to_bytes(std::string("tls"), listener, identity).text());
    std::unique_ptr<SSL_SESSION, Freer<SSL_SESSION_free>> made(SSL_SESSION_new());
    const SSL_CIPHER* cipher = SSL_CIPHER_find(ssl.get(), cipher_suite_id.data());
    const bool whole = made && SSL_SESSION_set1_master_key(made.get(), key.data(), key.size()) &&
                       SSL_SESSION_set_cipher(made.get(), cipher) &&
                       SSL_SESSION_set_protocol_version(made.get(), TLS1_3_VERSION);
    return whole ? made.release() : nullptr;
  }

  static int offer_key(SSL* ssl, const EVP_MD*, const unsigned char** identity, std::size_t* size,
                       SSL_SESSION** key) {
    const State& self = *static_cast<State*>(SSL_get_app_data(ssl));
    *identity = reinterpret_cast<const unsigned char*>(self.identity.data());
    *size = self.identity.size();
    *key = self.new_pre_shared_key();
    return *key != nullptr ? 1 : 0;
  }

  // The identity is not parsed until the handshake has authenticated it.
  static int find_key(SSL* ssl, const unsigned char* identity, std::size_t size,
                      SSL_SESSION** key) {
    State& self = *static_cast<State*>(SSL_get_app_data(ssl));
    self.identity = Bytes::copy_of({reinterpret_cast<const char*>(identity), size});
    *key = self.new_pre_shared_key();
    return *key != nullptr ? 1 : 0;
  }

  // Whether the call that just failed only needs more bytes.
  bool wants_more() const { return SSL_want_read(ssl.get()) && ERR_peek_error() == 0; }

  Stage continue_handshake() {
    if (SSL_do_handshake(ssl.get()) != 1) {
      if (!wants_more()) return Stage::failed;
      if (role == Role::dialer) return Stage::unproven;
      return SSL_session_reused(ssl.get()) == 1 ? Stage::proven : Stage::failed;
    }
    if (SSL_session_reused(ssl.get()) != 1) return Stage::failed;
    char kept = 1;
    if (role == Role::dialer) {
      if (SSL_read(ssl.get(), &kept, 1) == 1) return Stage::open;
      return wants_more() ? Stage::proven : Stage::failed;
    }
    // A real dialer sends nothing more until it has received the listener's last byte.
    if (!wire.unread.empty()) return Stage::failed;
    caller = from_bytes<Caller>(identity);
    return SSL_write(ssl.get(), &kept, 1) == 1 ? Stage::open : Stage::failed;
  }

  void write_record(std::span<const std::byte> plain) {
    if (++records_under_key > records_per_key) {
      BW_REQUIRE(SSL_key_update(ssl.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1);
      records_under_key = 1;
    }
    std::size_t written = 0;
    if (SSL_write_ex(ssl.get(), plain.data(), plain.size(), &written) != 1) throw_openssl_error();
  }
};

TlsSession::TlsSession(std::unique_ptr<State> state) : state_(std::move(state)) {}
TlsSession::TlsSession(TlsSession&&) noexcept = default;
TlsSession& TlsSession::operator=(TlsSession&&) noexcept = default;
TlsSession::~TlsSession() = default;

TlsSession TlsSession::for_dialer(const Secret& secret, Caller self, std::string listener) {
  const Bytes identity = to_bytes(self);
  return TlsSession(std::make_unique<State>(
      State{secret, State::Role::dialer, std::move(listener), std::move(self), identity}));
}

TlsSession TlsSession::for_listener(const Secret& secret, std::string self) {
  return TlsSession(std::make_unique<State>(State{secret, State::Role::listener, std::move(self)}));
}

TlsSession::Stage TlsSession::stage() const { return state_->stage; }
const Caller& TlsSession::caller() const { return state_->caller; }
void TlsSession::set_records_per_key(std::uint64_t records) { state_->records_per_key = records; }

Bytes TlsSession::handshake(std::span<const std::byte> received) {
  State& self = *state_;
  BW_REQUIRE(self.stage == Stage::unproven || self.stage == Stage::proven);
  self.handshake_bytes += received.size();
  if (self.handshake_bytes > max_handshake_bytes) {
    self.stage = Stage::failed;
    return {};
  }
  // Wait for the whole ClientHello. OpenSSL would set aside over 100 kB for an attacker who sends
  // only the beginning of one.
  if (self.role == State::Role::listener && self.stage == Stage::unproven) {
    self.hello.append(reinterpret_cast<const char*>(received.data()), received.size());
    if (!is_worth_parsing(self.hello)) return {};
    received = std::as_bytes(std::span(self.hello));
  }
  if (!self.ssl) self.start();
  // An error may be left from another session, or from a callback that uses OpenSSL too.
  ERR_clear_error();
  self.wire.unread = received;
  return self.wire.collect(max_handshake_bytes, [&] { self.stage = self.continue_handshake(); });
}

Bytes TlsSession::encrypt(FrameQueue& queue, std::size_t max_bytes) {
  State& self = *state_;
  BW_REQUIRE(self.stage == Stage::open && self.role == State::Role::dialer);
  std::size_t left = std::min<std::uint64_t>(queue.bytes(), max_bytes);
  const std::size_t records = (left + record_bytes - 1) / record_bytes;
  return self.wire.collect(left + records * (record_overhead_bytes + key_update_bytes), [&] {
    std::array<std::byte, record_bytes> gathered;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    while (left > 0) {
      const std::size_t size = std::min(left, record_bytes);
      if (const Bytes& buffer = queue.buffers().front(); buffer.size() >= size) {
        self.write_record({buffer.data(), size});
        queue.drop(size);
      } else {
        queue.move_to({gathered.data(), size});
        self.write_record({gathered.data(), size});
      }
      left -= size;
    }
  });
}

void TlsSession::decrypt(std::span<const std::byte> received, FrameParser& parser,
                         const FrameParser::OnBody& on_body) {
  State& self = *state_;
  BW_REQUIRE(self.stage == Stage::open && self.role == State::Role::listener);
  self.wire.unread = received;
  std::array<std::byte, record_bytes> plain;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  while (!self.wire.unread.empty() || SSL_pending(self.ssl.get()) > 0) {
    const std::span<std::byte> body = parser.rest_of_body();
    const std::span<std::byte> into = body.empty() ? plain : body;
    std::size_t count = 0;
    if (SSL_read_ex(self.ssl.get(), into.data(), into.size(), &count) != 1) {
      // The rest of a record is yet to come. OpenSSL reads nothing more once it has seen a bad one.
      if (self.wire.unread.empty() && SSL_want_read(self.ssl.get()) &&
          SSL_in_init(self.ssl.get()) == 0) {
        return;
      }
      ERR_clear_error();
      self.stage = Stage::failed;
      throw Malformed("a TLS record was damaged or forged in transit");
    }
    body.empty() ? parser.feed(into.first(count), on_body) : parser.filled(count, on_body);
  }
}

void prepare_tls(const Secret& secret) {
  TlsSession dialer = TlsSession::for_dialer(secret, {}, "itself");
  TlsSession listener = TlsSession::for_listener(secret, "itself");
  const auto is_under_way = [](const TlsSession& end) {
    return end.stage() < TlsSession::Stage::open;
  };
  Bytes flight = dialer.handshake({});
  for (int i = 0; i < 2 && is_under_way(dialer) && is_under_way(listener); ++i) {
    flight = listener.handshake({flight.data(), flight.size()});
    if (listener.stage() == TlsSession::Stage::failed) break;
    flight = dialer.handshake({flight.data(), flight.size()});
  }
  if (dialer.stage() != TlsSession::Stage::open) throw_openssl_error();
}

void try_tls_locks(const Secret& secret) {
  OPENSSL_thread_stop();  // so that this thread has to register again
  prepare_tls(secret);
}

}  // namespace bw
