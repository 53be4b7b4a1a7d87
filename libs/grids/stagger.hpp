#pragma once

#include "grids/file_variable.hpp"

namespace bw::grids {

// The coordinates that a known model gives its cells, and how that model staggers u and v.
struct KnownGrid {
  CoordinatePair cells;
  Stagger stagger;
};
std::optional<KnownGrid> find_known_grid(const Dataset& dataset);

// None if u and v have the same number of rows and of columns.
std::optional<Stagger> stagger_by_shapes(const FileVariable& u, const FileVariable& v);

// By the four rules of grids.md. Throws BadInput if none applies, or an axis seems reversed.
Stagger find_stagger(const FileVariable& u, const FileVariable& v, const Dataset& dataset);

// Throws BadInput if a grid file's cells, whose points are given, lie far from where u says it is.
void check_same_region(const CoordinatePair& cells, const Coordinates2D& points,
                       const FileVariable& u, const Dataset& dataset);

// The same for a field with 1-D axes. Those may be only nominal, so they are compared with the axes
// that the grid file has under their names.
void check_same_axes(const CoordinatePair& cells, const FileVariable& field);

// The same for a mask of the cells' shape that has coordinates of its own.
void check_mask_region(const CoordinatePair& cells, const FileVariable& mask,
                       const Dataset& dataset);

// The same for a variable to be measured, whose coordinates may be others of the cells' own file.
void check_lies_on_cells(const CoordinatePair& cells, const FileVariable& variable,
                         const Dataset& dataset);

// The variable's own coordinates, if they are of the same kind as those of the cells.
std::optional<CoordinatePair> comparable_coordinates(const CoordinatePair& cells,
                                                     const FileVariable& variable,
                                                     const Dataset& dataset);

// Whether `others` lie within a quarter of a step of the cells' centres. With a stagger, `cells`
// are the coordinates of u's faces.
bool are_centres_of(const CoordinatePair& cells, Stagger stagger, const CoordinatePair& others);

// For a C-grid or a height without a known pair, whose cells would get the `chosen` coordinates:
// its 1-D axes, or u's faces. Throws BadInput if other maps may be the cells' own, under a new
// name.
void check_no_unused_maps(const CoordinatePair& chosen, const FileVariable& u,
                          const FileVariable& v, const Dataset& dataset);

// Pairs of adjacent rows, evenly spread. They cover a small grid. Of a large one they are a sample,
// since every machine looks at them before its workers start.
std::vector<Box> sample_rows(const Coordinates2D& points);
// Bands that cover all pairs of adjacent rows. They are read if a sample leaves doubt.
std::vector<Box> all_rows(const Coordinates2D& points);

// As --stagger spells it.
const char* name_of(Stagger stagger);

// Throws BadInput if a horizontal axis that both variables have runs opposite ways in their files.
// Its coordinate needs no units for that.
void check_same_directions(const FileVariable& field, const FileVariable& other);

}  // namespace bw::grids
