// A slice is compared with each later one in turn, and forgets a label once that has found a
// successor. A block sees only its own cells, so it may find a label's successor at a greater gap
// than another block does. Overlaps::combined drops such pairs.

#include <fmt/format.h>

#include <blockwork/algorithms/link.hpp>

#include "algorithms/labels/runs_of_labels.hpp"
#include "base/require.hpp"

namespace bw {
namespace {

using detail::LabelSlice;
using detail::OpenSlices;
using Run = LabelSlice::Run;

// Sorts the pairs, adds up those that are the same, and keeps each id's least gap.
void tidy(std::vector<Overlap>& pairs) {
  const auto key = [](const Overlap& pair) { return std::tie(pair.id, pair.gap, pair.next); };
  if (!std::ranges::is_sorted(pairs, {}, key)) std::ranges::stable_sort(pairs, {}, key);
  std::size_t kept = 0;
  for (const Overlap pair : pairs) {
    Overlap* last = kept > 0 && pairs[kept - 1].id == pair.id ? &pairs[kept - 1] : nullptr;
    if (last != nullptr && last->gap < pair.gap) continue;
    if (last != nullptr && last->next == pair.next) {
      last->overlap += pair.overlap;
    } else {
      pairs[kept++] = pair;
    }
  }
  pairs.resize(kept);
}

// Adds the overlaps to `found`, and leaves in `earlier` only the labels that must look further.
void follow(LabelSlice& earlier, const LabelSlice& later, std::int64_t max_gap, Overlaps& found) {
  const std::int64_t gap = later.position - earlier.position - 1;
  BW_REQUIRE(gap >= 0);
  if (gap > max_gap) return earlier.runs.clear();
  std::vector<Overlap> pairs;
  auto first = later.runs.begin();
  for (const Run& run : earlier.runs) {
    while (first != later.runs.end() && first->end <= run.begin) ++first;
    for (auto other = first; other != later.runs.end() && other->begin < run.end; ++other) {
      const std::int64_t cells = std::min(run.end, other->end) - std::max(run.begin, other->begin);
      pairs.push_back({run.label, other->label, cells, gap});
    }
  }
  tidy(pairs);
  found.pairs.insert(found.pairs.end(), pairs.begin(), pairs.end());
  std::erase_if(earlier.runs, [&](const Run& run) {
    return gap == max_gap || std::ranges::binary_search(pairs, run.label, {}, &Overlap::id);
  });
}

// Adds the labels of a batch to `slices`, which has one for each position of the block's `box`.
void add_runs(const Values& labels, const Box& batch, const Box& box, int axis,
              std::vector<LabelSlice>& slices) {
  Box across = box;
  across.upper[axis] = across.lower[axis] + 1;
  const auto add = [&](std::size_t slice, std::size_t begin, std::size_t end, std::int64_t label) {
    std::vector<Run>& runs = slices[slice].runs;
    if (runs.empty() || runs.back().end != begin || runs.back().label != label) {
      runs.push_back({static_cast<std::uint32_t>(begin), 0, label});
    }
    runs.back().end = static_cast<std::uint32_t>(end);
  };
  labels.for_each_row(batch, [&](Coords cell, auto line) {
    const std::size_t slice = std::exchange(cell[axis], box.lower[axis]) - box.lower[axis];
    const std::size_t offset = Values::offset_in(across, cell);
    labels::for_each_run(line, [&](std::size_t begin, std::size_t end, std::int64_t label) {
      if (axis + 1 < cell.size()) return add(slice, offset + begin, offset + end, label);
      for (std::size_t i = begin; i < end; ++i) add(slice + i, offset, offset + 1, label);
    });
  });
}

}  // namespace

Overlaps Overlaps::rows(std::size_t begin, std::size_t end) const {
  return {{pairs.data() + begin, pairs.data() + end}};
}

Overlaps Overlaps::combined(std::span<const Overlaps> parts) {
  Overlaps all;
  for (const Overlaps& part : parts) {
    all.pairs.insert(all.pairs.end(), part.pairs.begin(), part.pairs.end());
  }
  tidy(all.pairs);
  all.pairs.shrink_to_fit();
  return all;
}

LinkSteps::LinkSteps(const Decomposition& decomposition, LinkOptions options)
    : decomposition_(decomposition), options_(options) {
  if (options.axis < 0 || options.axis >= decomposition.axes()) {
    throw BadInput(fmt::format("cannot link along axis {} of a grid that has {}", options.axis,
                               decomposition.axes()));
  }
  if (options.gap < 0) throw BadInput(fmt::format("gap is {}, but must be 0 or more", options.gap));
  options_.gap = std::min(options.gap, decomposition.grid().cells[options.axis]);
}

void LinkSteps::link_within(Linking& linking, const detail::CellsOfBlock& labels,
                            const Box& box) const {
  const auto [axis, gap] = options_;
  const std::int64_t length = box.shape()[axis];
  if (box.cells() / length > UINT32_MAX) {
    throw BadInput("a block has over 4 billion cells at one position: give more blocks");
  }
  std::vector<LabelSlice> slices(length);
  Overlaps found;
  std::int64_t followed = 0;
  const auto follow_up_to = [&, gap = gap, axis = axis](std::int64_t end) {
    for (; followed < end; ++followed) {
      LabelSlice& slice = slices[followed];
      if (slice.runs.empty()) continue;
      slice.position = box.lower[axis] + followed;
      for (LabelSlice& earlier : linking.last_) follow(earlier, slice, gap, found);
      std::erase_if(linking.last_, [](const LabelSlice& one) { return one.runs.empty(); });
      if (followed <= gap) linking.first_.push_back(slice);
      linking.last_.push_back(std::move(slice));
    }
  };
  labels.for_each_batch(box, {}, [&, axis = axis](const Values& values, const Box& batch) {
    // Batches come in C order, so along the first axis the slices before this one are complete.
    if (axis == 0) follow_up_to(batch.lower[0] - box.lower[0]);
    add_runs(values, batch, box, axis, slices);
  });
  follow_up_to(length);
  linking.add(Overlaps::combined({&found, 1}));
}

std::vector<LinkSteps::Follower> LinkSteps::followers_of(const Box& box) const {
  const auto [axis, gap] = options_;
  std::vector<Follower> followers;
  if (box.cells() == 0) return followers;
  const std::int64_t end = std::min(box.upper[axis] + gap + 1, decomposition_.grid().cells[axis]);
  Coords cell = box.lower;
  for (cell[axis] = box.upper[axis]; cell[axis] < end;) {
    const Follower next{decomposition_.owner(cell), decomposition_.window_of(cell), cell[axis]};
    followers.push_back(next);
    cell[axis] = decomposition_.in_window(next.window).bounds(next.block).upper[axis];
  }
  return followers;
}

Links LinkSteps::links() const {
  std::vector<std::vector<BlockId>> targets(decomposition_.block_count());
  for (std::int64_t index = 0; index < decomposition_.window_count(); ++index) {
    const Decomposition window = decomposition_.in_window(index);
    for (std::uint32_t id = 0; id < targets.size(); ++id) {
      std::vector<BlockId>& own = targets[id];
      for (const Follower& follower : followers_of(window.bounds(BlockId(id)))) {
        const auto place = std::ranges::lower_bound(own, follower.block);
        if (place == own.end() || *place != follower.block) own.insert(place, follower.block);
      }
    }
  }
  return {decomposition_.block_count(), [&](BlockId block) { return targets[block.value]; }};
}

void LinkSteps::send(Linking& linking, Outbox<OpenSlices>& outbox, const Block& block) const {
  OpenSlices open{0, std::exchange(linking.last_, {})};
  for (const Follower& follower : followers_of(block.bounds())) {
    open.window = follower.window;
    std::erase_if(open.slices, [&](const LabelSlice& slice) {
      return follower.first_position - slice.position - 1 > options_.gap;
    });
    if (!open.slices.empty()) outbox.send(follower.block, open);
  }
}

void LinkSteps::receive(Linking& linking, Inbox<OpenSlices>& inbox, const Block& block) const {
  for (auto [from, open] : inbox) linking.received_.push_back(std::move(open));
  const auto is_due = [&](const OpenSlices& open) { return open.window == block.window(); };
  Overlaps found;
  for (OpenSlices& open : linking.received_) {
    BW_REQUIRE(open.window >= block.window());
    if (!is_due(open)) continue;
    for (LabelSlice& earlier : open.slices) {
      for (const LabelSlice& later : linking.first_) follow(earlier, later, options_.gap, found);
    }
  }
  std::erase_if(linking.received_, is_due);
  linking.first_.clear();
  linking.add(Overlaps::combined({&found, 1}));
}

}  // namespace bw
