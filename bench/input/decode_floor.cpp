// The processor time that decoding alone needs for a cell of u and v: from stored bytes that are in
// memory, into one buffer that is used again for every chunk. It is the least of three passes.
//
//   decode_floor [--avx2] FILE...

#include <fmt/format.h>

#include <blockwork/detail/simd.hpp>
#include <blockwork/io/dataset.hpp>
#include <ctime>

#include "io/variable_layout.hpp"

namespace {

double ns_for_a_cell(const bw::Variable& variable) {
  const bw::io::StoredArray& array = *variable.layout().segments[0].array;
  std::vector<std::vector<std::byte>> stored;
  for (std::int64_t chunk = 0; chunk < array.chunk_counts().product(); ++chunk) {
    const bw::io::ChunkLocation location = array.locate(chunk);
    bw::io::StoredArray::read(location, stored.emplace_back(location.bytes));
  }
  std::vector<std::byte> room(array.decoded_bytes() + 64);  // The cache's buffers are aligned too.
  const auto cells = std::span(room).subspan(-reinterpret_cast<std::uintptr_t>(room.data()) % 64);
  double seconds = INFINITY;
  for (int pass = 0; pass < 3; ++pass) {
    const std::clock_t start = std::clock();
    for (std::int64_t i = 0; i < std::ssize(stored); ++i) array.decode(i, stored[i], 0, cells);
    seconds = std::min(seconds, static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }
  return 1e9 * seconds / static_cast<double>(variable.box().cells());
}

}  // namespace

int main(int argc, char** argv) {
  if (argc > 1 && argv[1] == std::string_view("--avx2")) {
    using bw::detail::instruction_set;
    instruction_set = std::min(instruction_set, bw::detail::InstructionSet::avx2);
    --argc;
    ++argv;
  }
  for (const char* path : std::span(argv + 1, argc - 1)) {
    fmt::print("{}: {:.2f} ns a cell\n", path,
               ns_for_a_cell(bw::open({path}, "u")) + ns_for_a_cell(bw::open({path}, "v")));
  }
}
