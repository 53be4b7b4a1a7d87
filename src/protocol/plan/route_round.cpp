// A redistribution, in which any block may send to any other. Each round divides every range of
// block ids into a few even slices, and takes each message to the slice that its receiver is in,
// until the slices are single blocks. So a block has few partners in a round, and a message for a
// nearby block never goes far.

#include <algorithm>

#include "protocol/plan/even_split.hpp"
#include "protocol/plan/pattern.hpp"

namespace bw {
namespace {

using RoutedMessages = std::vector<detail::RoutedMessage>;

// A range of block ids, divided into slices.
struct Slices {
  std::uint64_t first;
  EvenSplit split;

  std::uint64_t count() const { return split.slices; }
  std::uint64_t of(BlockId block) const { return split.slice_of(block.value - first); }
  std::uint64_t begin(std::uint64_t slice) const { return first + split.begin(slice); }
  std::uint64_t size(std::uint64_t slice) const { return split.end(slice) - split.begin(slice); }
};

// A block sends to the block that has the same offset in each of the other slices. Between rounds,
// its partial values are encoded lists of messages: those that stayed, and those that arrived.
class RouteRound final : public Pattern {
 public:
  RouteRound(const detail::Route& route, std::uint32_t block_count, int depth, bool is_last)
      : route_(route), block_count_(block_count), depth_(depth), is_last_(is_last) {}

  std::size_t expects(BlockId block) const override {
    const Slices slices = slices_around(block);
    const std::uint64_t own = slices.of(block);
    const std::uint64_t offset = block.value - slices.begin(own);
    std::size_t envelopes = 0;
    for (std::uint64_t slice = 0; slice < slices.count(); ++slice) {
      if (slice == own || offset >= slices.size(slice)) continue;
      envelopes += (slices.size(slice) - offset - 1) / slices.size(own) + 1;
    }
    return envelopes;
  }

  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override {
    const Slices slices = slices_around(block.id());
    std::vector<RoutedMessages> by_slice(slices.count());
    for (detail::RoutedMessage& routed_message :
         depth_ == 0 ? route_.send(data.state.get(), block) : open(data)) {
      by_slice.at(slices.of(routed_message.to)).push_back(std::move(routed_message));
    }
    const std::uint64_t own = slices.of(block.id());
    const std::uint64_t offset = block.id().value - slices.begin(own);
    for (std::uint64_t slice = 0; slice < slices.count(); ++slice) {
      Bytes list = by_slice[slice].empty() ? Bytes() : to_bytes(by_slice[slice]);
      if (slice == own) {
        data.partial_values.push_back(std::move(list));
      } else {
        const BlockId partner(slices.begin(slice) + offset % slices.size(slice));
        out.push_back({block.round(), block.id(), partner, std::move(list)});
      }
    }
  }

  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override {
    std::ranges::sort(envelopes, {}, &Envelope::from);
    for (Envelope& envelope : envelopes) data.partial_values.push_back(std::move(envelope.body));
    if (!is_last_) return;
    std::vector<Envelope> arrived;
    for (detail::RoutedMessage& routed_message : open(data)) {
      check_envelopes(routed_message.to == block.id());
      arrived.push_back(
          {block.round(), routed_message.from, routed_message.to, std::move(routed_message.body)});
    }
    std::ranges::sort(arrived, {}, &Envelope::from);
    route_.receive(data.state.get(), arrived, block);
  }

 private:
  Slices slices_around(BlockId block) const {
    const auto divide = [&](std::uint64_t first, std::uint64_t size) {
      return Slices{first, {size, std::min<std::uint64_t>(size, route_.ways)}};
    };
    Slices slices = divide(0, block_count_);
    for (int depth = 0; depth < depth_; ++depth) {
      slices = divide(slices.begin(slices.of(block)), slices.size(slices.of(block)));
    }
    return slices;
  }

  static RoutedMessages open(BlockData& data) {
    RoutedMessages routed;
    for (const Bytes& list : std::exchange(data.partial_values, {})) {
      if (!list.empty())
        std::ranges::move(from_bytes<RoutedMessages>(list), std::back_inserter(routed));
    }
    return routed;
  }

  const detail::Route& route_;
  std::uint32_t block_count_;
  int depth_;
  bool is_last_;
};

}  // namespace

Patterns rounds_of(const detail::Route& route, std::uint32_t block_count) {
  Patterns rounds;
  for (std::uint64_t slices = 1; rounds.empty() || slices < block_count;) {
    slices *= route.ways;
    rounds.push_back(
        std::make_unique<RouteRound>(route, block_count, rounds.size(), slices >= block_count));
  }
  return rounds;
}

}  // namespace bw
