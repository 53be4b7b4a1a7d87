#include "protocol/letters.hpp"

namespace bw {
namespace {

constexpr std::uint32_t least_large_bytes = 2048;

struct Envelope {
  Round round;
  BlockId from;
  BlockId to;
  std::uint32_t step = 0;
  std::uint32_t body_bytes = 0;  // or `least_large_bytes`, for any large one
};
static_assert(sizeof(Envelope) % detail::alignment == 0);

std::size_t padded(std::size_t bytes) { return bytes + detail::padding_after(bytes); }

void check(bool is_whole) {
  if (!is_whole) throw Malformed("a batch of letters is cut short");
}

}  // namespace

void Letters::add(Letter&& letter) {
  const bool is_large = letter.body.size() >= least_large_bytes;
  const auto size = static_cast<std::uint32_t>(is_large ? 0 : letter.body.size());
  const Envelope envelope{letter.round, letter.from, letter.to, letter.step,
                          is_large ? least_large_bytes : size};
  last_round_ = std::max(last_round_, letter.round);
  std::byte* room = packed_.extend(sizeof envelope + padded(size));
  std::memcpy(room, &envelope, sizeof envelope);
  room = std::copy_n(letter.body.data(), size, room + sizeof envelope);
  std::fill_n(room, detail::padding_after(size), std::byte{0});
  if (is_large) large_.push_back(std::move(letter.body));
}

std::vector<Letter> Letters::open() const {
  std::vector<Letter> letters;
  auto large = large_.begin();
  for (std::size_t offset = 0; offset < packed_.size();) {
    Envelope envelope;
    check(packed_.size() - offset >= sizeof envelope);
    std::memcpy(static_cast<void*>(&envelope), packed_.data() + offset, sizeof envelope);
    offset += sizeof envelope;

    Bytes body;
    if (envelope.body_bytes >= least_large_bytes) {
      check(large != large_.end());
      body = *large++;
    } else if (envelope.body_bytes > 0) {
      check(packed_.size() - offset >= envelope.body_bytes);
      body = packed_.slice(offset, envelope.body_bytes);
      offset += padded(envelope.body_bytes);
    }
    letters.push_back({envelope.round, envelope.from, envelope.to, std::move(body), envelope.step});
  }
  return letters;
}

Letters Letters::trimmed() const {
  Letters copy = *this;
  copy.packed_ = Bytes::copy_of(packed_.text());
  return copy;
}

std::size_t Letters::bytes() const {
  std::size_t bytes = sizeof *this + packed_.size();
  for (const Bytes& body : large_) bytes += sizeof body + body.size();
  return bytes;
}

}  // namespace bw
