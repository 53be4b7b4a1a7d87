#pragma once

// Divides a job's grid into the chunks of an output field, which are all of one shape. Where the
// blocks allow it, each chunk lies in one block. Otherwise it is put together by its owner: the
// block that has its middle cell. No chunk reaches into two windows.

#include <blockwork/links.hpp>
#include <functional>
#include <optional>

namespace bw::io {

class ChunkGrid {
 public:
  // With `keeps_axes_whole`, an axis that the blocks leave whole is the last to be divided.
  ChunkGrid(Decomposition decomposition, std::int64_t max_chunk_cells,
            bool keeps_axes_whole = false);

  // Makes each chunk span as many whole chunks of the present shape as that limit allows.
  void join_chunks(std::int64_t max_chunk_cells);
  // Any shape will do that has one position along the axis of the windows.
  void set_chunk_shape(const Coords& shape);

  const Decomposition& decomposition() const { return decomposition_; }
  const Coords& chunk_shape() const { return chunk_; }
  const Coords& counts() const { return counts_; }  // along each axis
  std::int64_t chunk_count() const { return counts_.product(); }

  // Chunks are numbered in C order.
  Coords position(std::int64_t chunk) const;
  Box extent(std::int64_t chunk) const;  // may reach past the end of the grid
  Box bounds(std::int64_t chunk) const;  // the cells of it that the grid has
  BlockId owner(std::int64_t chunk) const;
  void for_each_chunk_in(const Box& box, const std::function<void(std::int64_t)>& visit) const;

  // From each block to the owners of its cells, itself included. Nothing if no chunk is shared.
  std::optional<Links> links() const;

 private:
  Decomposition decomposition_;
  Coords chunk_;
  Coords counts_;
  bool has_shared_chunks_ = false;
};

// Copies the cells of `part` between two arrays in C order, which cover these boxes.
void copy_cells(const Box& part, const Box& from_box, const std::byte* from, const Box& to_box,
                std::byte* to, std::size_t cell_bytes);

}  // namespace bw::io
