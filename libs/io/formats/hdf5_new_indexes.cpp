// Follows appendix C of the "HDF5 File Format Specification", version 3, and its section on
// version 2 B-trees. Every block of these indexes ends in a checksum.

#include "io/formats/hdf5_new_indexes.hpp"

#include <algorithm>
#include <bit>

#include "io/formats/hdf5_fields.hpp"
#include "io/index_cache.hpp"
#include "io/reorder.hpp"

namespace bw::io {
namespace {

using Number = std::uint64_t;

constexpr Number address_bytes = hdf5_address_bytes;
constexpr Number checksum_bytes = 4;
constexpr Number signature_bytes = 6;                                   // with a version and a type
constexpr Number array_prefix_bytes = signature_bytes + address_bytes;  // the header's address

// Bob Jenkins's lookup3.
std::uint32_t checksum_of(std::string_view bytes) {
  std::array<std::uint32_t, 3> state{};
  state.fill(0xdeadbeef + static_cast<std::uint32_t>(bytes.size()));
  const auto at = [&](int i) -> std::uint32_t& { return state[i % 3]; };
  while (!bytes.empty()) {
    for (std::uint32_t& word : state) {
      word += little_endian(bytes.substr(0, 4));
      bytes.remove_prefix(std::min<std::size_t>(4, bytes.size()));
    }
    int i = 0;
    if (bytes.empty()) {
      for (const int bits : {14, 11, 25, 16, 4, 14, 24}) {
        at(i + 2) = (at(i + 2) ^ at(i + 1)) - std::rotl(at(i + 1), bits);
        ++i;
      }
      break;
    }
    for (const int bits : {4, 6, 8, 16, 19, 4}) {
      at(i) = (at(i) - at(i + 2)) ^ std::rotl(at(i + 2), bits);
      at(i + 2) += at(i + 1);
      ++i;
    }
  }
  return state[2];
}

Number bytes_to_hold(Number value) { return std::max<Number>((std::bit_width(value) + 7) / 8, 1); }
bool has_bit(std::string_view bitmap, Number bit) {
  return (bitmap[bit / 8] & 0x80 >> bit % 8) != 0;
}

// One search for one chunk.
class Search {
 public:
  Search(std::shared_ptr<const InputFile> file, const Hdf5NewIndex& index, Number array)
      : file_(std::move(file)), index_(index), array_(array) {}

  ChunkLocation at(Number address, Number bytes, Number skipped_codecs) const {
    if (address == hdf5_no_address) return {};
    check(std::max(address, bytes) <= static_cast<Number>(file_->size()));
    return {file_, index_.base + static_cast<std::int64_t>(address),
            static_cast<std::int64_t>(bytes), static_cast<std::uint32_t>(skipped_codecs)};
  }

  ChunkLocation in_fixed_array(Number number) {
    Hdf5Fields header = block("FAHD", index_.address, signature_bytes + 2 + 2 * address_bytes);
    entry_bytes_ = header.number(1);
    const Number page_entries = two_to_the(header.number(1));
    const Number entries = header.number(8);
    const Number address = header.address();
    if (address == hdf5_no_address) return {};
    check(number < entries);
    if (entries <= page_entries) {
      return entry_in(block("FADB", address, array_prefix_bytes + entries * entry_bytes_),
                      address_bytes, number);
    }
    const Number bitmap_bytes = (entries - 1) / page_entries / 8 + 1;
    Hdf5Fields data = block("FADB", address, array_prefix_bytes + bitmap_bytes);
    data.address();
    if (!has_bit(data.take(bitmap_bytes), number / page_entries)) return {};
    return entry_in_pages(address + array_prefix_bytes + bitmap_bytes + checksum_bytes, entries,
                          page_entries, number);
  }

