#include "io/formats/hdf5_index.hpp"

#include <algorithm>
#include <blockwork/serialize.hpp>
#include <deque>

#include "io/index_cache.hpp"
#include "io/machine_memo.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t address_bytes = hdf5_address_bytes;

// Where an object header's messages are, and how they are framed.
struct ObjectHeader {
  struct Block {
    std::uint64_t address;
    std::uint64_t bytes;
  };
  std::size_t type_bytes = 2;
  std::size_t flag_bytes = 4;
  std::size_t signature_bytes = 0;  // of a continuation block, which has a checksum as large
  std::deque<Block> blocks;
};

ObjectHeader read_prefix(const InputFile& file, std::int64_t base, std::uint64_t address) {
  constexpr std::size_t max_prefix_bytes = 34;
  const std::string prefix = read_hdf5_bytes(file, base, address, max_prefix_bytes);
  Hdf5Fields fields(file, prefix);
  if (fields.take(4) != "OHDR") {  // version 1
    fields.take(4);
    return {.blocks = {{address + 16, fields.number(4)}}};
  }
  fields.take(1);
  const std::uint64_t flags = fields.number(1);
  if ((flags & 0x20) != 0) fields.take(16);  // four times
  if ((flags & 0x10) != 0) fields.take(4);   // limits on attributes
  const std::uint64_t bytes = fields.number(std::size_t{1} << (flags & 3));
  const bool has_creation_order = (flags & 4) != 0;
  return {1, has_creation_order ? 3U : 1U, 4, {{address + prefix.size() - fields.left(), bytes}}};
}

// A node of the tree. Child i holds the chunks from key i on.
struct Node {
  struct Child {
    std::array<std::uint64_t, max_axes> first{};  // in cells
    std::uint64_t address = 0;
    std::uint32_t bytes = 0;
    std::uint32_t skipped_codecs = 0;
  };
  std::uint64_t level = 0;  // the children of level 0 are chunks
  std::vector<Child> children;
};

// From the two parts of a key that are kept as one axis.
std::uint64_t read_plane(const InputFile& file, Hdf5Fields& fields, const MergedAxes& merged) {
  const std::array place{fields.number(8), fields.number(8)};
  for (const int axis : {0, 1}) {
    if (std::cmp_greater_equal(place[axis], merged.lengths[axis]) ||
        place[axis] % merged.chunk[axis] != 0)
      damaged_index(file);
  }
  return merged.plane_of(static_cast<std::int64_t>(place[0]), static_cast<std::int64_t>(place[1]));
}

// Reads a node of the tree. Nodes have no checksum, so every field that can be checked is checked.
Node read_node(const InputFile& file, const Hdf5BTree& tree, const Coords& chunk_shape,
               std::uint64_t address) {
  const std::int64_t axes =
      chunk_shape.size() + std::ssize(tree.surplus_axes) + (tree.merged ? 1 : 0);
  const std::int64_t key_bytes = 8 + 8 * (axes + 1);
  const std::string bytes =
      read_hdf5_node(file, tree.base, address,
                     8 + 2 * address_bytes + tree.max_children * (key_bytes + address_bytes));
  Hdf5Fields fields(file, bytes);
  constexpr std::uint64_t node_of_chunks = 1;
  if (fields.take(4) != "TREE" || fields.number(1) != node_of_chunks) damaged_index(file);
  Node node{.level = fields.number(1)};
  const std::uint64_t count = fields.number(2);
  fields.take(2 * address_bytes);  // its siblings
  while (node.children.size() < count) {
    Node::Child child;
    child.bytes = fields.number(4);
    child.skipped_codecs = fields.number(4);
    for (int axis = 0, stored = 0; axis < chunk_shape.size(); ++axis, ++stored) {
      for (; std::ranges::count(tree.surplus_axes, stored) > 0; ++stored) {
        if (fields.number(8) != 0) damaged_index(file);
      }
      child.first[axis] =
          axis == 1 && tree.merged ? read_plane(file, fields, *tree.merged) : fields.number(8);
      if (child.first[axis] % chunk_shape[axis] != 0) damaged_index(file);
    }
    fields.take(8);  // an offset within a cell
    child.address = fields.number(address_bytes);
    if (child.address > static_cast<std::uint64_t>(file.size())) damaged_index(file);
    if (!node.children.empty() && node.children.back().first >= child.first) damaged_index(file);
    node.children.push_back(child);
  }
  if (count == 0 && address != tree.root) damaged_index(file);
  return node;
}

