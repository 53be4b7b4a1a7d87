#pragma once

#include "census/input/file_variable.hpp"

namespace census {

// The coordinates that a known model gives its cells, and how that model staggers u and v.
struct KnownGrid {
  CoordinatePair cells;
  bw::Stagger stagger;
};
std::optional<KnownGrid> find_known_grid(const bw::Dataset& dataset);

// By the four rules of grids.md. Throws bw::BadInput if none applies, or an axis seems reversed.
bw::Stagger find_stagger(const FileVariable& u, const FileVariable& v, const bw::Dataset& dataset);

// Pairs of adjacent rows, evenly spread. They cover a small grid. Of a large one they are a sample,
// since every machine looks at them before its workers start.
std::vector<bw::Box> sample_rows(const bw::Coordinates2D& points);

// As --stagger spells it.
const char* name_of(bw::Stagger stagger);

}  // namespace census
