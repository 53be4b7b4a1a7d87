#include <blockwork/detail/tile_map.hpp>

#include "layout/axis.hpp"

namespace bw::detail {

TileRoutes::TileRoutes(const Decomposition& decomposition,
                       const std::function<std::vector<Wanted>(const Box&)>& wanted_by)
    : places_(decomposition.blocks().end()[-2] * decomposition.blocks().end()[-1]),
      to_(places_),
      from_(places_) {
  const Axis rows(decomposition.grid(), decomposition.axes() - 2);
  const Axis columns(decomposition.grid(), decomposition.axes() - 1);
  const std::int64_t across = decomposition.blocks().end()[-1];
  const auto bounds_at = [&](std::int64_t j, std::int64_t i) {
    return Box{{rows.lower(j), columns.lower(i)}, {rows.upper(j), columns.upper(i)}};
  };
  for (std::uint32_t to = 0; to < places_; ++to) {
    for (const auto& [patch, kind] : wanted_by(bounds_at(to / across, to % across))) {
      const Box cells = patch.cells();
      for (std::int64_t j = rows.owner(cells.lower[0]); j <= rows.owner(cells.upper[0] - 1); ++j) {
        for (std::int64_t i = columns.owner(cells.lower[1]); i <= columns.owner(cells.upper[1] - 1);
             ++i) {
          const Route route{static_cast<std::uint32_t>(j * across + i), to,
                            patch.with_cells(bounds_at(j, i)), kind};
          to_[to].push_back(route);
          from_[route.from].push_back(route);
        }
      }
    }
  }
}

std::vector<BlockId> TileRoutes::sources_of(BlockId block) const {
  std::vector<BlockId> sources;
  for (const Route& route : to(block)) sources.push_back(block_at(route.from, block));
  return sources;
}

std::vector<BlockId> TileRoutes::targets_of(BlockId block) const {
  std::vector<BlockId> targets;
  for (const Route& route : from(block)) targets.push_back(block_at(route.to, block));
  return targets;
}

}  // namespace bw::detail
