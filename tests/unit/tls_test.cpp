#include "transport/tls.hpp"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <random>

#include "unit/transport_rig.hpp"

namespace bw {
namespace {

using Stage = TlsSession::Stage;

const Secret& job_secret() {
  static const Secret secret = new_secret();
  return secret;
}

std::string answer(TlsSession& end, std::string_view received, std::size_t read_bytes = 1 << 20) {
  std::string sent;
  do {
    if (end.stage() >= Stage::open) break;
    const std::string_view read = received.substr(0, read_bytes);
    sent += end.handshake(bytes_of(read)).text();
    received.remove_prefix(read.size());
  } while (!received.empty());
  return sent;
}

struct Ends {
  TlsSession dialer = TlsSession::for_dialer(job_secret(), {"m0", 7, 3}, "m1");
  TlsSession listener = TlsSession::for_listener(job_secret(), "m1");
  FrameParser parser{};
  std::vector<Bytes> received{};

  // `tamper` sees each of the four flights, by number.
  bool shake_hands(const std::function<void(int, std::string&)>& tamper = nullptr,
                   std::size_t read_bytes = 1 << 20) {
    std::string flight = answer(dialer, "");
    for (int i = 0; i < 4; ++i) {
      if (tamper) tamper(i, flight);
      flight = answer(i % 2 == 0 ? listener : dialer, flight, read_bytes);
    }
    return dialer.stage() == Stage::open && listener.stage() == Stage::open;
  }

