#pragma once

// What is left of a window of snapshots after its rounds, and what passes from it to the next.

#include <blockwork/algorithms/sliding_tracks.hpp>

#include "census/catalog.hpp"
#include "census/input/source.hpp"

namespace census {

// Of some consecutive windows.
struct Totals {
  bw::OpenTracks tracks;
  std::int64_t eddies = 0;  // counted apart from the catalog's rows, to show that none is missing
  Extremes extremes;
};

// The eddies that one block holds, or those of a whole window.
struct Findings {
  bw::Labelling labelling;
  Totals totals;
  std::vector<Row> rows;  // which take the place of `labelling` once the tracks are known
};

// It is associative.
Totals add_totals(Totals earlier, Totals later);

// Only the first of `blocks` has totals, which are those of all.
Findings join_findings(std::span<Findings> blocks, std::span<const bw::Bytes> seam,
                       std::span<const bw::Bytes> earlier_seam);

// `before` is of all earlier windows.
void make_rows(Findings& window, const Totals& before);

}  // namespace census
