// A window that slides is labelled with no knowledge of the one before. Its rounds follow each
// track back to the window's first snapshot. The join takes them one step further, into the last
// snapshot of the window before, and the scan gives the tracks of that snapshot.

#include <blockwork/algorithms/sliding_tracks.hpp>

#include "algorithms/components/block_state.hpp"
#include "algorithms/components/packed_runs.hpp"
#include "base/require.hpp"

namespace bw {
namespace {

using components::SeamPart;

// The parts that all blocks have of one snapshot.
struct Seam {
  std::map<BlockId, Bytes> runs;
  std::optional<components::Renumbering> renumbering;  // unset if no track crosses this seam

  void add(SeamPart part) {
    if (part.holder) runs[*part.holder] = std::move(part.runs);
    if (part.renumbering) renumbering = std::move(part.renumbering);
  }

  static Seam of(std::span<const Bytes> parts) {
    Seam seam;
    for (const Bytes& part : parts) seam.add(from_bytes<SeamPart>(part));
    return seam;
  }
};

components::Tracks link(std::span<const Component> regions, const Seam& before, const Seam& now) {
  BW_REQUIRE(before.runs.size() == now.runs.size());
  std::vector<std::vector<components::Overlap>> overlaps;
  std::array<std::vector<LabelRun>, 2> room;
  auto earlier = before.runs.begin();
  for (const auto& [holder, runs] : now.runs) {
    const std::size_t count = now.renumbering.value().of_part(overlaps.size()).size();
    overlaps.push_back(
        components::overlaps_between(components::unpack_runs(earlier++->second, room[0]),
                                     components::unpack_runs(runs, room[1]), count));
  }
  return {regions, overlaps, before.renumbering.value(), now.renumbering.value()};
}

}  // namespace

Bytes take_seam(Labelling& labelling) {
  return to_bytes(std::exchange(labelling.state().last_of_window, {}));
}

Labelling join_window(std::span<Labelling> kept, std::span<const Bytes> seam,
                      std::span<const Bytes> earlier_seam) {
  Labelling window;
  auto& snapshots = window.state().collected;
  Seam first;
  for (Labelling& block : kept) {
    snapshots.merge(block.state().collected);
    first.add(std::move(block.state().first_of_window));
  }
  const auto has_tracks = [](const auto& snapshot) {
    return snapshot.second.table.tracks.size() == snapshot.second.table.regions.size();
  };
  const auto is_merged = [](Labelling& block) { return block.state().collected.empty(); };
  if (snapshots.empty() || !std::ranges::all_of(snapshots, has_tracks) ||
      !std::ranges::all_of(kept, is_merged)) {
    throw BadInput("there are no tracks to join: label inside slide(), with a track_axis");
  }
  const std::vector<Component>& regions = snapshots.begin()->second.table.regions;
  const Seam before = Seam::of(earlier_seam);
  if (before.renumbering && !first.renumbering) {
    BW_REQUIRE(snapshots.size() == 1);
    first = Seam::of(seam);
  }
  components::Tracks links =
      before.renumbering ? link(regions, before, first) : components::Tracks(regions, {}, {}, {});
  finish_tracks(window, {links.take_entries()});
  return window;
}

OpenTracks open_tracks_of(Labelling& window) {
  BW_REQUIRE(!window.state().collected.empty());
  return {window.state().collected.rbegin()->second.table.tracks};
}

OpenTracks continue_tracks(const OpenTracks& earlier, OpenTracks later) {
  components::follow_entries(later.entries, earlier.entries);
  return later;
}

void finish_tracks(Labelling& window, const OpenTracks& before) {
  for (auto& [snapshot, collected] : window.state().collected) {
    components::follow_entries(collected.table.tracks, before.entries);
  }
}

}  // namespace bw
