// What TLS costs, with no sockets: processor time for a handshake and for frames of several sizes,
// beside the bare cipher, and the memory of an idle connection. Usage: tls_bench SECRET_FILE

#include <fmt/format.h>
#include <openssl/evp.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/require.hpp"
#include "core/buffer_cache.hpp"
#include "transport/tls.hpp"

namespace {

using namespace bw;

// Adds the processor time that `work` takes.
void add_time(double& seconds, const auto& work) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  };
  seconds -= now();
  work();
  seconds += now();
}

std::span<const std::byte> span_of(const Bytes& bytes) { return {bytes.data(), bytes.size()}; }

double resident_kb() {
  std::uint64_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return static_cast<double>(pages * sysconf(_SC_PAGESIZE)) / 1024;
}

struct Pair {
  TlsSession dialer, listener;
};

Pair time_handshakes(const Secret& secret) {
  constexpr int count = 4096;
  std::vector<TlsSession> dialers, listeners;
  double dialing = 0, listening = 0;
  const double before_kb = resident_kb();
  for (std::uint64_t i = 0; i < count; ++i) {
    auto& dialer = dialers.emplace_back(TlsSession::for_dialer(secret, {"a", i, i}, "b"));
    auto& listener = listeners.emplace_back(TlsSession::for_listener(secret, "b"));
    Bytes flight;
    add_time(dialing, [&] { flight = dialer.handshake({}); });
    for (int trip = 0; trip < 2; ++trip) {
      add_time(listening, [&] { flight = listener.handshake(span_of(flight)); });
      add_time(dialing, [&] { flight = dialer.handshake(span_of(flight)); });
    }
    FrameQueue queue;
    FrameParser parser;
    queue.push(make_frame(i));
    listener.decrypt(span_of(dialer.encrypt(queue, 100)), parser, [](const Bytes&) {});
  }
  fmt::print("handshake: dialer {:.0f} us, listener {:.0f} us; an idle end holds {:.1f} kB\n",
             1e6 * dialing / count, 1e6 * listening / count,
             (resident_kb() - before_kb) / count / 2);
  return {std::move(dialers.back()), std::move(listeners.back())};
}

void time_frames(Pair& pair, std::size_t size) {
  const Bytes message = Bytes::copy_of(std::string(size, 'x'));
  const std::size_t count = std::min<std::size_t>(200'000, (std::size_t{2} << 30) / size);
  FrameQueue queue;
  FrameParser parser;
  std::size_t arrived = 0;
  double seconds = 0;
  add_time(seconds, [&] {
    for (std::size_t i = 0; i < count; ++i) {
      for (queue.push(make_frame(message)); !queue.empty();) {
        pair.listener.decrypt(span_of(pair.dialer.encrypt(queue, 112 << 10)), parser,
                              [&](const Bytes&) { ++arrived; });
      }
    }
  });
  BW_REQUIRE(arrived == count);
  fmt::print("frames of {} bytes, both ends: {:.2f} us each, {:.3f} s for each GB\n", size,
             1e6 * seconds / count, 1e9 * seconds / count / size);
}

void time_bare_cipher(const EVP_CIPHER* cipher) {
  constexpr int count = 60'000;
  std::vector<unsigned char> record(16 << 10);
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit(context, cipher, record.data(), record.data());
  double seconds = 0;
  add_time(seconds, [&] {
    for (int i = 0, size = 0; i < count; ++i) {
      EVP_EncryptUpdate(context, record.data(), &size, record.data(), 16 << 10);
    }
  });
  EVP_CIPHER_CTX_free(context);
  fmt::print("bare {}, twice: {:.3f} s for each GB\n", EVP_CIPHER_get0_name(cipher),
             2e9 * seconds / count / record.size());
}

}  // namespace

int main(int argc, char** argv) {
  BW_REQUIRE(argc == 2);
  const Secret secret = Secret::load(argv[1], "bench");
  double first = 0;
  add_time(first, [&] { prepare_tls(secret); });
  fmt::print("loading OpenSSL, once for each launch: {:.1f} ms\n", 1e3 * first);
  Pair pair = time_handshakes(secret);
  const BufferCache as_in_a_worker;
  for (const std::size_t size : {256, 16 << 10, 1 << 20}) time_frames(pair, size);
  time_bare_cipher(EVP_aes_128_gcm());
  time_bare_cipher(EVP_chacha20_poly1305());
}