  // The first entries are in the index block, and the others in data blocks. These come in groups,
  // which in turn double the size of their blocks and their number. The index block points to the
  // data blocks of the first groups, and to a secondary block for each of the other groups.
  ChunkLocation in_extensible_array(Number number) {
    Hdf5Fields header = block("EAHD", index_.address, signature_bytes + 6 + 7 * address_bytes);
    entry_bytes_ = header.number(1);
    const Number number_bits = header.number(1);
    const Number first_entries = header.number(1);
    const Number min_entries = header.number(1);
    const Number min_pointers = header.number(1);
    const Number page_entries = two_to_the(header.number(1));
    header.take(6 * address_bytes);  // statistics
    const Number address = header.address();
    if (address == hdf5_no_address) return {};
    check(std::has_single_bit(min_entries) && std::has_single_bit(min_pointers));
    const Number direct_groups = 2 * Number(std::countr_zero(min_pointers));
    const Number direct_blocks = 2 * (min_pointers - 1);
    const Number groups = 1 + number_bits - std::countr_zero(min_entries);
    check(groups >= direct_groups && groups <= 64);
    Hdf5Fields root = block("EAIB", address,
                            array_prefix_bytes + first_entries * entry_bytes_ +
                                (direct_blocks + groups - direct_groups) * address_bytes);
    if (number < first_entries) return entry_in(root, address_bytes, number);
    root.take(address_bytes + first_entries * entry_bytes_);

    number -= first_entries;
    const auto blocks_in = [](Number group) { return Number{1} << group / 2; };
    const auto entries_in = [&](Number group) { return min_entries << (group + 1) / 2; };
    Number group = 0;
    for (; number >= blocks_in(group) * entries_in(group); ++group) {
      check(group + 1 < groups);
      number -= blocks_in(group) * entries_in(group);
      root.take(address_bytes * (group < direct_groups ? blocks_in(group) : 1));
    }
    const Number entries = entries_in(group);
    const Number prefix_bytes = array_prefix_bytes + (number_bits + 7) / 8;
    const Number pages = entries > page_entries ? entries / page_entries : 0;
    std::optional<Hdf5Fields> secondary;
    if (group >= direct_groups) {
      const Number at = root.address();
      if (at == hdf5_no_address) return {};
      const Number bitmap_bytes = blocks_in(group) * ((pages + 7) / 8);
      secondary.emplace(
          block("EASB", at, prefix_bytes + bitmap_bytes + blocks_in(group) * address_bytes));
      secondary->take(prefix_bytes - signature_bytes);
      const std::string_view bitmap = secondary->take(bitmap_bytes);
      if (pages > 0 && !has_bit(bitmap, number / page_entries)) return {};
    }
    Hdf5Fields& pointers = secondary ? *secondary : root;
    pointers.take(number / entries * address_bytes);
    const Number data = pointers.address();
    if (data == hdf5_no_address) return {};
    if (pages > 0) {
      return entry_in_pages(data + prefix_bytes + checksum_bytes, entries, page_entries,
                            number % entries);
    }
    return entry_in(block("EADB", data, prefix_bytes + entries * entry_bytes_),
                    prefix_bytes - signature_bytes, number % entries);
  }

  // Inner nodes hold records too: child i has those that come before record i.
  ChunkLocation in_btree(const std::vector<std::int64_t>& position) {
    Hdf5Fields header = block("BTHD", index_.address, signature_bytes + 12 + 2 * address_bytes);
    const Number node_bytes = header.number(4);
    const Number record_bytes = header.number(2);
    Number depth = header.number(2);
    header.take(2);  // when to split and to merge
    Number address = header.address();
    Number count = header.number(2);
    entry_bytes_ = record_bytes - 8 * Number(position.size());
    check(entry_bytes_ < record_bytes && node_bytes > 4 * record_bytes + 64 && depth < 32);

    // A pointer to a child counts the child's records, and if that is no leaf all those beneath it.
    const Number room = node_bytes - signature_bytes - checksum_bytes;
    const Number count_bytes = bytes_to_hold(room / record_bytes);
    std::vector<Number> pointer_bytes{0, address_bytes + count_bytes};  // by depth
    for (Number most = room / record_bytes; pointer_bytes.size() <= depth;) {
      const Number records = (room - pointer_bytes.back()) / (record_bytes + pointer_bytes.back());
      most = (records + 1) * most + records;
      pointer_bytes.push_back(address_bytes + count_bytes + bytes_to_hold(most));
    }

    std::vector<std::int64_t> key(position.size());
    for (; address != hdf5_no_address; --depth) {
      Hdf5Fields node =
          block(depth > 0 ? "BTIN" : "BTLF", address,
                signature_bytes + count * record_bytes + (count + 1) * pointer_bytes[depth]);
      Number before = 0;
      for (Number i = 0; i < count; ++i) {
        const Hdf5Fields entry(*file_, node.take(entry_bytes_));
        for (std::int64_t& along : key) along = std::int64_t(node.number(8));
        if (key == position) return entry_in(entry, 0, 0);
        before += std::ranges::lexicographical_compare(key, position) ? 1 : 0;
      }
      if (depth == 0) break;
      node.take(before * pointer_bytes[depth]);
      address = node.address();
      count = node.number(count_bytes);
    }
    return {};
  }

