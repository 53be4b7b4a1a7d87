#pragma once

// What is left of a window of snapshots after its rounds, and what passes from it to the next. Each
// list named `by_cutoff` has an entry for each of Criteria::cutoffs.

#include <blockwork/algorithms/label_links.hpp>
#include <blockwork/algorithms/sliding_tracks.hpp>

#include "census/catalog.hpp"
#include "census/input/source.hpp"

namespace census {

// Of some consecutive windows. As first made, it is what comes before the first window.
struct Totals {
  struct OfCutoff {
    bw::OpenTracks tracks;
    bw::OpenLinks links;
    std::int64_t eddies = 0;  // counted apart from the catalog's rows, to show that none is missing
  };
  std::vector<OfCutoff> by_cutoff;
  Survey survey;
};

// What the blocks of one window add up among themselves.
struct Counts {
  std::vector<std::int64_t> eddies;  // by cutoff
  Survey survey;
};
void add_counts(Counts& counts, const Counts& more);

// The eddies of one cutoff that a block holds.
struct BlockEddies {
  bw::Labelling labelling;
  bw::LabelSlices cells;  // only for --links
};

// What a block tells the next window, by cutoff.
struct Seam {
  std::vector<bw::Bytes> for_tracks;
  std::vector<bw::LabelSlices> for_links;
};
Seam take_seam(std::span<BlockEddies> by_cutoff, const bw::Block& block);

struct Kept {
  std::vector<BlockEddies> by_cutoff;
  Counts counts;  // Only the window's first block has them, and they are those of all.
};

// The eddies of a whole window.
struct Findings {
  struct OfCutoff {
    bw::Labelling labelling;
    bw::Linking linking{};
    CatalogRows rows{};  // which take the place of `labelling` once the tracks are known

    // Rows are written in the step that makes them.
    void serialize(auto& archive) { archive(labelling, linking); }
  };
  std::vector<OfCutoff> by_cutoff;
  Counts counts;
};

// Joins each window to those before it. The calls are in the order of their use.
struct WindowJoiner {
  std::optional<bw::Linker> linker;  // for --links

  // It uses the blocks and the earlier seam up.
  Findings join(std::span<Kept> blocks, std::span<const Seam> seam,
                std::span<Seam> earlier_seam) const;
  static Totals take_totals(Findings& window);
  Totals add_totals(Totals earlier, Totals later) const;  // it is associative
  void make_rows(Findings& window, Totals before) const;  // `before` is of all earlier windows
};

}  // namespace census
