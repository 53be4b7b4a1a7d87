#pragma once

// What a block's Labelling holds between rounds. Each member is emptied once the next one has been
// computed from it. settings.hpp explains the words.

#include <map>

#include "algorithms/components/local.hpp"
#include "algorithms/components/tracks.hpp"

namespace bw::components {

// One of the block's own snapshots, until its components go to a collector.
struct OwnSnapshot {
  LocalComponents local;
  std::vector<Overlap> overlaps;  // with the same block's components in the snapshot before
  std::vector<LabelRun> runs;     // only for as long as overlaps or labels need them
};

// With `keep_labels`, the runs of one of the block's snapshots, and in the end their labels.
struct LabelledRuns {
  Box box;
  std::vector<LabelRun> runs;
  std::vector<std::int64_t> labels;  // by component
};

// What a block has joined as a collector: a snapshot, or one group of the tree.
struct Collected {
  RegionTable table;
  std::vector<BlockId> senders;  // of the parts
  Renumbering renumbering;
  std::vector<std::vector<Overlap>> overlaps;  // of each part
  Tracks tracks;
};

// What a collector must know of the snapshot before its first, in order to link their regions.
struct Predecessor {
  std::int64_t snapshot = 0;
  Renumbering renumbering;
  // Set if that snapshot is in an earlier window, where the ids of all its tracks are known.
  std::optional<Tracks> tracks;
};

// In a job that slides, what a block has of a snapshot at one end of its window. It stays empty if
// no track can cross that end.
struct SeamPart {
  std::optional<BlockId> holder;           // this block, if it has cells of the snapshot
  Bytes runs;                              // of those cells, packed
  std::optional<Renumbering> renumbering;  // if it is the snapshot's collector
};

struct BlockState {
  std::vector<OwnSnapshot> snapshots;
  std::map<std::int64_t, Collected> collected;  // by snapshot, or by level of the tree
  // These two are for the tree: what goes up to the next level, and the labels that came back.
  Part open;
  std::vector<std::int64_t> open_labels;

  Box bounds;  // of the labels, if they are kept
  std::vector<LabelledRuns> labelled;

  // In each_window, only these two are kept from one window to the next.
  Bytes runs_before;                       // packed, in a block that begins a window
  std::optional<Predecessor> predecessor;  // in the last collector of a window

  // In a job that slides. If both would be of the same snapshot, only the last is filled.
  SeamPart first_of_window;
  SeamPart last_of_window;
};

}  // namespace bw::components
