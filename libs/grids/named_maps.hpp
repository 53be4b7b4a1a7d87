#pragma once

// The longitudes and latitudes that a field's `coordinates` attribute names. They say where its
// cells are, whatever its 1-D axes do. See journal/the-maps-that-a-field-names.md.

#include "grids/file_variable.hpp"

namespace bw::grids {

// For a variable that no file has, or whose units are not known.
std::optional<Angle> angle_by_name(const std::string& name);

// The maps that have the shape of the field's last two axes, in any of the files, and in the order
// of those axes. They may have a map for each snapshot.
std::optional<CoordinatePair> named_maps(const FileVariable& field, const Dataset& dataset);

// Whether the field's own 1-D axes are not to be used, since it has maps that put any of its cells
// elsewhere, or since they are the lengths of a projection whose maps it has.
bool has_truer_maps(const FileVariable& field, const CoordinatePair& axes, const Dataset& dataset);

// For a field whose cells would get its 1-D axes. The first throws BadInput if has_truer_maps
// holds, and the second if the field names maps that are not to be had.
void check_has_no_truer_maps(const FileVariable& field, const CoordinatePair& axes,
                             const Dataset& dataset);
void check_names_no_lost_maps(const FileVariable& field, const CoordinatePair& axes,
                              const Dataset& dataset);

// Throws BadInput if the maps are square, and nothing says which of their axes is the field's last.
void check_order_is_known(const FileVariable& field, const CoordinatePair& maps);

}  // namespace bw::grids
