#include "census/analysis/ghosts.hpp"

#include <algorithm>

#include "census/analysis/tears.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Cells of one block that lie in another's ghost layer.
struct Strip {
  Rect rect;
  Rect ghosts;  // where they lie for that one, which differs across the seam or the fold
  Patch::Kind kind = Patch::Kind::beside;       // Across the fold they come in reverse order.
  const bw::detail::TilePatch* turn = nullptr;  // if that one's tile lies another way round
};

// A message has a patch for each snapshot and strip. Each is this, and then u and v.
struct PatchHeader {
  std::int32_t snapshot = 0;  // of those of the box
  Patch::Kind kind{};
  Rect rect;
};

std::size_t component_bytes(const bw::Box& box, const Rect& rect) {
  return (box.upper[depth_axis] - box.lower[depth_axis]) * rect.cells() * sizeof(float);
}

// A wide ghost layer may go around a periodic axis several times.
void add_strips(const bw::Decomposition& decomposition, bw::BlockId from, bw::BlockId to,
                bool only_seam, std::vector<Strip>& strips) {
  const bw::Grid& grid = decomposition.grid();
  const std::int64_t around = grid.cells[x_axis];
  const std::int64_t turns = grid.periodic[x_axis] ? divide_up(grid.ghost[x_axis], around) : 0;
  const bw::Box owned = decomposition.bounds(from);
  const bw::Box ghost_bounds = decomposition.ghost_bounds(to);
  for (std::int64_t shift = -turns * around; shift <= turns * around; shift += around) {
    bw::Box wanted = ghost_bounds;
    wanted.lower[x_axis] -= shift;
    wanted.upper[x_axis] -= shift;
    const bw::Box common = owned.intersect(wanted);
    if (common.cells() > 0 && (shift != 0 || (from != to && !only_seam))) {
      strips.push_back({Rect::of(common), Rect::of(common)});
      strips.back().ghosts.first_column += shift;
    }
  }
}

// A block also gets its own points as ghosts, where they repeat others.
void add_strips_across(const bw::Fold& fold, const bw::Decomposition& decomposition,
                       bw::BlockId from, bw::BlockId to, std::vector<Strip>& strips) {
  const Rect owned = Rect::of(decomposition.bounds(from));
  for (const bw::Fold::Part& part :
       fold.repeats_in(Rect::of(decomposition.ghost_bounds(to)).box())) {
    const bw::Box common = part.cells.intersect(owned.box());
    if (common.cells() == 0) continue;
    const auto lower = [&](int axis) {
      return part.points.lower[axis] + part.cells.upper[axis] - common.upper[axis];
    };
    const bw::Coords shape = common.shape();
    strips.push_back({{common.lower[0], common.lower[1], shape[0], shape[1]},
                      {lower(0), lower(1), shape[0], shape[1]},
                      Patch::Kind::across_fold});
  }
}

enum class Linked : std::uint8_t { targets, sources };

// Adds the blocks that need any cell of `block` across the fold, or those whose cells it needs.
void add_linked_across(const bw::Fold& fold, const bw::Decomposition& decomposition,
                       bw::BlockId block, Linked which, std::vector<bw::BlockId>& linked) {
  const bw::Grid& grid = decomposition.grid();
  bw::Coords at = decomposition.position(block);
  for (at[y_axis] = grid.blocks[y_axis]; at[y_axis]-- > 0;) {
    for (at[x_axis] = 0; at[x_axis] < grid.blocks[x_axis]; ++at[x_axis]) {
      const bw::BlockId other = decomposition.block_at(at);
      const bw::BlockId from = which == Linked::targets ? block : other;
      const bw::BlockId to = which == Linked::targets ? other : block;
      const std::int64_t first_twin_row =
          fold.row_sum + 1 - decomposition.bounds(from).upper[y_axis];
      if (decomposition.ghost_bounds(to).upper[y_axis] <= first_twin_row) return;
      std::vector<Strip> strips;
      add_strips_across(fold, decomposition, from, to, strips);
      if (!strips.empty()) linked.push_back(other);
    }
  }
}

void reverse_each_level(const bw::Box& box, const RectCopy& copy) {
  using Cell = std::array<std::byte, sizeof(float)>;  // A message need not be aligned.
  for (std::byte* const component : copy.out) {
    auto* level = reinterpret_cast<Cell*>(component);
    for (std::int64_t k = 0; k < box.shape()[depth_axis]; ++k, level += copy.rect.cells())
      std::reverse(level, level + copy.rect.cells());
  }
}

