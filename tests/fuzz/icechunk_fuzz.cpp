// A snapshot of Icechunk, and after a mark the manifest that each of its arrays has.

#include "io/references/icechunk.hpp"
#include "target.hpp"

namespace bw::fuzz {
namespace {

constexpr std::string_view mark = "<manifest>";

std::string from_hex(std::string_view digits) {
  std::string bytes;
  for (std::size_t i = 0; i < digits.size(); i += 2)
    bytes += static_cast<char>(std::stoi(std::string(digits.substr(i, 2)), nullptr, 16));
  return bytes;
}

}  // namespace

// Icechunk 1.1 wrote these for an array /u, with one inlined chunk and one in a file.
std::vector<Bytes> seeds() {
  const auto file = [](char kind, std::string_view body) {
    return "ICE\xf0\x9f\xa7\x8a"
           "CHUNK" +
           std::string(24, ' ') + std::string{1, kind, 0} + from_hex(body);
  };
  constexpr std::string_view snapshot =
      "1c0000004963686b000012003800040010001c002c0020002400280012000000d8dd48b98f76a41056f5d2a9"
      "0b1cc8d6787580f0e33a65341c000000a4010000a8010000a8010000047ab696aa6406000000000002000000"
      "140100000400000002ffffff000000011ddd40798cf919ade40000000800000088000000750000007b227a61"
      "72725f666f726d6174223a332c226e6f64655f74797065223a226172726179222c227368617065223a5b325d"
      "2c226368756e6b5f67726964223a7b226e616d65223a22726567756c6172222c22636f6e6669677572617469"
      "6f6e223a7b226368756e6b5f7368617065223a5b315d7d7d7d000a000c000400000008000a00000008000000"
      "1c000000010000000200000000000000010000000000000000000000010000000c0000000800140004001000"
      "0800000032612a9520f37d6f4a1a23ce04000000010000000000000002000000020000002f75000000000e00"
      "1c00080010001400070018000e00000000000002bddd3fb051b3cc025c000000080000005000000042000000"
      "7b0a20202261747472696275746573223a207b7d2c0a2020227a6172725f666f726d6174223a20332c0a2020"
      "226e6f64655f74797065223a202267726f7570220a7d00000400040004000000010000002f00000001000000"
      "61000000000000000100000032612a9520f37d6f4a1a23ce00000000aa000000000000000200000000000000";
  constexpr std::string_view manifest =
      "140000004963686b0000000008001400040010000800000032612a9520f37d6f4a1a23ce0400000001000000"
      "0c0000000800100004000c00080000001ddd40798cf919ad0400000002000000480000001400000000000e00"
      "2000040000000000140008000e0000001c0000000d289c3965b9c1a943c55b27060000000000000000000000"
      "010000000100000008000c000400080008000000100000000400000001000000010000000100000000000000";
  return {Bytes::copy_of(file(1, snapshot) + std::string(mark) + file(2, manifest))};
}

bool parse(const Bytes& input) try {
  const std::string_view text = input.text();
  const std::size_t end = std::min(text.find(mark), text.size());
  io::references_of_icechunk("root", "ID", "/u", [&](const std::string& key) {
    return std::string(key == "snapshots/ID"
                           ? text.substr(0, end)
                           : text.substr(std::min(end + mark.size(), text.size())));
  });
  return true;
} catch (const Malformed&) {
  return false;
}

}  // namespace bw::fuzz
