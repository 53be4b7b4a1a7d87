#pragma once

// A Storage has at most four axes, and a field on tiles has five: (time, depth, tile, j, i). So its
// second and third are kept as one axis of planes. Those are numbered chunk by chunk, which leaves
// every chunk a box whose cells are in their stored order. Only code for tiles reads such a
// variable.

#include <array>
#include <blockwork/io/variable.hpp>
#include <span>

#include "base/arithmetic.hpp"

namespace bw::io {

struct FileIndex;
struct Storage;

struct MergedAxes {
  using Pair = std::array<std::int64_t, 2>;

  Pair lengths{};
  Pair object{};  // the cells of what has a key of its own: a chunk, or a shard of chunks
  Pair chunk{};

  std::int64_t objects_along(int axis) const { return divide_up(lengths[axis], object[axis]); }
  std::int64_t plane_of(std::int64_t first, std::int64_t second) const;
  // The place of an object along all five axes.
  std::vector<std::int64_t> unmerged(std::vector<std::int64_t> position) const;
};

// Whether it has five axes, of which none is surplus (description.hpp).
bool has_merged_axes(const VariableInfo& variable);

// For such a variable: set the shapes of a storage to those of one chunk; and then to those of the
// file's chunks, which lie `in_shards` of the shape that was set before. The lengths are along all
// five axes. The second leaves the storage unreadable if they are impossible.
void set_merged_shape(Storage& storage, std::span<const std::int64_t> shape);
void set_merged_chunks(Storage& storage, std::span<const std::int64_t> chunk,
                       bool in_shards = false);

// Makes it unreadable. Call it once the file has been inspected.
void reserve_for_tiles(Storage& storage);
// The index of that variable alone, in which it can be read.
FileIndex with_merged_axes(const FileIndex& file, std::size_t variable);

}  // namespace bw::io