 private:
  void check(bool holds) const {
    if (!holds) damaged_index(*file_);
  }
  Number two_to_the(Number bits) const {
    check(bits < 32);
    return Number{1} << bits;
  }

  // What lies between a block's signature, if it has one, and its checksum.
  Hdf5Fields block(std::string_view signature, Number address, Number bytes) {
    static auto& blocks = *new IndexCache<std::string>(1024);  // of up to 20 KB each
    const auto& text = *held_.emplace_back(blocks.get(array_, address, [&] {
      check(bytes < static_cast<Number>(file_->size()));
      std::string read = read_hdf5_node(*file_, index_.base, address, bytes + checksum_bytes);
      Hdf5Fields fields(*file_, read);
      const std::uint32_t checksum = checksum_of(fields.take(bytes));
      check(checksum == fields.number(checksum_bytes));
      return read.substr(0, bytes);
    }));
    check(text.size() == bytes && text.starts_with(signature));
    return {*file_, std::string_view(text).substr(signature.empty() ? 0 : signature_bytes)};
  }

  // Only the entry of a filtered chunk has its size and the filters that were skipped.
  ChunkLocation entry_in(Hdf5Fields fields, Number skipped_bytes, Number number) const {
    fields.take(skipped_bytes + number * entry_bytes_);
    const Number address = fields.address();
    if (entry_bytes_ == address_bytes) return at(address, index_.chunk_bytes, 0);
    const Number bytes = fields.number(entry_bytes_ - address_bytes - 4);
    return at(address, bytes, fields.number(4));
  }

  ChunkLocation entry_in_pages(Number first_page, Number entries, Number page_entries,
                               Number number) {
    const Number page = number / page_entries;
    const Number address = first_page + page * (page_entries * entry_bytes_ + checksum_bytes);
    const Number bytes = std::min(page_entries, entries - page * page_entries) * entry_bytes_;
    return entry_in(block("", address, bytes), 0, number % page_entries);
  }

  std::shared_ptr<const InputFile> file_;
  const Hdf5NewIndex& index_;
  Number array_;
  Number entry_bytes_ = 0;
  std::vector<std::shared_ptr<const std::string>> held_;
};

}  // namespace

ChunkLocation locate_hdf5_chunk(std::shared_ptr<const InputFile> file, const Hdf5NewIndex& index,
                                const Coords& position, std::uint64_t array) {
  using enum Hdf5NewIndex::Kind;
  if (index.address == hdf5_no_address) return {};
  Number number = 0;
  for (int axis = 0; axis < position.size(); ++axis) {
    number += Number(position[axis]) * Number(index.strides[axis]);
  }
  Search search(std::move(file), index, array);
  switch (index.kind) {
    case single_chunk:
    case implicit:
      return search.at(index.address + number * index.chunk_bytes, index.chunk_bytes,
                       index.skipped_codecs);
    case fixed_array:
      return search.in_fixed_array(number);
    case extensible_array:
      return search.in_extensible_array(number);
    default:
      std::vector<std::int64_t> key(position.begin(), position.end());
      for (const int axis : index.surplus_axes) key.insert(key.begin() + axis, 0);
      return search.in_btree(index.merged ? index.merged->unmerged(key) : key);
  }
}

}  // namespace bw::io
