#include "protocol/plan/radix_round.hpp"

#include <algorithm>

#include "base/require.hpp"

namespace bw {

RadixRound::RadixRound(const detail::Merge& merge, const BlockOrder& order, Stage from, Stage to)
    : merge_(merge),
      order_(order),
      from_(from),
      to_(to),
      count_(std::max<std::uint64_t>(merge.array->count, 1)),
      element_bytes_(merge.array->count > 0 ? merge.array->element_bytes : 0) {}

// How the group that begins at `first` divides its value among the blocks that hold it.
EvenSplit RadixRound::split_in(Stage stage, std::uint64_t first) const {
  const std::uint64_t blocks = std::min<std::uint64_t>(stage.span, order_.size() - first);
  return {count_, (blocks - 1) / stage.stride + 1};
}

RadixRound::Slice RadixRound::slice_at(Stage stage, std::uint64_t position) const {
  const std::uint64_t offset = position % stage.span;
  if (offset % stage.stride != 0) return {};
  const EvenSplit split = split_in(stage, position - offset);
  return {position, split.begin(offset / stage.stride), split.end(offset / stage.stride)};
}

// Divides `slice` by which block holds its elements, in the group of `stage` that begins at
// `first`.
std::vector<RadixRound::Slice> RadixRound::parts_of(const Slice& slice, Stage stage,
                                                    std::uint64_t first) const {
  const EvenSplit split = split_in(stage, first);
  std::vector<Slice> parts;
  for (std::uint64_t next = slice.begin; next < slice.end; next = parts.back().end) {
    const std::uint64_t holder = split.slice_of(next);
    parts.push_back({first + holder * stage.stride, next, std::min(slice.end, split.end(holder))});
  }
  return parts;
}

// For each of the groups that are combined in this round, the parts of its value that fall into the
// block's next slice.
std::vector<std::vector<RadixRound::Slice>> RadixRound::sources_of(BlockId block) const {
  const std::uint64_t position = order_.position_of(block);
  const Slice slice = slice_at(to_, position);
  if (slice.begin == slice.end) return {};
  const std::uint64_t begin = position - position % to_.span;
  const std::uint64_t end = std::min<std::uint64_t>(begin + to_.span, order_.size());
  std::vector<std::vector<Slice>> sources;
  for (std::uint64_t first = begin; first < end; first += from_.span) {
    sources.push_back(parts_of(slice, from_, first));
  }
  return sources;
}

std::size_t RadixRound::expects(BlockId block) const {
  std::size_t envelopes = 0;
  for (const std::vector<Slice>& parts : sources_of(block)) envelopes += parts.size();
  return envelopes;
}

void RadixRound::send(BlockData& data, const Block& block, std::vector<Envelope>& out) const {
  if (data.partial_values.empty()) return;
  const Bytes value = data.take_last();
  const Slice own = slice_at(from_, order_.position_of(block.id()));
  BW_REQUIRE(data.partial_values.empty() && value.size() == (own.end - own.begin) * element_bytes_);
  for (const Slice& part : parts_of(own, to_, own.position - own.position % to_.span)) {
    out.push_back({block.round(), block.id(), order_.at(part.position),
                   value.slice((part.begin - own.begin) * element_bytes_,
                               (part.end - part.begin) * element_bytes_)});
  }
}

void RadixRound::receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const {
  if (envelopes.empty()) return;
  std::ranges::sort(envelopes, {},
                    [&](const Envelope& one) { return order_.position_of(one.from); });
  auto envelope = envelopes.begin();
  std::vector<Bytes> values;
  for (const std::vector<Slice>& parts : sources_of(block.id())) {
    std::vector<Bytes> bodies;
    for (const Slice& part : parts) {
      check_envelopes(envelope->from == order_.at(part.position) &&
                      envelope->body.size() == (part.end - part.begin) * element_bytes_);
      bodies.push_back(std::move(envelope++->body));
    }
    values.push_back(Bytes::joined(bodies));
  }
  data.partial_values = {merge_.fold(values)};
}

}  // namespace bw