  std::string encrypt(const Bytes& message) {
    FrameQueue queue;
    queue.push(make_frame(message));
    std::string records;
    while (!queue.empty()) records += dialer.encrypt(queue, 50'000).text();
    return records;
  }

  void decrypt(std::string_view records, std::size_t read_bytes = 1 << 30) {
    for (std::size_t at = 0; at < records.size(); at += read_bytes) {
      listener.decrypt(bytes_of(records.substr(at, read_bytes)), parser,
                       [&](const Bytes& body) { received.push_back(from_bytes<Bytes>(body)); });
    }
  }
};

void flip(std::string& bytes, std::size_t bit) {
  bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
}

TEST(Tls, CarriesFramesThroughAnyCuttingOfTheStreamAndAcrossNewKeys) {
  std::mt19937 random(1);
  for (const std::size_t read_bytes : {1, 5, 22, 5000, 16'406, 1 << 20}) {
    Ends ends;
    ASSERT_TRUE(ends.shake_hands(nullptr, read_bytes));
    EXPECT_EQ(to_bytes(ends.listener.caller()), to_bytes(Caller{"m0", 7, 3}));
    ends.dialer.set_records_per_key(3);
    std::vector<Bytes> messages(40);
    std::string records;
    for (Bytes& bytes : messages) {
      bytes = Bytes(random() % (1U << random() % 18));
      std::generate_n(bytes.data(), bytes.size(), [&] { return static_cast<std::byte>(random()); });
      records += ends.encrypt(bytes);
    }
    ends.decrypt(records, read_bytes);
    EXPECT_TRUE(ends.received == messages) << read_bytes;
  }
}

TEST(Tls, HidesWhatIsSentUnderKeysOfThatConnectionAlone) {
  Ends first, second;
  ASSERT_TRUE(first.shake_hands() && second.shake_hands());
  const std::string records = first.encrypt(Bytes::copy_of("an eddy"));
  EXPECT_EQ(records.find("eddy"), std::string::npos);
  EXPECT_THROW(second.decrypt(records), Malformed);
}

// A record whose length was made greater is found out once that many bytes have come.
TEST(Tls, AnyFlippedBitIsCaught) {
  for (std::size_t bit = 0, bits = 1; bit < bits; ++bit) {
    Ends ends;
    ASSERT_TRUE(ends.shake_hands());
    std::string records = ends.encrypt(Bytes::copy_of("an eddy"));
    bits = 8 * records.size();
    flip(records, bit);
    records += ends.encrypt(Bytes::copy_of(std::string(17'000, 'x')));
    EXPECT_THROW(ends.decrypt(records), Malformed) << bit;
    EXPECT_TRUE(ends.received.empty()) << bit;
  }
}

TEST(Tls, EveryPartOfALargeFrameCounts) {
  const Bytes message = Bytes::copy_of(std::string((16 << 20) + 300, 'x'));
  for (const double where : {0.00001, 0.5, 1.0}) {
    Ends ends;
    ASSERT_TRUE(ends.shake_hands());
    std::string records = ends.encrypt(message);
    flip(records, static_cast<std::size_t>(where * static_cast<double>(8 * records.size() - 1)));
    EXPECT_THROW(ends.decrypt(records, 70'000), Malformed) << where;
    EXPECT_TRUE(ends.received.empty());
  }
}

TEST(Tls, ARecordCannotBeRepeatedOrLeftOut) {
  for (const bool repeat : {true, false}) {
    Ends ends;
    ASSERT_TRUE(ends.shake_hands());
    const std::string first = ends.encrypt(Bytes::copy_of("1"));
    ends.encrypt(Bytes::copy_of("2"));
    const std::string third = ends.encrypt(Bytes::copy_of("3"));
    EXPECT_THROW(ends.decrypt(first + (repeat ? first : third)), Malformed);
    EXPECT_EQ(ends.received.size(), 1);
  }
}

TEST(Tls, RefusesAnotherJob) {
  const Secret other = new_secret();
  Ends ends{.dialer = TlsSession::for_dialer(other, {"m0", 7, 3}, "m1")};
  ends.shake_hands();
  EXPECT_EQ(ends.listener.stage(), Stage::failed);
  EXPECT_EQ(ends.dialer.stage(), Stage::failed);
}

TEST(Tls, AHandshakeCannotBePassedToAnotherListenerNorBackToItsSender) {
  for (const char* name : {"m2", "m0"}) {
    Ends ends{.listener = TlsSession::for_listener(job_secret(), name)};
    ends.shake_hands();
    EXPECT_EQ(ends.listener.stage(), Stage::failed);
    EXPECT_EQ(ends.dialer.stage(), Stage::failed);
  }
}

TEST(Tls, ARelayCannotChangeWhoIsCalling) {
  Ends ends;
  ends.shake_hands([](int flight, std::string& bytes) {
    const std::size_t at = bytes.find(to_bytes(Caller{"m0", 7, 3}).text());
    if (flight == 0) bytes.at(at + 2) = '9';
  });
  EXPECT_EQ(ends.listener.stage(), Stage::failed);
}

TEST(Tls, ARecordedHandshakeOpensNothing) {
  std::array<std::string, 4> recorded;
  ASSERT_TRUE(
      Ends().shake_hands([&](int flight, std::string& bytes) { recorded[flight] = bytes; }));
  Ends fresh;
  answer(fresh.listener, recorded[0]);
  answer(fresh.listener, recorded[2]);
  EXPECT_EQ(fresh.listener.stage(), Stage::failed);
  answer(fresh.dialer, "");
  answer(fresh.dialer, recorded[1]);
  EXPECT_EQ(fresh.dialer.stage(), Stage::failed);
}

TEST(Tls, ADialerWaitsToHearThatTheListenerKeptTheConnection) {
  Ends ends;
  ends.shake_hands([](int flight, std::string& bytes) {
    if (flight == 3) bytes.clear();
  });
  EXPECT_EQ(ends.dialer.stage(), Stage::proven);
}

TEST(Tls, AnOrdinaryClientWithoutTheKeyIsRefused) {
  SSL_CTX* context = SSL_CTX_new(TLS_client_method());
  SSL* client = SSL_new(context);
  SSL_set_bio(client, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_connect(client);
  char* hello = nullptr;
  const long size = BIO_get_mem_data(SSL_get_wbio(client), &hello);
  Ends ends;
  answer(ends.listener, {hello, static_cast<std::size_t>(size)});
  EXPECT_EQ(ends.listener.stage(), Stage::failed);
  SSL_free(client);
  SSL_CTX_free(context);
}

}  // namespace
}  // namespace bw
