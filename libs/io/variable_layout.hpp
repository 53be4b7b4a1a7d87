#pragma once

#include <blockwork/io/variable.hpp>

#include "io/stored_array.hpp"

namespace bw::io {

// The cells of a Variable that one stored array holds.
struct Segment {
  std::shared_ptr<const StoredArray> array;
  Box box;        // in the variable's coordinates
  Coords origin;  // the array's cell that lies at `box.lower`
  Coords axes;    // for each axis of the variable, the array's, or Variable::new_axis

  // Between the two systems of coordinates. The second cuts the result off at `box`.
  Box to_array(const Box& part) const;
  Box from_array(const Box& part) const;
};

// A chunk, and the cells of some box of a Variable that it holds.
struct ChunkPart {
  Chunk chunk;
  Box box;                  // in the variable's coordinates
  std::int64_t offset = 0;  // of the cell at `box.lower` in the decoded chunk, in bytes
  Coords strides;           // along the variable's axes, in bytes

  std::int64_t span_bytes() const;  // from its first cell to the end of its last

  ChunkPart in_whole_chunk() const;  // the same cells, if `chunk` is only a range

  // `cells` points to its first cell, and keeps them all alive.
  ChunkView view(std::shared_ptr<const std::byte> cells, const Encoding& encoding) const;
};

// What a Variable is: a map from its cells to those of stored arrays.
struct VariableLayout {
  const VariableInfo* info = nullptr;
  std::shared_ptr<const FileIndex> first_file;  // which owns `info`
  std::vector<std::string> dimensions;
  Coords shape;
  // They cover the variable once, and lie one after another along `join_axis`. None is empty,
  // unless it is the only one.
  std::vector<Segment> segments;
  int join_axis = 0;

  // These throw std::out_of_range for a box that reaches outside the variable.
  void check_contains(const Box& box) const;
  std::span<const Segment> segments_in(const Box& box) const;
  std::vector<ChunkPart> chunks_in(const Box& box) const;
};

// A view of one file's variable, whose values are converted as they are unpacked.
Variable converted(const Variable& variable, Conversion conversion);

}  // namespace bw::io
