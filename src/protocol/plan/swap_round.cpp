#include "protocol/plan/swap_round.hpp"

#include <algorithm>

#include "base/require.hpp"

namespace bw {

std::optional<SwapRound::Seat> SwapRound::seat_of(BlockId block) const {
  const std::uint64_t position = order_.position_of(block);
  if (position % stride_ != 0) return std::nullopt;
  const std::uint64_t first = position - position % to_span_;
  const std::uint64_t blocks = std::min<std::uint64_t>(to_span_, order_.size() - first);
  return Seat{first, (blocks - 1) / from_span_ + 1, (position - first) / from_span_,
              position % from_span_ / stride_};
}

// The last range may be short of blocks, and so have fewer holders than the others.
std::uint64_t SwapRound::holders_of(const Seat& seat, std::uint64_t range) const {
  const std::uint64_t begin = seat.first + range * from_span_;
  return (std::min<std::uint64_t>(from_span_, order_.size() - begin) - 1) / stride_ + 1;
}

std::size_t SwapRound::expects(BlockId block) const {
  const std::optional<Seat> seat = seat_of(block);
  return seat ? seat->ranges - 1 : 0;
}

// A holder sends to the one with the same index in each of the other ranges. The holders of a short
// range also serve those who have no counterpart there.
void SwapRound::send(BlockData& data, const Block& block, std::vector<Envelope>& out) const {
  const std::optional<Seat> seat = seat_of(block.id());
  BW_REQUIRE(data.partial_values.size() == (seat ? 1 : 0));
  if (!seat) return;
  const std::uint64_t own_holders = holders_of(*seat, seat->range);
  for (std::uint64_t step = 1; step < seat->ranges; ++step) {
    const std::uint64_t range = (seat->range + step) % seat->ranges;
    for (std::uint64_t i = seat->index; i < holders_of(*seat, range); i += own_holders) {
      out.push_back({block.round(), block.id(), holder(*seat, range, i), data.partial_values[0]});
    }
  }
}

void SwapRound::receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const {
  if (envelopes.empty()) return;
  const Seat seat = seat_of(block.id()).value();
  std::ranges::sort(envelopes, {},
                    [&](const Envelope& one) { return order_.position_of(one.from); });
  std::vector<Bytes> values;
  values.reserve(seat.ranges);
  auto envelope = envelopes.begin();
  for (std::uint64_t range = 0; range < seat.ranges; ++range) {
    if (range == seat.range) {
      values.push_back(data.take_last());
    } else {
      check_envelopes(envelope->from == holder(seat, range, seat.index % holders_of(seat, range)));
      values.push_back(std::move(envelope++->body));
    }
  }
  data.partial_values.push_back(merge_.fold(values));
}

}  // namespace bw
