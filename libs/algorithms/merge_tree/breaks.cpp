// Where the merge tree of a Variable ends, by the coordinates in its files.

#include <blockwork/algorithms/persistence.hpp>
#include <blockwork/io/map_layout.hpp>

namespace bw {

void detail::add_breaks_of(const Variable& variable, const Grid& grid,
                           PersistenceOptions& options) {
  add_holes(options.breaks, variable, grid);
  const MapLayout maps = checked_map_layout(variable, grid, options.fold_is_edge);
  maps.add_holes(options.breaks, grid.cells.size());
  if (!maps.fold) return;
  throw BadInput(
      "a merge tree does not go on across this grid's north fold: to take that for an edge, give "
      "`fold_is_edge`");
}

}  // namespace bw
