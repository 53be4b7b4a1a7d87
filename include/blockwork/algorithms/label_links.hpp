#pragma once

// Finds which labels follow which along the first axis, with every split and merge, in a job that
// slides (sliding.hpp). Python's bw.link and the census's --links are this. Link with
// Blockwork::algorithms.
//
//   struct Tile { bw::LabelSlices labels; };
//   const bw::Linker linker(job.decomposition(), {.gap = 2});
//   auto sliding = bw::slide(job, [&] {
//     job.read([=](Tile& tile, const bw::Block& block) {
//       tile.labels = bw::slices_of(labels, block.bounds());
//     });
//   });
//   linker.join_windows(sliding, &Tile::labels).write_table(table, [](bw::Linking& window) {
//     return window.links;
//   });

#include <blockwork/algorithms/connected_components.hpp>
#include <blockwork/algorithms/field.hpp>
#include <blockwork/sliding.hpp>

namespace bw {

struct LinkOptions {
  // A label that overlaps none at the next position is paired with those that it overlaps at the
  // nearest later position that has any. It may skip this many.
  std::int64_t gap = 0;
  // The positions that no link from an earlier one reaches or crosses, as gaps_in_time gives them.
  std::vector<std::int64_t> breaks{};
};

// The label `next` has `overlap` of the cells that `id` had `gap` + 1 positions earlier.
struct LabelLink {
  std::int64_t id = 0;
  std::int64_t next = 0;
  std::int64_t overlap = 0;
  std::int64_t gap = 0;
};

// Sorts by `id` and `next`, keeps only each id's least gap, and adds up the overlaps of each pair.
// The links of a job need this only if a label has several positions, or labels do not rise.
void combine_links(std::vector<LabelLink>& links);

// The labels of some blocks at one position along the first axis.
struct LabelSlice {
  struct Part {
    Bytes runs;                        // packed; empty if the block has no labels
    std::vector<std::int64_t> labels;  // for each `component` of the runs; some may be `no_label`
  };
  std::vector<Part> parts;  // one for each block, in the declared order
};
using LabelSlices = std::map<std::int64_t, LabelSlice>;  // by position

// Reads a block's labels. A cell that is negative or NaN has none. If `kind_of` is set, only labels
// of the same kind will be linked. Throws BadInput for a label that is not a whole number.
LabelSlices slices_of(const Field& labels, const Box& bounds,
                      const std::function<std::uint32_t(std::int64_t label)>& kind_of = {});

// A block's regions, after the rounds of a labelling with `keep_labels` and tracks along the first
// axis. Only regions of the same kind will be linked. Labelling::take_labels must come afterwards,
// or else discard_labels.
LabelSlices slices_of(Labelling& labelling);
void discard_labels(Labelling& labelling);

// One position whose labels are being compared with those of later ones.
struct FollowedSlice {
  std::int64_t position = 0;
  LabelSlice unlinked;  // the labels that have no successor so far
  std::vector<LabelLink> links;
};

// What some consecutive windows pass on to later ones. As first made, it is what comes before the
// first window. Without a gap it holds no labels.
struct OpenLinks {
  std::int64_t first = 0;  // position
  std::int64_t end = 0;
  LabelSlices passed;               // all of their labels, if a link can skip these windows
  std::vector<FollowedSlice> open;  // those that may have successors from `end` on
};

// One window, once it has been joined to the one before.
struct Linking {
  OpenLinks for_later;
  LabelSlices reached;  // those that a label from before the seam may reach
  // After Linker::finish: the sorted links of each position whose last possible successor is here.
  std::vector<LabelLink> links;
};

// The steps that link a job's labels. It is immutable. The links do not depend on the blocks or the
// windows, and a gap may span any number of windows.
class Linker {
 public:
  // Throws BadInput for a negative gap, or if the grid has windows along another axis.
  Linker(const Decomposition& decomposition, LinkOptions options);

  // The parts of join_windows, in the order of their use, for a job that joins or scans more than
  // its links. `join` uses its arguments up, and `combine` is associative.
  static LabelSlices seam_of(const LabelSlices& own, const Block& block);
  Linking join(std::span<LabelSlices> kept, std::span<LabelSlices> earlier_seam) const;
  OpenLinks combine(OpenLinks earlier, OpenLinks later) const;
  void finish(Linking& window, OpenLinks before) const;  // `before` is of all earlier windows

  // Declares the join and the scan. `member` is a pointer to the LabelSlices in the state, or a
  // function that returns a reference to them.
  template <class State>
  JoinedWindows<Linking> join_windows(Sliding<State>& sliding, auto member) const {
    using Blocks = std::vector<LabelSlices>;
    JoinedWindows<Linking> windows = sliding.join(
        [member](State& state, const Block& block) {
          return seam_of(std::invoke(member, state), block);
        },
        [member](State& state) { return std::move(std::invoke(member, state)); },
        [*this](Blocks& kept, Blocks& /*seam*/, Blocks& earlier) { return join(kept, earlier); });
    windows.scan(
        [](Linking& window) { return take_open_links(window); }, {},
        [*this](OpenLinks earlier, OpenLinks later) {
          return combine(std::move(earlier), std::move(later));
        },
        [*this](Linking& window, OpenLinks& before) { finish(window, std::move(before)); });
    return windows;
  }

  // The window's value in the scan.
  static OpenLinks take_open_links(Linking& window);

 private:
  // The last position at which a label of this one may have a successor.
  std::int64_t reach_of(std::int64_t position) const;
  void follow(FollowedSlice& slice, const LabelSlices& later) const;

  LinkOptions options_;  // whose breaks rise, and include the end of the axis
};

}  // namespace bw
