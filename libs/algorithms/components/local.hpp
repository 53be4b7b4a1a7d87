#pragma once

// Labelling within one snapshot of one block.

#include "algorithms/components/join.hpp"
#include "algorithms/components/settings.hpp"

namespace bw::components {

// The runs on a block's side of a border, as offsets in the layout of border_box. Their `component`
// is a port: an index into `components`.
struct Side {
  Border border;
  std::vector<LabelRun> runs;
  std::vector<std::uint32_t> components;
};

// The face, edge or corner of a box, one cell thick, that lies in the direction `sign` * `step`.
Box border_box(Box box, const Step& step, int sign);

struct LocalComponents {
  Part part;  // without its exits and entries
  std::vector<Side> exit_sides;
  std::vector<Side> entry_sides;
};

// Sets the component of each run. A component that is too small is dropped here, unless it lies on
// a border. Sides without runs are left out. No run may cross a break.
LocalComponents label_runs(std::span<LabelRun> runs, const RunLayout& layout, BlockId block,
                           const Settings& settings);

// Which ports of a neighbor's exit touch which components of `ours`. It lists only as many contacts
// as are needed to connect them all.
std::vector<Entry::Contact> find_contacts(Runs theirs, std::uint32_t their_ports, const Side& ours,
                                          const Box& snapshot_box, const Settings& settings);

}  // namespace bw::components
