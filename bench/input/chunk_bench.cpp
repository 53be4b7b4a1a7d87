// The processor time, on one thread, to find and to decode every chunk of a deflated variable.
//
//   chunk_bench FILE.nc VARIABLE

#include <fmt/format.h>
#include <hdf5.h>
#include <isa-l/igzip_lib.h>
#include <libdeflate.h>

#include <blockwork/io/dataset.hpp>
#include <ctime>

#include "io/variable_layout.hpp"

namespace {

// `work` returns whether it succeeded.
void time_each(const char* what, std::int64_t chunks, const auto& work) {
  const std::clock_t start = std::clock();
  for (std::int64_t chunk = 0; chunk < chunks; ++chunk) {
    if (!work(chunk)) throw std::runtime_error(fmt::format("{} failed for chunk {}", what, chunk));
  }
  fmt::print("{},{},{:.4f}\n", what, chunks,
             static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const bw::Variable variable = bw::open({argv[1]}, argv[2]);
  const bw::io::StoredArray& array = *variable.layout().segments[0].array;
  const std::int64_t chunks = array.chunk_counts().product();
  std::vector<bw::io::ChunkLocation> locations(chunks);
  time_each("find by the B-tree", chunks, [&](std::int64_t chunk) {
    return (locations[chunk] = array.locate(chunk)).file != nullptr;
  });
  const hid_t dataset =
      H5Dopen2(H5Fopen(argv[1], H5F_ACC_RDONLY, H5P_DEFAULT), argv[2], H5P_DEFAULT);
  time_each("find by HDF5", chunks, [&](std::int64_t chunk) {
    const bw::Coords first = array.chunk_box(chunk).lower;
    haddr_t offset = 0;
    hsize_t bytes = 0;
    H5Dget_chunk_info_by_coord(dataset, std::vector<hsize_t>(first.begin(), first.end()).data(),
                               nullptr, &offset, &bytes);
    return static_cast<std::int64_t>(offset) == locations[chunk].offset;
  });

  std::vector<std::vector<std::byte>> stored;
  for (const bw::io::ChunkLocation& location : locations) {
    bw::io::StoredArray::read(location, stored.emplace_back(location.bytes));
  }
  std::vector<std::byte> cells(array.decoded_bytes());
  libdeflate_decompressor* inflater = libdeflate_alloc_decompressor();
  time_each("inflate by libdeflate", chunks, [&](std::int64_t chunk) {
    return libdeflate_zlib_decompress(inflater, stored[chunk].data(), stored[chunk].size(),
                                      cells.data(), cells.size(), nullptr) == LIBDEFLATE_SUCCESS;
  });
  time_each("inflate by ISA-L", chunks, [&](std::int64_t chunk) {
    inflate_state state;
    isal_inflate_init(&state);
    state.crc_flag = ISAL_ZLIB;
    state.next_in = reinterpret_cast<std::uint8_t*>(stored[chunk].data());
    state.avail_in = stored[chunk].size();
    state.next_out = reinterpret_cast<std::uint8_t*>(cells.data());
    state.avail_out = cells.size();
    return isal_inflate_stateless(&state) == ISAL_DECOMP_OK && state.total_out == cells.size();
  });
  time_each("inflate and unshuffle", chunks, [&](std::int64_t chunk) {
    array.decode(chunk, stored[chunk], 0, cells);
    return true;
  });
}
