#include "io/formats/hdf5_index.hpp"

#include <algorithm>
#include <deque>

#include "io/data_type.hpp"
#include "io/index_cache.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t address_bytes = 8;

[[noreturn]] void damaged(const InputFile& file) { file.damaged("its index of chunks is damaged"); }

// Reads little-endian fields from a stretch of the file.
class Fields {
 public:
  // Stops early at the end of the file.
  Fields(const InputFile& file, std::int64_t base, std::uint64_t address, std::uint64_t bytes)
      : file_(file) {
    const auto size = static_cast<std::uint64_t>(std::max<std::int64_t>(file.size() - base, 0));
    if (address >= size) damaged(file);
    text_ = file.read(base + address, std::min(bytes, size - address));
  }

  std::size_t position() const { return position_; }
  std::size_t left() const { return text_.size() - position_; }
  std::string_view take(std::size_t bytes) {
    if (bytes > left()) damaged(file_);
    position_ += bytes;
    return std::string_view(text_).substr(position_ - bytes, bytes);
  }
  std::uint64_t number(std::size_t bytes) { return little_endian(take(bytes)); }

 private:
  const InputFile& file_;
  std::string text_;
  std::size_t position_ = 0;
};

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
  Fields fields(file, base, address, max_prefix_bytes);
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
  return {1, has_creation_order ? 3U : 1U, 4, {{address + fields.position(), bytes}}};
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

// Reads a node of the tree. Nodes have no checksum, so every field that can be checked is checked.
Node read_node(const InputFile& file, const Hdf5BTree& tree, const Coords& chunk_shape,
               std::uint64_t address) {
  const std::int64_t key_bytes = 8 + 8 * (chunk_shape.size() + 1);
  Fields fields(file, tree.base, address,
                8 + 2 * address_bytes + tree.max_children * (key_bytes + address_bytes));
  constexpr std::uint64_t node_of_chunks = 1;
  if (fields.take(4) != "TREE" || fields.number(1) != node_of_chunks) damaged(file);
  Node node{.level = fields.number(1)};
  const std::uint64_t count = fields.number(2);
  fields.take(2 * address_bytes);  // its siblings
  while (node.children.size() < count) {
    Node::Child child;
    child.bytes = fields.number(4);
    child.skipped_codecs = fields.number(4);
    for (int axis = 0; axis < chunk_shape.size(); ++axis) {
      child.first[axis] = fields.number(8);
      if (child.first[axis] % chunk_shape[axis] != 0) damaged(file);
    }
    fields.take(8);  // an offset within a cell
    child.address = fields.number(address_bytes);
    if (child.address > static_cast<std::uint64_t>(file.size())) damaged(file);
    if (!node.children.empty() && node.children.back().first >= child.first) damaged(file);
    node.children.push_back(child);
  }
  if (count == 0 && address != tree.root) damaged(file);
  return node;
}

}  // namespace

std::optional<std::uint64_t> find_btree_root(const InputFile& file, std::int64_t base,
                                             std::uint64_t header_address) {
  constexpr std::uint64_t layout_message = 0x08;
  constexpr std::uint64_t continuation_message = 0x10;
  constexpr std::uint64_t chunked_class = 2;
  constexpr int max_blocks = 4096;  // damage could make a cycle
  ObjectHeader header = read_prefix(file, base, header_address);
  for (int i = 0; i < max_blocks && !header.blocks.empty(); ++i) {
    Fields fields(file, base, header.blocks.front().address, header.blocks.front().bytes);
    header.blocks.pop_front();
    while (fields.left() >= header.type_bytes + 2 + header.flag_bytes) {
      const std::uint64_t type = fields.number(header.type_bytes);
      const std::uint64_t size = fields.number(2);
      fields.take(header.flag_bytes);
      const std::string_view body = fields.take(size);
      if (type == layout_message) {
        if (size < 3 + address_bytes || body[0] != 3 || body[1] != chunked_class) break;
        return little_endian(body.substr(3, address_bytes));
      }
      if (type == continuation_message && size >= 2 * address_bytes) {
        header.blocks.push_back({little_endian(body.substr(0, 8)) + header.signature_bytes,
                                 little_endian(body.substr(8, 8)) - 2 * header.signature_bytes});
      }
    }
  }
  return std::nullopt;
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
    const std::shared_ptr<const Node> node =
        nodes.get(array, address, [&] { return read_node(*file, tree, chunk_shape, address); });
    if (expected_level && node->level != *expected_level) damaged(*file);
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
