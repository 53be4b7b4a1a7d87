#pragma once

// Joins the components of several blocks, which is a collector's work. Its cost grows with the
// number of components, and not with the number of cells.

#include <blockwork/algorithms/connected_components.hpp>

namespace bw::components {

// A face, an edge or a corner that two blocks share. On a periodic axis a block may share one with
// itself.
struct Border {
  BlockId from;
  BlockId to;
  std::uint32_t direction = 0;  // the step between them, as an index into Settings::directions
};

// The side of a border that the step leaves. The components that lie on it are numbered, and each
// number is called a port. The ports stay the same while components are joined and renumbered.
struct Exit {
  Border border;
  std::vector<std::uint32_t> components;  // by port
};

// The side of a border that the step reaches, and which ports its components touch.
struct Entry {
  struct Contact {
    std::uint32_t port = 0;
    std::uint32_t component = 0;
  };
  Border border;
  std::vector<Contact> contacts;
};

// Components of a block or of a group of blocks, and how they continue outside it.
struct Part {
  std::vector<Component> components;
  Bytes measures;
  std::vector<Exit> exits;
  std::vector<Entry> entries;
};

// What became of each component of the parts that were joined: the index of a region; or the number
// of regions plus the index of an open component; or `none`, if it was too small.
struct Renumbering {
  std::vector<std::uint32_t> part_starts{0};
  std::vector<std::uint32_t> numbers;

  std::span<const std::uint32_t> of_part(std::size_t part) const {
    return {numbers.data() + part_starts[part], numbers.data() + part_starts[part + 1]};
  }
};

struct Joined {
  RegionTable complete;
  Part open;  // the components that may continue outside the group
  Renumbering renumbering;
};

// Joins the parts that make up a group, across the borders whose two blocks are both `inside` it.
Joined join_parts(std::vector<Part> parts, const std::function<bool(BlockId)>& inside,
                  std::int64_t min_cells, const Regroup& regroup);

// The id of the region of each of one part's components, given those of the open components.
std::vector<std::int64_t> labels_of_part(const Renumbering& renumbering, std::size_t part,
                                         std::span<const Component> regions,
                                         std::span<const std::int64_t> open_labels);

}  // namespace bw::components
