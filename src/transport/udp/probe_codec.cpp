#include "transport/udp/probe_codec.hpp"

#include <sodium.h>

#include <bit>

namespace bw {
namespace {

using Tag = std::array<unsigned char, crypto_verify_16_BYTES>;

struct Layout {
  std::uint64_t from;
  std::uint64_t to;
  std::uint64_t counter;
  std::int64_t sent_at_ns;
  std::uint32_t is_answer;
  std::uint32_t is_idle;
  Tag tag;
};

Tag tag_of(const Layout& fields, const Secret::Key& key) {
  Tag tag;
  crypto_generichash(tag.data(), tag.size(), reinterpret_cast<const unsigned char*>(&fields),
                     offsetof(Layout, tag), key.data(), key.size());
  return tag;
}

}  // namespace

ProbeCodec::Datagram ProbeCodec::seal(const Probe& probe) {
  Layout fields{probe.from.value, probe.to.value, ++sealed_, probe.sent_at.count(),
                probe.is_answer,  probe.is_idle,  {}};
  fields.tag = tag_of(fields, key_);
  return std::bit_cast<Datagram>(fields);
}

std::optional<Probe> ProbeCodec::open(std::span<const unsigned char> bytes) {
  Layout fields{};
  if (bytes.size() != sizeof fields) return std::nullopt;
  std::memcpy(&fields, bytes.data(), sizeof fields);
  if (fields.to != self_.value ||
      crypto_verify_16(fields.tag.data(), tag_of(fields, key_).data()) != 0)
    return std::nullopt;
  const Probe probe{NodeInstanceId(fields.from), self_, Time(fields.sent_at_ns),
                    fields.is_answer != 0, fields.is_idle != 0};
  std::uint64_t& highest = highest_[{probe.from, probe.is_answer}];
  if (fields.counter <= highest) return std::nullopt;
  highest = fields.counter;
  return probe;
}

}  // namespace bw
