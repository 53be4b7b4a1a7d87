#pragma once

// From cores to rows of the catalog. The library finds the eddies and their tracks, and adds up
// their sums across blocks.

#include <blockwork/algorithms/connected_components.hpp>

#include "census/analysis/cores.hpp"
#include "census/analysis/eddy_sums.hpp"
#include "census/catalog.hpp"

namespace census {

// Step 4 of census.md within one snapshot of a block, once it has the cores of all its levels.
void label_cores(Cores cores, const bw::RunLayout& layout, const Geometry& geometry,
                 const bw::Labeller& labeller, bw::Labelling& labelling, const bw::Block& block);

// For Labelling::replace_measures: an Eddy in place of each one's sums, which are larger.
bw::Bytes describe_eddies(const bw::RegionTable& eddies, const Geometry& geometry);

// The catalog's rows for the eddies of one snapshot, once they are described and have their tracks.
void add_rows(const bw::RegionTable& eddies, CatalogRows& rows);

}  // namespace census
