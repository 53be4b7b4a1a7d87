// A redistribution. Each round cuts every run of block ids into a few even parts, and takes each
// parcel to the part that its receiver is in, until the parts are single blocks. So a block has few
// partners in a round, and a parcel for a nearby block never goes far.

#include <algorithm>

#include "protocol/worker/pattern.hpp"
#include "protocol/worker/radix_round.hpp"

namespace bw {
namespace {

using Parcels = std::vector<detail::Parcel>;

// A run of block ids, cut into parts.
struct Parts {
  std::uint64_t first;
  Shares shares;

  std::uint64_t count() const { return shares.pieces; }
  std::uint64_t of(BlockId block) const { return shares.piece_of(block.value - first); }
  std::uint64_t begin(std::uint64_t part) const { return first + shares.begin(part); }
  std::uint64_t size(std::uint64_t part) const { return shares.end(part) - shares.begin(part); }
};

// A block writes to the one with the same offset in each part. Between rounds it carries the
// parcels that stayed and the letters that came, each an encoded list.
class RouteRound final : public Pattern {
 public:
  RouteRound(const detail::Route& route, std::uint32_t block_count, int depth, bool is_last)
      : route_(route), block_count_(block_count), depth_(depth), is_last_(is_last) {}

  std::size_t expects(BlockId block) const override {
    const Parts parts = parts_around(block);
    const std::uint64_t own = parts.of(block);
    const std::uint64_t offset = block.value - parts.begin(own);
    std::size_t letters = 0;
    for (std::uint64_t part = 0; part < parts.count(); ++part) {
      if (part == own || offset >= parts.size(part)) continue;
      letters += (parts.size(part) - offset - 1) / parts.size(own) + 1;
    }
    return letters;
  }

  void send(BlockData& data, const Block& block, std::vector<Letter>& out) const override {
    const Parts parts = parts_around(block.id());
    std::vector<Parcels> by_part(parts.count());
    for (detail::Parcel& parcel : depth_ == 0 ? route_.send(data.state.get(), block) : open(data)) {
      by_part.at(parts.of(parcel.to)).push_back(std::move(parcel));
    }
    const std::uint64_t own = parts.of(block.id());
    const std::uint64_t offset = block.id().value - parts.begin(own);
    for (std::uint64_t part = 0; part < parts.count(); ++part) {
      Bytes list = by_part[part].empty() ? Bytes() : to_bytes(by_part[part]);
      if (part == own) {
        data.carried.push_back(std::move(list));
      } else {
        const BlockId partner(parts.begin(part) + offset % parts.size(part));
        out.push_back({block.round(), block.id(), partner, std::move(list)});
      }
    }
  }

  void receive(BlockData& data, const Block& block, std::span<Letter> letters) const override {
    std::ranges::sort(letters, {}, &Letter::from);
    for (Letter& letter : letters) data.carried.push_back(std::move(letter.body));
    if (!is_last_) return;
    std::vector<Letter> arrived;
    for (detail::Parcel& parcel : open(data)) {
      check_letters(parcel.to == block.id());
      arrived.push_back({block.round(), parcel.from, parcel.to, std::move(parcel.body)});
    }
    std::ranges::sort(arrived, {}, &Letter::from);
    route_.receive(data.state.get(), arrived, block);
  }

 private:
  Parts parts_around(BlockId block) const {
    const auto cut = [&](std::uint64_t first, std::uint64_t size) {
      return Parts{first, {size, std::min<std::uint64_t>(size, route_.ways)}};
    };
    Parts parts = cut(0, block_count_);
    for (int depth = 0; depth < depth_; ++depth) {
      parts = cut(parts.begin(parts.of(block)), parts.size(parts.of(block)));
    }
    return parts;
  }

  static Parcels open(BlockData& data) {
    Parcels parcels;
    for (const Bytes& list : std::exchange(data.carried, {})) {
      if (!list.empty()) std::ranges::move(from_bytes<Parcels>(list), std::back_inserter(parcels));
    }
    return parcels;
  }

  const detail::Route& route_;
  std::uint32_t block_count_;
  int depth_;
  bool is_last_;
};

}  // namespace

Patterns rounds_of(const detail::Route& route, std::uint32_t block_count) {
  Patterns rounds;
  for (std::uint64_t parts = 1; rounds.empty() || parts < block_count;) {
    parts *= route.ways;
    rounds.push_back(
        std::make_unique<RouteRound>(route, block_count, rounds.size(), parts >= block_count));
  }
  return rounds;
}

}  // namespace bw
