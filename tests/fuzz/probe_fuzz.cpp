// The datagrams that anyone can send to a node's port.

#include <unistd.h>

#include <fstream>

#include "target.hpp"
#include "transport/udp/probe_codec.hpp"

namespace bw::fuzz {
namespace {

constexpr NodeInstanceId sender(1);
constexpr NodeInstanceId receiver(2);

// It is the same in every run, so that the corpus stays valid.
Secret fixed_secret() {
  namespace fs = std::filesystem;
  const fs::path file = fs::temp_directory_path() / ("probe-fuzz-" + std::to_string(getpid()));
  std::ofstream(file) << "a secret that is long enough";
  fs::permissions(file, fs::perms::owner_read);
  const Secret secret = Secret::load(file, "fuzz");
  fs::remove(file);
  return secret;
}

const Secret& secret() {
  static const Secret once = fixed_secret();
  return once;
}

}  // namespace

std::vector<Bytes> seeds() {
  ProbeCodec codec(secret(), sender);
  std::vector<Bytes> datagrams;
  for (const Probe& probe : {Probe{sender, receiver, 5s}, Probe{receiver, sender}.answer(true)}) {
    const ProbeCodec::Datagram datagram = codec.seal(probe);
    datagrams.push_back(Bytes::copy_of(std::string(datagram.begin(), datagram.end())));
  }
  return datagrams;
}

// Only the very datagrams that were sealed are taken, and each only once.
bool parse(const Bytes& input) {
  static const std::vector<Bytes> authentic = seeds();
  const std::span bytes(reinterpret_cast<const unsigned char*>(input.data()), input.size());
  ProbeCodec codec(secret(), receiver);
  const bool is_taken = codec.open(bytes).has_value();
  BW_REQUIRE(is_taken == (std::ranges::count(authentic, input) > 0));
  BW_REQUIRE(!codec.open(bytes));
  return is_taken;
}

}  // namespace bw::fuzz