// Empty if the header has none.
std::string read_layout_message(const InputFile& file, std::int64_t base,
                                std::uint64_t header_address) {
  constexpr std::uint64_t layout_message = 0x08;
  constexpr std::uint64_t continuation_message = 0x10;
  constexpr int max_blocks = 4096;  // damage could make a cycle
  ObjectHeader header = read_prefix(file, base, header_address);
  for (int i = 0; i < max_blocks && !header.blocks.empty(); ++i) {
    const std::string bytes =
        read_hdf5_bytes(file, base, header.blocks.front().address, header.blocks.front().bytes);
    Hdf5Fields fields(file, bytes);
    header.blocks.pop_front();
    while (fields.left() >= header.type_bytes + 2 + header.flag_bytes) {
      const std::uint64_t type = fields.number(header.type_bytes);
      const std::uint64_t size = fields.number(2);
      fields.take(header.flag_bytes);
      const std::string_view body = fields.take(size);
      if (type == layout_message) return std::string(body);
      if (type == continuation_message && size >= 2 * address_bytes) {
        header.blocks.push_back({little_endian(body.substr(0, 8)) + header.signature_bytes,
                                 little_endian(body.substr(8, 8)) - 2 * header.signature_bytes});
      }
    }
  }
  return "";
}

// From the rest of a layout message of version 4 or 5.
Hdf5Index read_new_index(Hdf5Fields& fields, std::int64_t base) {
  using enum Hdf5NewIndex::Kind;
  constexpr std::uint64_t single_chunk_is_filtered = 2;
  const std::uint64_t flags = fields.number(1);
  const std::uint64_t sizes = fields.number(1);  // of a chunk along each axis, and of a cell
  const std::uint64_t size_bytes = fields.number(1);
  Hdf5NewIndex index{.base = base, .chunk_bytes = 1};
  for (std::uint64_t i = 0; i < sizes; ++i) index.chunk_bytes *= fields.number(size_bytes);
  index.kind = static_cast<Hdf5NewIndex::Kind>(fields.number(1));
  if (index.kind < single_chunk || index.kind > btree) return {};
  if ((flags & single_chunk_is_filtered) != 0) {
    index.chunk_bytes = fields.number(8);
    index.skipped_codecs = fields.number(4);
  }
  // The index's own header repeats these parameters.
  if (index.kind == fixed_array) fields.take(1);
  if (index.kind == extensible_array) fields.take(5);
  if (index.kind == btree) fields.take(6);
  index.address = fields.address();
  return index;
}

}  // namespace

Hdf5Index find_hdf5_index(const InputFile& file, std::int64_t base, std::uint64_t header) {
  constexpr std::uint64_t chunked_class = 2;
  const std::string message = read_layout_message(file, base, header);
  if (message.size() < 2 || message[1] != chunked_class) return {};
  Hdf5Fields fields(file, std::string_view(message).substr(2));
  if (message[0] == 4 || message[0] == 5) return read_new_index(fields, base);
  if (message[0] != 3) return {};
  fields.take(1);  // the number of axes
  return Hdf5BTree{base, fields.address()};
}

Hdf5Chunks list_hdf5_chunks(const InputFile& file, const Hdf5BTree& tree,
                            const Coords& chunk_shape) {
  Hdf5Chunks chunks;
  for (std::vector unseen{read_node(file, tree, chunk_shape, tree.root)}; !unseen.empty();) {
    const Node node = std::move(unseen.back());
    unseen.pop_back();
    for (const Node::Child& child : node.children) {
      if (node.level == 0) {
        chunks[child.first] = {{},
                               tree.base + static_cast<std::int64_t>(child.address),
                               child.bytes,
                               child.skipped_codecs};
        continue;
      }
      unseen.push_back(read_node(file, tree, chunk_shape, child.address));
      if (unseen.back().level != node.level - 1) damaged_index(file);
    }
  }
  return chunks;
}

ChunkLocation locate_hdf5_chunk(std::shared_ptr<const InputFile> file, const Hdf5BTree& tree,
                                const Coords& chunk_shape, const Coords& position,
                                std::uint64_t array) {
  static auto& nodes = *new IndexCache<Node>(1024);  // of 3 KB each
  std::array<std::uint64_t, max_axes> first{};
  for (int axis = 0; axis < position.size(); ++axis) {
    first[axis] = position[axis] * chunk_shape[axis];
  }
  std::optional<std::uint64_t> expected_level;
  for (std::uint64_t address = tree.root;;) {
    const auto read = [&] { return to_bytes(read_node(*file, tree, chunk_shape, address)); };
    const std::shared_ptr<const Node> node = nodes.get(array, address, [&] {
      return from_bytes<Node>(
          file->is_on_shared_file_system() ? once_on_machine(array, address, read) : read());
    });
    if (expected_level && node->level != *expected_level) damaged_index(*file);
    const auto after = std::ranges::upper_bound(node->children, first, {}, &Node::Child::first);
    if (after == node->children.begin()) return {};
    const Node::Child& child = *std::prev(after);
    if (node->level == 0) {
      if (child.first != first) return {};
      return {std::move(file), tree.base + static_cast<std::int64_t>(child.address), child.bytes,
              child.skipped_codecs};
    }
    address = child.address;
    expected_level = node->level - 1;
  }
}

}  // namespace bw::io
