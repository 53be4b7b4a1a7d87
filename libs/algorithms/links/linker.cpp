// Each position is compared with the later ones in turn, and forgets a label once that has found a
// successor. The join of a window does so as far as the window goes, from the seam on. The few
// labels that are then left travel on in the scan. The links of their position go with them, so
// that the table comes out sorted. See journal/eddy-atlas.md.

#include <fmt/format.h>

#include <blockwork/algorithms/label_links.hpp>

#include "algorithms/components/packed_runs.hpp"
#include "algorithms/components/tracks.hpp"
#include "base/require.hpp"

namespace bw {
namespace {

using components::unpack_runs;

std::vector<LabelLink> links_between(const LabelSlice& earlier, const LabelSlice& later,
                                     std::int64_t gap) {
  BW_REQUIRE(earlier.parts.size() == later.parts.size());
  std::vector<LabelLink> links;
  std::array<std::vector<LabelRun>, 2> room;
  for (std::size_t block = 0; block < earlier.parts.size(); ++block) {
    const LabelSlice::Part& before = earlier.parts[block];
    const LabelSlice::Part& now = later.parts[block];
    if (before.runs.empty() || now.runs.empty()) continue;
    for (const auto& [from, to, cells] :
         components::overlaps_between(unpack_runs(before.runs, room[0]),
                                      unpack_runs(now.runs, room[1]), now.labels.size())) {
      const LabelLink link{before.labels.at(from), now.labels.at(to),
                           static_cast<std::int64_t>(cells), gap};
      if (link.id != no_label && link.next != no_label) links.push_back(link);
    }
  }
  combine_links(links);
  return links;
}

// Leaves only the labels that are the `id` of none of the sorted `links`.
void remove_linked(LabelSlice& slice, std::span<const LabelLink> links) {
  std::vector<LabelRun> room;
  for (LabelSlice::Part& part : slice.parts) {
    std::vector<std::uint32_t> numbers;
    for (const std::int64_t label : std::exchange(part.labels, {})) {
      const bool stays =
          label != no_label && !std::ranges::binary_search(links, label, {}, &LabelLink::id);
      numbers.push_back(stays ? part.labels.size() : components::none);
      if (stays) part.labels.push_back(label);
    }
    const Bytes packed = std::exchange(part.runs, {});
    if (part.labels.empty()) continue;
    std::vector<LabelRun> runs;
    for (LabelRun run : unpack_runs(packed, room)) {
      run.component = numbers.at(run.component);
      if (run.component != components::none) runs.push_back(run);
    }
    part.runs = components::pack_runs(runs);
  }
}

void add_parts(std::span<LabelSlices> blocks, LabelSlices& whole) {
  for (LabelSlices& block : blocks) {
    for (auto& [position, slice] : block) {
      std::ranges::move(slice.parts, std::back_inserter(whole[position].parts));
    }
  }
}

}  // namespace

void combine_links(std::vector<LabelLink>& links) {
  const auto key = [](const LabelLink& link) { return std::tie(link.id, link.gap, link.next); };
  if (!std::ranges::is_sorted(links, {}, key)) std::ranges::sort(links, {}, key);
  std::size_t kept = 0;
  for (const LabelLink link : links) {
    LabelLink* last = kept > 0 && links[kept - 1].id == link.id ? &links[kept - 1] : nullptr;
    if (last != nullptr && last->gap < link.gap) continue;
    if (last != nullptr && last->next == link.next) {
      last->overlap += link.overlap;
    } else {
      links[kept++] = link;
    }
  }
  links.resize(kept);
}

Linker::Linker(const Decomposition& decomposition, LinkOptions options)
    : options_(std::move(options)) {
  const Grid& grid = decomposition.grid();
  if (options_.gap < 0) {
    throw BadInput(fmt::format("the gap must be 0 or more, not {}", options_.gap));
  }
  if (grid.windows && grid.windows->axis != 0) {
    throw BadInput("labels are linked along the first axis, so the windows must lie along it");
  }
  options_.gap = std::min(options_.gap, grid.cells[0]);
  options_.breaks.push_back(grid.cells[0]);
  std::ranges::sort(options_.breaks);
}

std::int64_t Linker::reach_of(std::int64_t position) const {
  const auto next_break = std::ranges::upper_bound(options_.breaks, position);
  BW_REQUIRE(next_break != options_.breaks.end());
  return std::min(position + options_.gap + 1, *next_break - 1);
}

void Linker::follow(FollowedSlice& slice, const LabelSlices& later) const {
  const std::int64_t reach = reach_of(slice.position);
  for (auto next = later.upper_bound(slice.position); next != later.upper_bound(reach); ++next) {
    const auto& [position, labels] = *next;
    const std::vector found = links_between(slice.unlinked, labels, position - slice.position - 1);
    if (position < reach) remove_linked(slice.unlinked, found);
    const auto added = slice.links.insert(slice.links.end(), found.begin(), found.end());
    std::ranges::inplace_merge(slice.links, added, {}, &LabelLink::id);
  }
}

LabelSlices Linker::seam_of(const LabelSlices& own, const Block& block) {
  return {own.lower_bound(block.decomposition().window_bounds().upper[0] - 1), own.end()};
}

Linking Linker::join(std::span<LabelSlices> kept, std::span<LabelSlices> earlier_seam) const {
  LabelSlices slices;
  add_parts(kept, slices);
  BW_REQUIRE(!slices.empty());
  const std::int64_t first = slices.begin()->first;
  const std::int64_t end = slices.rbegin()->first + 1;
  BW_REQUIRE(end - first == std::ssize(slices));
  Linking window{.for_later = {first, end}};
  if (first > 0) window.reached = {slices.begin(), slices.lower_bound(first + options_.gap)};
  if (end - first < options_.gap) window.for_later.passed = window.reached;
  add_parts(earlier_seam, slices);
  // The last position is left to the next window, which has it in its seam.
  while (slices.size() > 1) {
    auto earliest = slices.extract(slices.begin());
    FollowedSlice slice{earliest.key(), std::move(earliest.mapped())};
    follow(slice, slices);
    if (reach_of(slice.position) < end) {
      window.links.insert(window.links.end(), slice.links.begin(), slice.links.end());
    } else {
      window.for_later.open.push_back(std::move(slice));
    }
  }
  return window;
}

OpenLinks Linker::take_open_links(Linking& window) {
  return std::exchange(window.for_later, {window.for_later.first, window.for_later.end});
}

OpenLinks Linker::combine(OpenLinks earlier, OpenLinks later) const {
  BW_REQUIRE(earlier.end == later.first);
  // The window in which a position's reach ends gives its links, in finish().
  std::erase_if(earlier.open,
                [&](const FollowedSlice& slice) { return reach_of(slice.position) < later.end; });
  for (FollowedSlice& slice : earlier.open) follow(slice, later.passed);
  std::ranges::move(later.open, std::back_inserter(earlier.open));
  earlier.end = later.end;
  earlier.passed.merge(later.passed);
  if (earlier.first == 0 || earlier.end - earlier.first >= options_.gap) earlier.passed.clear();
  return earlier;
}

void Linker::finish(Linking& window, OpenLinks before) const {
  BW_REQUIRE(before.end == window.for_later.first);
  const LabelSlices reached = std::exchange(window.reached, {});
  std::vector<LabelLink> earlier;
  for (FollowedSlice& slice : before.open) {
    if (reach_of(slice.position) >= window.for_later.end) break;
    follow(slice, reached);
    earlier.insert(earlier.end(), slice.links.begin(), slice.links.end());
  }
  window.links.insert(window.links.begin(), earlier.begin(), earlier.end());
}

}  // namespace bw
