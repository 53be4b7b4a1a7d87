// The input is a file that begins with the object header of a 2-D dataset in chunks of 2 x 3.

#include "input_target.hpp"
#include "io/formats/hdf5_index.hpp"
#include "io/formats/hdf5_new_indexes.hpp"

namespace bw::fuzz {
namespace {

const auto number = little_endian_bytes;
constexpr int spacing = 200;  // between the structures of a seed

std::string node(int level, const std::vector<std::pair<int, int>>& rows_and_addresses) {
  std::string text = "TREE" + number(1, 1) + number(level, 1) +
                     number(rows_and_addresses.size(), 2) + std::string(16, '\xff');
  for (const auto& [row, address] : rows_and_addresses) {
    text += number(24, 4) + number(0, 4) + number(row, 8) + std::string(16, 0) + number(address, 8);
  }
  return text;
}

}  // namespace

std::vector<Bytes> seeds() {
  const std::string layout = "\3\2\3" + number(2 * spacing, 8) + std::string(5, 0);
  const auto version1 = [](int type, const std::string& body) {
    return number(type, 2) + number(body.size(), 2) + number(0, 4) + body;
  };
  const auto version2 = [](int type, const std::string& body) {
    return number(type, 1) + number(body.size(), 2) + number(0, 1) + body;
  };
  const auto continuation = [](int bytes) { return number(spacing, 8) + number(bytes, 8); };
  std::vector<Bytes> files;
  for (const auto& [header, rest] : std::vector<std::pair<std::string, std::string>>{
           {number(1, 8) + number(24, 8) + version1(0x10, continuation(24)), version1(8, layout)},
           {"OHDR\2" + number(0, 1) + number(20, 1) + version2(0x10, continuation(28)),
            "OCHK" + version2(8, layout)}}) {
    std::string file;
    for (std::string part : {header, rest, node(1, {{0, 3 * spacing}, {4, 4 * spacing}}),
                             node(0, {{0, 0}, {2, 24}}), node(0, {{4, 48}})}) {
      part.resize(spacing);
      file += part;
    }
    files.push_back(Bytes::copy_of(file));
  }
  return files;
}

bool parse(const Bytes& input) {
  static std::uint64_t array = 0;  // another each time, since nodes are cached
  ++array;
  const auto file = io::InputFile::open(file_with(input.text()));
  int found = 0;
  const auto look_up_chunks = [&] {
    io::Hdf5Index index = io::find_hdf5_index(*file, 0, 0);
    for (std::int64_t row = 0; row < 4; ++row) {
      if (auto* tree = std::get_if<io::Hdf5BTree>(&index)) {
        tree->max_children = 4;
        found += io::locate_hdf5_chunk(file, *tree, {2, 3}, {row, 0}, array).file ? 1 : 0;
      } else if (auto* newer = std::get_if<io::Hdf5NewIndex>(&index)) {
        newer->strides = {100, 1};
        io::locate_hdf5_chunk(file, *newer, {row, 0}, array);
      }
    }
  };
  return is_taken(look_up_chunks) && found == 3;
}

}  // namespace bw::fuzz
