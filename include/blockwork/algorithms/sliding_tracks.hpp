#pragma once

// Continues the tracks of a labelling from window to window, in a job that slides (sliding.hpp).
// Link with Blockwork::algorithms.
//
//   bw::Regions<double> regions;
//   auto sliding = bw::slide(job, [&] {
//     regions = bw::connected_components(job, &Tile::warm, is_warm, heat, add, {.track_axis = 0});
//   });
//   bw::join_tracks(sliding, &Tile::warm).write_table(table, [=](bw::Labelling& window) {
//     return regions.take(window);
//   });

#include <blockwork/algorithms/connected_components.hpp>
#include <blockwork/sliding.hpp>

namespace bw {

// The tracks that are alive at the end of some consecutive windows. As first made, it is what
// comes before the first window. Equal tracks have equal bytes, however they were combined.
struct OpenTracks {
  // For each region of the last snapshot: the id of its track; or, if the track began before those
  // windows, the complement of its index in the OpenTracks before them.
  std::vector<std::int64_t> entries;
};

// The parts of join_tracks, in the order of their use, for a job that joins or scans more than its
// tracks. A block gives its seam, and then keeps its Labelling.
Bytes take_seam(Labelling& labelling);
// The result has all regions of the window. It uses `kept` up.
Labelling join_window(std::span<Labelling> kept, std::span<const Bytes> seam,
                      std::span<const Bytes> earlier_seam);
OpenTracks open_tracks_of(Labelling& window);
OpenTracks continue_tracks(const OpenTracks& earlier, OpenTracks later);  // it is associative
// `before` is of all earlier windows. After this, the window's regions can be taken.
void finish_tracks(Labelling& window, const OpenTracks& before);

// Declares the join and the scan of a job that labels with tracks inside slide(). `member` is as in
// Labeller::declare_rounds. In the steps that are then added to the result, one Labelling has all
// regions of a window, snapshot by snapshot. They must fit in the memory of one worker.
template <class State>
JoinedWindows<Labelling> join_tracks(Sliding<State>& sliding, auto member) {
  JoinedWindows<Labelling> windows = sliding.join(
      [member](State& state) { return take_seam(std::invoke(member, state)); },
      [member](State& state) { return std::move(std::invoke(member, state)); }, join_window);
  windows.scan(open_tracks_of, {}, continue_tracks, finish_tracks);
  return windows;
}

}  // namespace bw
