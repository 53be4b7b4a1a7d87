#pragma once

// The file of --labels: the id of each cell's eddy.

#include <blockwork/io/field.hpp>

#include "census/analysis/eddies.hpp"

namespace census {

using Labels = bw::SparseArray<std::int64_t>;
inline constexpr std::int64_t no_label = -1;

// The variable `eddy` of grids.md, on the input's coordinates. Throws bw::BadInput.
bw::FieldOutput declare_labels(const std::string& path, const bw::Decomposition& decomposition,
                               const Axes& axes);

// From a snapshot's collector to one of its blocks: the label of each of that block's fragments.
struct FragmentLabels {
  std::int64_t snapshot = 0;
  std::vector<std::int64_t> labels;
};

// `block` counts the snapshot's blocks from 0.
FragmentLabels label_fragments(const Collected& collected, std::size_t block,
                               std::int64_t snapshot_cells);

// Adds the runs of one of the block's snapshots, but for those of eddies that were dropped.
void add_labelled_runs(std::span<const Run> runs, const FragmentLabels& fragments, Labels& labels);

}  // namespace census
