#pragma once

//   const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
//   bw::Job<Tile> job(options, bw::grid_like(sst, options.resources(), {.ghost = {{"lat", 2}}}));

#include <blockwork/io/variable.hpp>
#include <blockwork/options.hpp>

namespace bw {

// What an analyst says about a grid, by the names of its dimensions.
struct GridChoices {
  // If any is given, the blocks are of near equal size, and the other dimensions have one.
  std::map<std::string, std::int64_t> blocks{};
  std::map<std::string, std::int64_t> ghost{};
  std::vector<std::string> periodic{};
  // The dimension along which the job goes in windows (Job::each_window), if any. Each window gets
  // a few blocks for each worker, as far as they fit in memory.
  std::string windows{};
  // The dimensions that must not be divided if `blocks` is empty. The blocks may then be larger
  // than affordable_block_cells(). The dimension of the windows must not be among them.
  std::vector<std::string> whole{};
  // swap_ghosts takes a north fold for an edge, so a periodic variable whose ghosts would reach
  // across one is refused. Turn this on to accept that (journal/halos-across-the-fold.md).
  bool fold_is_edge = false;
};

// How many cells a block may have, if a worker is to have room for a callback's temporary arrays.
std::int64_t affordable_block_cells(const Resources& resources);

// A grid with the variable's shape. Unless they are given, the blocks follow its chunks as far as
// they can, while there are several for each worker and each is a small part of a worker's memory.
// Throws BadInput for an unknown dimension, and as check_halo_fits (adjacency.hpp) does for ghosts.
Grid grid_like(const Variable& variable, const Resources& resources,
               const GridChoices& choices = {});

// The same for an array from elsewhere. `chunk_boundaries` has, for each axis, the first cell of
// every chunk but the first; or it is empty, if the array can be divided anywhere at no cost.
Grid grid_like(const std::vector<std::string>& dimensions, const Coords& shape,
               const std::vector<std::vector<std::int64_t>>& chunk_boundaries,
               const Resources& resources, const GridChoices& choices = {});

}  // namespace bw
