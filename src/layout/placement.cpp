#include "layout/placement.hpp"

#include <algorithm>
#include <blockwork/varint.hpp>
#include <utility>

#include "base/require.hpp"

namespace bw {
namespace {

void put(std::vector<std::uint8_t>& out, std::uint64_t number) {
  write_varint(number, [&](std::uint8_t byte) { out.push_back(byte); });
}

std::uint64_t take(std::span<const std::uint8_t>& in, std::uint64_t most) {
  const std::uint64_t number = read_varint([&] {
    if (in.empty()) throw Malformed("a placement ends in the middle of a number");
    return std::exchange(in, in.subspan(1)).front();
  });
  if (number > most) throw Malformed("a placement holds a number that is too large");
  return number;
}

}  // namespace

BlockRanges normalized(std::vector<BlockRange> ranges) {
  std::ranges::sort(ranges);
  BlockRanges joined;
  for (const BlockRange& range : ranges) {
    if (range.end <= range.first) continue;
    if (joined.empty() || joined.back().end < range.first) joined.push_back(range);
    joined.back().end = std::max(joined.back().end, range.end);
  }
  return joined;
}

BlockRanges intersection(const BlockRanges& a, const BlockRanges& b) {
  BlockRanges both;
  for (auto x = a.begin(), y = b.begin(); x != a.end() && y != b.end();) {
    const BlockRange common{std::max(x->first, y->first), std::min(x->end, y->end)};
    if (common.first < common.end) both.push_back(common);
    ++(x->end < y->end ? x : y);
  }
  return both;
}

std::uint32_t count_blocks(const BlockRanges& ranges) {
  std::uint32_t count = 0;
  for (const BlockRange& range : ranges) count += range.size();
  return count;
}

void Placement::append(const Range& range) {
  if (range.blocks.size() == 0) return;
  if (!ranges.empty() && ranges.back().worker == range.worker &&
      ranges.back().since == range.since) {
    ranges.back().blocks.end = range.blocks.end;
  } else {
    ranges.push_back(range);
  }
}

const Placement::Range& Placement::find(BlockId block) const {
  const auto range = std::ranges::upper_bound(ranges, block, {},
                                              [](const Range& each) { return each.blocks.end; });
  BW_REQUIRE(range != ranges.end() && range->blocks.contains(block));
  return *range;
}

// For each range: its size, with a bit that says whether a machine and an epoch follow (they are
// mostly those of the range before), and then its slot.
std::vector<std::uint8_t> Placement::packed() const {
  std::vector<std::uint8_t> out;
  Range last{};
  for (const Range& range : ranges) {
    BW_REQUIRE(range.blocks.first == last.blocks.end && range.blocks.first < range.blocks.end);
    const bool changes = range.worker.machine != last.worker.machine || range.since != last.since;
    put(out, std::uint64_t{range.blocks.size()} * 2 + (changes ? 1 : 0));
    if (changes) {
      put(out, range.worker.machine.value);
      put(out, range.since.value);
    }
    put(out, range.worker.slot);
    last = range;
  }
  return out;
}

void Placement::unpack(std::span<const std::uint8_t> bytes) {
  ranges.clear();
  for (Range range{}; !bytes.empty(); ranges.push_back(range)) {
    const std::uint64_t head =
        take(bytes, std::uint64_t{UINT32_MAX - range.blocks.end.value} * 2 + 1);
    if (head < 2) throw Malformed("a placement holds an empty range");
    range.blocks = {range.blocks.end, BlockId(range.blocks.end.value + head / 2)};
    if (head % 2 == 1) {
      range.worker.machine = MachineId(take(bytes, UINT16_MAX));
      range.since = Epoch(take(bytes, UINT32_MAX));
    }
    range.worker.slot = static_cast<std::uint16_t>(take(bytes, UINT16_MAX));
  }
}

Placement with_moves(const Placement& placement, const std::map<BlockId, WorkerId>& moves,
                     Epoch epoch) {
  Placement after;
  auto move = moves.begin();
  for (Placement::Range rest : placement.ranges) {
    for (; move != moves.end() && move->first < rest.blocks.end; ++move) {
      const auto [block, worker] = *move;
      after.append({{rest.blocks.first, block}, rest.worker, rest.since});
      after.append({{block, block + 1}, worker, epoch});
      rest.blocks.first = block + 1;
    }
    after.append(rest);
  }
  return after;
}

Placement with_moves(const Placement& before, const Placement& after, Epoch epoch) {
  std::map<BlockId, WorkerId> moves;
  for (const Placement::Range& range : after.ranges) {
    for (BlockId block = range.blocks.first; block < range.blocks.end; block = block + 1) {
      if (before.find(block).worker != range.worker)
        moves.emplace_hint(moves.end(), block, range.worker);
    }
  }
  return with_moves(before, moves, epoch);
}

std::uint32_t count_moved(const Placement& before, const Placement& after) {
  std::uint32_t moved = 0;
  auto was = before.ranges.begin();
  for (auto is = after.ranges.begin(); was != before.ranges.end() && is != after.ranges.end();) {
    const BlockRange common{std::max(was->blocks.first, is->blocks.first),
                            std::min(was->blocks.end, is->blocks.end)};
    if (was->worker != is->worker) moved += common.size();
    if (was->blocks.end == common.end) ++was;
    if (is->blocks.end == common.end) ++is;
  }
  return moved;
}

}  // namespace bw
