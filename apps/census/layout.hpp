#pragma once

// How the census divides its work: into blocks, windows of snapshots, and batches of levels. None
// of this but the blocks changes a bit of the catalog. See journal/sliding-census.md.

#include <blockwork/detail/slide.hpp>
#include <blockwork/grid.hpp>
#include <blockwork/options.hpp>
#include <optional>
#include <string>

#include "census/analysis/stages.hpp"
#include "census/criteria.hpp"
#include "census/input/source.hpp"

namespace census {

// What the user has fixed. The rest is chosen.
struct LayoutRequest {
  std::optional<bw::Coords> blocks{};
  std::optional<std::int64_t> window_snapshots{};
  std::optional<std::int64_t> batch_levels{};
};

struct Layout {
  bw::Grid grid;
  Stages stages;
  // A block reads, smooths and labels this many of its levels at a time, in all its snapshots.
  std::int64_t batch_levels = 1;
  std::int64_t batches = 1;        // in each window
  std::int64_t batches_ahead = 1;  // that are being read while one is computed
  bw::SlideHints hints{};
  std::uint64_t memory_bytes = 0;                  // an estimate, for each machine
  std::optional<std::uint32_t> cache_megabytes{};  // for --read-cache, if its default will not do
  std::string warning{};  // a line for the user, if chunks have to go through the disk

  // The cells of a block in one batch, which may be none.
  bw::Box batch_of(const bw::Box& bounds, std::int64_t batch) const;
};

// Throws bw::BadInput if the request does not fit the grid, or no layout fits the memory.
Layout choose_layout(const Source& source, const Criteria& criteria, const LayoutRequest& request,
                     const bw::Resources& resources);

}  // namespace census
