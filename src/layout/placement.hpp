#pragma once

#include <blockwork/detail/plan.hpp>
#include <blockwork/ids.hpp>
#include <map>
#include <span>
#include <vector>

namespace bw {

// A machine's place in the job's list of members, which only grows.
using MachineId = Id<struct MachineTag, std::uint16_t>;

struct WorkerId {
  MachineId machine;
  std::uint16_t slot = 0;

  friend auto operator<=>(const WorkerId&, const WorkerId&) = default;
};

// The blocks from `first` up to, but not including, `end`.
struct BlockRange {
  BlockId first;
  BlockId end;

  std::uint32_t size() const { return end.value - first.value; }
  bool contains(BlockId block) const { return first <= block && block < end; }
  friend auto operator<=>(const BlockRange&, const BlockRange&) = default;
};

// The ranges are sorted, none is empty, and no two touch.
using BlockRanges = std::vector<BlockRange>;

BlockRanges normalized(std::vector<BlockRange> ranges);
BlockRanges intersection(const BlockRanges& a, const BlockRanges& b);
std::uint32_t count_blocks(const BlockRanges& ranges);

// Which worker holds each block.
struct Placement {
  struct Range {
    BlockRange blocks;
    WorkerId worker;
    Epoch since;  // when these blocks were last loaded or restored

    friend bool operator==(const Range&, const Range&) = default;
  };

  std::vector<Range> ranges;  // rising, covering every block; empty before the job starts

  // Adds the next blocks, if there are any. They extend the last range if that has the same worker
  // and epoch.
  void append(const Range& range);

  const Range& find(BlockId block) const;
  std::uint32_t block_count() const { return ranges.empty() ? 0 : ranges.back().blocks.end.value; }

  // A placement travels in every ledger record, so it takes about two bytes for a range. Whatever
  // unpacks has no gap, overlap or empty range; anything else throws Malformed.
  std::vector<std::uint8_t> packed() const;
  void unpack(std::span<const std::uint8_t> bytes);
  void serialize(Reader& archive) {
    std::vector<std::uint8_t> bytes;
    archive(bytes);
    unpack(bytes);
  }
  void serialize(auto& archive) const { archive(packed()); }
};

// A machine that can be given blocks.
struct Capacity {
  MachineId machine;
  std::uint16_t workers = 0;
  // Of each worker, where that of the usual machine is 1. It is 0 for a machine that is reserved
  // for other work, and is to get no blocks if that can be helped.
  double speed = 1;
  double workers_per_core = 1;  // at least 1
};

// How long the slowest of `machines` takes over its blocks, in units of their hinted weight.
double time_for(const Placement& placement, const PlacementHints& hints,
                std::span<const Capacity> machines);

// Throws BadInput unless the hints suit a job of this many blocks.
void check_hints(const PlacementHints& hints, std::uint32_t block_count);

// Places every block anew: by machine first, so that most links stay inside one, and in
// proportion to their speeds. Each worker gets as many ranges as the links of `exchanges` allow.
Placement place(std::uint32_t block_count, const PlacementHints& hints,
                std::span<const Capacity> machines, Epoch epoch,
                std::span<const Links> exchanges = {});

// Hands `lost` to `machines`, leaving all other ranges as they are. Replaying them is the critical
// path, so they are spread over as many workers as possible, while keeping the final loads even.
// A worker that has blocks has the work of `backlog` lost ones still to do, so idle workers first
// take that many each.
Placement reassign(const Placement& placement, const BlockRanges& lost, const PlacementHints& hints,
                   std::span<const Capacity> machines, Epoch epoch, double backlog = 0);

// Returns the placement with each block of `moves` given to its new worker, as of `epoch`.
Placement with_moves(const Placement& placement, const std::map<BlockId, WorkerId>& moves,
                     Epoch epoch);

// Returns `after`, in which the blocks that have not changed their worker are as they were
// `before`.
Placement with_moves(const Placement& before, const Placement& after, Epoch epoch);

// How many blocks have another worker in `after`.
std::uint32_t count_moved(const Placement& before, const Placement& after);

}  // namespace bw
