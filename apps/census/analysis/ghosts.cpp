#include "census/analysis/ghosts.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {
namespace {

// Cells of one block that lie in another's ghost layer. Across the seam of a periodic axis, `shift`
// is added to their columns.
struct Strip {
  Rect rect;
  std::int64_t shift = 0;
};

// A message has a patch for each snapshot and strip. Each is this, and then u and v.
struct PatchHeader {
  std::int64_t snapshot = 0;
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
    if (common.cells() > 0 && (shift != 0 || (from != to && !only_seam)))
      strips.push_back({Rect::of(common), shift});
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

bw::Links ghost_links(const bw::Decomposition& decomposition, bool only_seam) {
  const bw::Grid& grid = decomposition.grid();
  std::array<std::vector<std::vector<std::int64_t>>, bw::max_axes> near;
  for (const Axis axis : {y_axis, x_axis}) {
    for (std::int64_t position = 0; position < grid.blocks[axis]; ++position) {
      near[axis].push_back(positions_near(decomposition, axis, position));
    }
  }
  return {decomposition.block_count(), [&](bw::BlockId block) {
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
            return targets;
          }};
}

void send_ghosts(const bw::Box& box,
                 const std::function<std::unique_ptr<Reader>(std::int64_t)>& open, bool only_seam,
                 const bw::Block& block, bw::Outbox<GhostMessage>& outbox) {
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
    add_strips(block.decomposition(), block.id(), to, only_seam, strips);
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
      PatchHeader header{t, strips[i].rect};
      header.rect.first_column += strips[i].shift;
      std::memcpy(places[i], &header, sizeof header);
      std::byte* const u = places[i] + sizeof header;
      copies[i] = {strips[i].rect, {u, u + component_bytes(box, header.rect)}};
      places[i] += patch_bytes(strips[i]);
    }
    copy_rects(*open(t), box, copies);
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
      snapshots.at(header.snapshot - box.lower[time_axis]).push_back({header.rect, {u, u + bytes}});
      next = u + 2 * bytes;
    }
  }
  return snapshots;
}

}  // namespace census
