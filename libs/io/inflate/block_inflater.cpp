#include "io/inflate/block_inflater.hpp"

#include <cmath>
#include <utility>

#include "io/inflate/byte_runs.hpp"

namespace bw::io::deflate {
namespace {

// Lanes overlap, so that each has fallen into step by the time that it is needed.
constexpr double spacing_share = 0.95;  // of a lane's expected bits
constexpr int min_groups = 24;
constexpr int catch_up_groups = 12;
static_assert(catch_up_groups <= min_groups);

}  // namespace

void BlockInflater::inflate(const BlockCodes& codes) {
  lanes_.table.build(codes);
  if (inflate_byte_runs(codes.main, lanes_.table, in_, out_)) return;
  for (has_ended_ = false; !has_ended_;) run_round();
  last_block_tokens_ = std::exchange(block_tokens_, 0);
}

// What lanes decode beyond the end of the block is wasted, so a round aims to end with it. zlib's
// blocks all have about the same number of tokens. In a longer block the rounds grow again.
int BlockInflater::groups_of_next_round() const {
  const double tokens = std::min(std::abs(static_cast<double>(last_block_tokens_ - block_tokens_)),
                                 static_cast<double>(in_.rest().size()) * 8 / bits_per_token_);
  return static_cast<int>(std::clamp<double>(
      tokens / (Lanes::count * Lane::group_tokens * spacing_share), min_groups, Lane::max_groups));
}

void BlockInflater::run_round() {
  const int groups = groups_of_next_round();
  // Where nearly all words have 8 bits, whole bytes keep a lane in step from its start.
  const auto spacing_bytes =
      static_cast<std::size_t>(groups * Lane::group_tokens * bits_per_token_ * spacing_share / 8);
  const std::byte* bytes = readable(Lanes::count * spacing_bytes + 2 * Lanes::reach_bytes(groups));
  const std::uint32_t start = position_ = in_.position() % 8;
  const std::int64_t tokens_before = block_tokens_;
  lanes_.next_input = reinterpret_cast<std::uintptr_t>(bytes) + Lanes::count * spacing_bytes;
  lanes_.next_output = reinterpret_cast<std::uintptr_t>(out_.next);
  lanes_.decode_all(bytes, start, spacing_bytes * 8, groups);
  for (const Lane& lane : lanes_.lanes) join(lane, bytes);
  in_.skip(position_ - start);
  if (has_ended_) return;
  bits_per_token_ = (position_ - start) / static_cast<double>(block_tokens_ - tokens_before);
}

// The rest of the stream, with zeros after it if it has fewer bytes than this.
const std::byte* BlockInflater::readable(std::size_t bytes) {
  const std::span<const std::byte> rest = in_.rest();
  if (rest.size() >= bytes) return rest.data();
  padded_.assign(bytes, std::byte());
  std::ranges::copy(rest, padded_.begin());
  return padded_.data();
}

// Goes on at least to the end of the lane, or else of the block. The first lane is in step from its
// start, and is then free for catching up with the others.
void BlockInflater::join(const Lane& lane, const std::byte* bytes) {
  while (!has_ended_ && position_ < lane.position_of(lane.size())) {
    if (const std::optional<int> first = lane.find(position_)) return write(lane, *first);
    lanes_.decode_first(bytes, position_, catch_up_groups);
    write(lanes_.lanes[0], 0);
  }
}

void BlockInflater::write(const Lane& lane, int first) {
  int end = write_tokens(lane, first, out_);
  has_ended_ = end < lane.size();
  if (has_ended_) decline_unless((lane.tokens[end++] & ~width_mask) == end_of_block);
  block_tokens_ += end - first;
  position_ = lane.position_of(end);
}

}  // namespace bw::io::deflate