// What a block on tiles needs of others, and around a tear also of itself.
std::vector<bw::detail::TileRoutes::Wanted> wanted_on_tiles(const bw::detail::TileMap& map,
                                                            std::int64_t width, bool has_margin,
                                                            const bw::Box& own) {
  const Rect rect = Rect::of_plane(own);
  std::vector<bw::detail::TileRoutes::Wanted> wanted;
  for (const auto& patch :
       map.unfold(map.tile_of(rect.first_row), rect.widened(width).box()).patches)
    wanted.push_back({patch, static_cast<int>(Patch::Kind::beside)});
  if (has_margin) wanted.erase(wanted.begin());  // which is of its own tile
  for (const bw::Box& cells : Tears(map, rect, width).sources())
    wanted.push_back({{cells}, static_cast<int>(Patch::Kind::around_tear)});
  return wanted;
}

void add_strips_on_tiles(const bw::detail::TileRoutes& routes, bw::BlockId from, bw::BlockId to,
                         std::vector<Strip>& strips) {
  for (const auto& route : routes.from(from)) {
    const auto kind = static_cast<Patch::Kind>(route.kind);
    const bool has_it = from == to && kind == Patch::Kind::beside && route.patch.is_in_place();
    if (route.to != routes.place_of(to) || has_it) continue;
    strips.push_back({Rect::of_plane(route.patch.cells()), Rect::of_plane(route.patch.points), kind,
                      route.patch.is_turned() ? &route.patch : nullptr});
  }
}

void turn_each_level(const bw::Box& box, const RectCopy& copy, const bw::detail::TilePatch& turn) {
  const Rect points = Rect::of_plane(turn.points);
  const auto place_of = [&](const std::array<std::int64_t, 2>& step) {
    return step[0] * copy.rect.columns + step[1];
  };
  const std::int64_t first = place_of(turn.cell_at(points.first_row, points.first_column)) -
                             place_of({copy.rect.first_row, copy.rect.first_column});
  std::vector<float> cells(points.cells());
  for (std::byte* out : copy.out) {
    for (std::int64_t k = 0; k < box.shape()[depth_axis]; ++k) {
      std::memcpy(cells.data(), out, cells.size() * sizeof(float));
      for (std::int64_t j = 0; j < points.rows; ++j) {
        for (std::int64_t i = 0; i < points.columns; ++i, out += sizeof(float))
          std::memcpy(out, &cells[first + j * place_of(turn.down) + i * place_of(turn.along)],
                      sizeof(float));
      }
    }
  }
}

// The positions along `axis` of the blocks within the ghost layer of the one at `position`.
std::vector<std::int64_t> positions_near(const bw::Decomposition& decomposition, Axis axis,
                                         std::int64_t position) {
  const bw::Grid& grid = decomposition.grid();
  bw::Coords place{0, 0, 0, 0};
  place[axis] = position;
  const bw::Box wide = decomposition.ghost_bounds(decomposition.block_at(place));
  std::vector<std::int64_t> positions;
  for (std::int64_t i = wide.lower[axis]; i < wide.upper[axis]; ++i) {
    if (!grid.periodic[axis] && (i < 0 || i >= grid.cells[axis])) continue;
    place[axis] = i;
    const std::int64_t owner = decomposition.position(decomposition.owner(place))[axis];
    if (std::ranges::find(positions, owner) == positions.end()) positions.push_back(owner);
  }
  return positions;
}

}  // namespace

GhostRoutes GhostRoutes::of(const bw::Decomposition& decomposition, const Source& source) {
  GhostRoutes routes{source.has_margin(), source.axes().fold()};
  if (const bw::detail::TileMap* map = source.axes().tile_map()) {
    routes.on_tiles = std::make_shared<bw::detail::TileRoutes>(
        decomposition, std::bind_front(wanted_on_tiles, *map, decomposition.grid().ghost[x_axis],
                                       routes.only_seam));
  }
  return routes;
}

