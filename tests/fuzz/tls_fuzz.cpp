// The input is a script for someone on the path between two ends that know the secret. Each four
// bytes change what crosses: a kind of change, a place, and a value. Whatever he does, the listener
// must deliver nothing but a beginning of what was sent. The input is also tried as a hello.

#include <unistd.h>

#include "target.hpp"
#include "transport/tls.hpp"

namespace bw::fuzz {
namespace {

using Stage = TlsSession::Stage;

const Secret& secret() {
  static const Secret made = [] {
    const auto file = std::filesystem::temp_directory_path() / std::to_string(random_number());
    Secret::create(file);
    const Secret loaded = Secret::load(file, "fuzz");
    unlink(file.c_str());
    return loaded;
  }();
  return made;
}

std::span<const std::byte> bytes_of(std::string_view text) {
  return std::as_bytes(std::span(text));
}

// Flights 0 to 3 are the handshake, and 4 holds the frames.
std::string tampered(std::string_view sent, int flight, std::string_view script) {
  std::string bytes(sent);
  for (; script.size() >= 4 && !bytes.empty() && bytes.size() < 100'000; script.remove_prefix(4)) {
    const auto field = [&](int i) { return static_cast<unsigned char>(script[i]); };
    if (field(0) % 8 != flight) continue;
    const std::size_t at = (field(1) << 8 | field(2)) % bytes.size();
    const int kind = field(0) / 8 % 4;
    if (kind == 0) bytes[at] = script[3];
    if (kind == 1) bytes.insert(at, 1, script[3]);
    if (kind == 2) bytes.erase(at, field(3));
    if (kind == 3) bytes.insert(at, bytes.substr(at, field(3)));
  }
  return bytes;
}

// Returns whether every frame arrived.
bool run_script(std::string_view script) {
  std::array ends = {TlsSession::for_listener(secret(), "m1"),
                     TlsSession::for_dialer(secret(), {"m0", 1, 2}, "m1")};
  auto& [listener, dialer] = ends;
  Bytes sent = dialer.handshake({});
  for (int flight = 0; flight < 4; ++flight) {
    TlsSession& end = ends[flight % 2];
    if (end.stage() >= Stage::open) return false;
    sent = end.handshake(bytes_of(tampered(sent.text(), flight, script)));
  }
  if (dialer.stage() != Stage::open) return false;
  BW_REQUIRE(listener.stage() == Stage::open && listener.caller().name == "m0");

  dialer.set_records_per_key(2);
  std::vector<Bytes> messages;
  std::string records;
  for (const std::size_t size : {0, 10, 300, 17'000, 1}) {
    messages.push_back(Bytes::copy_of(std::string(size, 'm')));
    FrameQueue queue;
    queue.push(make_frame(messages.back()));
    records += dialer.encrypt(queue, queue.bytes()).text();
  }
  FrameParser parser;
  std::size_t arrived = 0;
  try {
    listener.decrypt(bytes_of(tampered(records, 4, script)), parser, [&](const Bytes& body) {
      BW_REQUIRE(arrived < messages.size() && body == to_bytes(messages[arrived++]));
    });
  } catch (const Malformed&) {
  }
  return arrived == messages.size();
}

}  // namespace

std::vector<Bytes> seeds() {
  const Bytes hello = TlsSession::for_dialer(secret(), {"m0", 1, 2}, "m1").handshake({});
  return {Bytes::copy_of("7777"), hello};
}

bool parse(const Bytes& input) {
  TlsSession listener = TlsSession::for_listener(secret(), "m1");
  listener.handshake(bytes_of(input.text()));
  BW_REQUIRE(listener.stage() != Stage::open);
  return run_script(input.text()) || listener.stage() == Stage::proven;
}

}  // namespace bw::fuzz
