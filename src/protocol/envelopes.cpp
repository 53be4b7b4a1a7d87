#include "protocol/envelopes.hpp"

#include "core/buffer_cache.hpp"

namespace bw {
namespace {

constexpr std::uint32_t min_large_bytes = 2048;

struct Header {
  Round round;
  BlockId from;
  BlockId to;
  std::uint32_t step = 0;
  std::uint32_t body_bytes = 0;  // or `min_large_bytes`, for any large one
};
static_assert(sizeof(Header) % detail::alignment == 0);

std::size_t padded(std::size_t bytes) { return bytes + detail::padding_after(bytes); }

void check(bool is_whole) {
  if (!is_whole) throw Malformed("a batch of envelopes is truncated");
}

}  // namespace

void EnvelopeBatch::add(Envelope&& envelope) {
  const bool is_large = envelope.body.size() >= min_large_bytes;
  const auto size = static_cast<std::uint32_t>(is_large ? 0 : envelope.body.size());
  const Header header{envelope.round, envelope.from, envelope.to, envelope.step,
                      is_large ? min_large_bytes : size};
  last_round_ = std::max(last_round_, envelope.round);
  std::byte* room = packed_.extend(sizeof header + padded(size));
  std::memcpy(room, &header, sizeof header);
  room = std::copy_n(envelope.body.data(), size, room + sizeof header);
  std::fill_n(room, detail::padding_after(size), std::byte{0});
  if (is_large) large_.push_back(std::move(envelope.body));
}

std::vector<Envelope> EnvelopeBatch::open() const {
  std::vector<Envelope> envelopes;
  auto large = large_.begin();
  for (std::size_t offset = 0; offset < packed_.size();) {
    Header header;
    check(packed_.size() - offset >= sizeof header);
    std::memcpy(static_cast<void*>(&header), packed_.data() + offset, sizeof header);
    offset += sizeof header;

    Bytes body;
    if (header.body_bytes >= min_large_bytes) {
      check(large != large_.end());
      body = *large++;
    } else if (header.body_bytes > 0) {
      check(packed_.size() - offset >= header.body_bytes);
      body = packed_.slice(offset, header.body_bytes);
      offset += padded(header.body_bytes);
    }
    envelopes.push_back({header.round, header.from, header.to, std::move(body), header.step});
  }
  return envelopes;
}

EnvelopeBatch EnvelopeBatch::trimmed() const {
  EnvelopeBatch copy = *this;
  copy.packed_ = Bytes::copy_of(packed_.text());
  return copy;
}

std::size_t EnvelopeBatch::bytes() const {
  std::size_t bytes = sizeof *this + packed_.size();
  for (const Bytes& body : large_) bytes += sizeof body + BufferCache::size_for(body.size()).bytes;
  return bytes;
}

}  // namespace bw
