#pragma once

// How the census divides its grid into blocks.

#include <blockwork/grid.hpp>
#include <blockwork/options.hpp>
#include <optional>

#include "census/input/source.hpp"

namespace census {

// A smaller block spends much of its time on its ghosts and its messages.
inline constexpr std::int64_t min_block_cells = 1 << 17;

// Workers need several blocks each to even out their loads, but make do with fewer where memory
// allows only a few windows.
inline constexpr std::int64_t blocks_per_worker = 4;
inline constexpr std::int64_t min_blocks_per_worker = 2;

// What is known about the windows while the blocks are chosen.
struct WindowLimits {
  std::optional<std::int64_t> given{};  // snapshots, by the user
  // Where memory makes several workers share a window, this gives each of them enough blocks.
  std::int64_t max_block_cells = INT64_MAX;
};

// Both give a grid without ghosts or windows. The first throws bw::BadInput if the blocks do not
// fit the source.
bw::Grid grid_with_blocks(const Source& source, const bw::Coords& blocks);
bw::Grid choose_blocks(const Source& source, const bw::Resources& resources,
                       const WindowLimits& window);

// The first cell of each block along an axis, and then the end of the axis. Blocks that are longer
// than `max_cells` are divided.
std::vector<std::int64_t> edges_along(const bw::Grid& grid, Axis axis,
                                      std::optional<std::int64_t> max_cells = {});
std::int64_t longest_between(std::span<const std::int64_t> edges);

}  // namespace census
