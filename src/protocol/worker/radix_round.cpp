#include "protocol/worker/radix_round.hpp"

#include <algorithm>

#include "core/require.hpp"

namespace bw {

RadixRound::RadixRound(const detail::Merge& merge, const BlockOrder& order, Stage from, Stage to)
    : merge_(merge),
      order_(order),
      from_(from),
      to_(to),
      count_(std::max<std::uint64_t>(merge.array->count, 1)),
      element_bytes_(merge.array->count > 0 ? merge.array->element_bytes : 0) {}

// How the run that begins at `first` divides its value among its holders.
EvenSplit RadixRound::split_in(Stage stage, std::uint64_t first) const {
  const std::uint64_t blocks = std::min<std::uint64_t>(stage.span, order_.size() - first);
  return {count_, (blocks - 1) / stage.stride + 1};
}

RadixRound::Piece RadixRound::piece_at(Stage stage, std::uint64_t position) const {
  const std::uint64_t offset = position % stage.span;
  if (offset % stage.stride != 0) return {};
  const EvenSplit split = split_in(stage, position - offset);
  return {position, split.begin(offset / stage.stride), split.end(offset / stage.stride)};
}

// Cuts `piece` by who holds its elements, in the run of `stage` that begins at `first`.
std::vector<RadixRound::Piece> RadixRound::parts_of(const Piece& piece, Stage stage,
                                                    std::uint64_t first) const {
  const EvenSplit split = split_in(stage, first);
  std::vector<Piece> parts;
  for (std::uint64_t next = piece.begin; next < piece.end; next = parts.back().end) {
    const std::uint64_t holder = split.slice_of(next);
    parts.push_back({first + holder * stage.stride, next, std::min(piece.end, split.end(holder))});
  }
  return parts;
}

// The parts that make up the block's next piece, for each of the runs that become one.
std::vector<std::vector<RadixRound::Piece>> RadixRound::sources_of(BlockId block) const {
  const std::uint64_t position = order_.position_of(block);
  const Piece piece = piece_at(to_, position);
  if (piece.begin == piece.end) return {};
  const std::uint64_t begin = position - position % to_.span;
  const std::uint64_t end = std::min<std::uint64_t>(begin + to_.span, order_.size());
  std::vector<std::vector<Piece>> sources;
  for (std::uint64_t first = begin; first < end; first += from_.span) {
    sources.push_back(parts_of(piece, from_, first));
  }
  return sources;
}

std::size_t RadixRound::expects(BlockId block) const {
  std::size_t letters = 0;
  for (const std::vector<Piece>& parts : sources_of(block)) letters += parts.size();
  return letters;
}

void RadixRound::send(BlockData& data, const Block& block, std::vector<Letter>& out) const {
  if (data.carried.empty()) return;
  const Bytes value = data.take_last();
  const Piece own = piece_at(from_, order_.position_of(block.id()));
  BW_REQUIRE(data.carried.empty() && value.size() == (own.end - own.begin) * element_bytes_);
  for (const Piece& part : parts_of(own, to_, own.position - own.position % to_.span)) {
    out.push_back({block.round(), block.id(), order_.at(part.position),
                   value.slice((part.begin - own.begin) * element_bytes_,
                               (part.end - part.begin) * element_bytes_)});
  }
}

void RadixRound::receive(BlockData& data, const Block& block, std::span<Letter> letters) const {
  if (letters.empty()) return;
  std::ranges::sort(letters, {}, [&](const Letter& one) { return order_.position_of(one.from); });
  auto letter = letters.begin();
  std::vector<Bytes> values;
  for (const std::vector<Piece>& parts : sources_of(block.id())) {
    std::vector<Bytes> bodies;
    for (const Piece& part : parts) {
      check_letters(letter->from == order_.at(part.position) &&
                    letter->body.size() == (part.end - part.begin) * element_bytes_);
      bodies.push_back(std::move(letter++->body));
    }
    values.push_back(Bytes::joined(bodies));
  }
  data.carried = {merge_.fold(values)};
}

}  // namespace bw