bw::Links ghost_links(const bw::Decomposition& decomposition, const GhostRoutes& routes) {
  const bool only_seam = routes.only_seam;
  const bw::Grid& grid = decomposition.grid();
  const bw::Bytes identity =
      bw::to_bytes(std::string("census ghosts"), grid, only_seam, routes.fold);
  if (const auto& tiles = routes.on_tiles) {
    return bw::Links::by_rule(
        decomposition.block_count(),
        {identity, std::bind_front(&bw::detail::TileRoutes::targets_of, tiles),
         std::bind_front(&bw::detail::TileRoutes::sources_of, tiles)});
  }
  std::array<std::vector<std::vector<std::int64_t>>, bw::max_axes> near;
  for (const Axis axis : {y_axis, x_axis}) {
    for (std::int64_t position = 0; position < grid.blocks[axis]; ++position) {
      near[axis].push_back(positions_near(decomposition, axis, position));
    }
  }
  // The links are mutual, except across the fold.
  const auto linked = [=](Linked which, bw::BlockId block) {
    const bw::Coords at = decomposition.position(block);
    std::vector<bw::BlockId> targets;
    for (const std::int64_t j : near[y_axis][at[y_axis]]) {
      for (const std::int64_t i : near[x_axis][at[x_axis]]) {
        targets.push_back(decomposition.block_at({at[time_axis], at[depth_axis], j, i}));
      }
    }
    std::erase_if(targets, [&](bw::BlockId to) {
      std::vector<Strip> strips;
      if (only_seam) add_strips(decomposition, block, to, only_seam, strips);
      return only_seam && strips.empty();
    });
    if (routes.fold) add_linked_across(*routes.fold, decomposition, block, which, targets);
    return targets;
  };
  return bw::Links::by_rule(
      decomposition.block_count(),
      {identity, std::bind_front(linked, Linked::targets),
       routes.fold ? std::bind_front(linked, Linked::sources) : bw::Links::TargetsOf()});
}

void send_ghosts(const bw::Box& box,
                 const std::function<std::unique_ptr<Reader>(std::int64_t)>& open,
                 const GhostRoutes& routes, const bw::Block& block,
                 bw::Outbox<GhostMessage>& outbox) {
  if (box.cells() == 0) return;
  const std::int64_t snapshots = box.shape()[time_axis];
  const auto patch_bytes = [&](const Strip& strip) {
    return sizeof(PatchHeader) + 2 * component_bytes(box, strip.rect);
  };
  std::vector<Strip> strips;
  std::vector<std::byte*> places;  // of each strip's next patch
  strips.reserve(outbox.links().size());
  places.reserve(outbox.links().size());
  for (const bw::BlockId to : outbox.links()) {
    routes.on_tiles ? add_strips_on_tiles(*routes.on_tiles, block.id(), to, strips)
                    : add_strips(block.decomposition(), block.id(), to, routes.only_seam, strips);
    if (routes.fold) add_strips_across(*routes.fold, block.decomposition(), block.id(), to, strips);
    const std::span added = std::span(strips).subspan(places.size());
    if (added.empty()) continue;
    std::size_t bytes = 0;
    for (const Strip& strip : added) bytes += snapshots * patch_bytes(strip);
    std::byte* next = outbox.make(to, bytes).data();
    for (const Strip& strip : added)
      places.push_back(std::exchange(next, next + snapshots * patch_bytes(strip)));
  }
  if (strips.empty()) return;
  for (std::int64_t t = box.lower[time_axis]; t < box.upper[time_axis]; ++t) {
    std::vector<RectCopy> copies(strips.size());
    for (std::size_t i = 0; i < strips.size(); ++i) {
      const PatchHeader header{static_cast<std::int32_t>(t - box.lower[time_axis]), strips[i].kind,
                               strips[i].ghosts};
      std::memcpy(places[i], &header, sizeof header);
      std::byte* const u = places[i] + sizeof header;
      copies[i] = {strips[i].rect, {u, u + component_bytes(box, header.rect)}};
      places[i] += patch_bytes(strips[i]);
    }
    copy_rects(*open(t), box, copies);
    for (std::size_t i = 0; i < strips.size(); ++i) {
      if (strips[i].kind == Patch::Kind::across_fold) reverse_each_level(box, copies[i]);
      if (strips[i].turn != nullptr) turn_each_level(box, copies[i], *strips[i].turn);
    }
  }
}

std::vector<std::vector<Patch>> receive_ghosts(const bw::Box& box, bw::Inbox<GhostMessage>& inbox) {
  constexpr std::size_t usual_patches = 8;
  std::vector<std::vector<Patch>> snapshots(box.shape()[time_axis]);
  for (std::vector<Patch>& patches : snapshots) patches.reserve(usual_patches);
  for (const auto [from, message] : inbox) {
    for (const std::byte* next = message.data(); next < message.data() + message.size();) {
      PatchHeader header;
      std::memcpy(&header, next, sizeof header);
      const std::byte* const u = next + sizeof header;
      const std::size_t bytes = component_bytes(box, header.rect);
      snapshots.at(header.snapshot).push_back({header.rect, {u, u + bytes}, header.kind});
      next = u + 2 * bytes;
    }
  }
  return snapshots;
}

}  // namespace census
