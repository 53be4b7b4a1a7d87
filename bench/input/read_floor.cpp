// The least that reading an input can cost: each chunk of u and v is read once and inflated once,
// with no unshuffling. Finding the chunks is not timed. It prints its figures as JSON.
//
//   read_floor read|libdeflate|isal|zstd THREADS FILE [THE SAME FILE ON SLOW STORAGE]
//
// The file may be a Zarr store.

#include <fcntl.h>
#include <fmt/format.h>
#include <isa-l/igzip_lib.h>
#include <libdeflate.h>
#include <unistd.h>
#include <zstd.h>

#include <algorithm>
#include <atomic>
#include <blockwork/io/dataset.hpp>
#include <chrono>
#include <thread>

#include "io/variable_layout.hpp"

namespace {

struct Extent {
  std::string path;  // within a store, or else empty
  std::int64_t offset = 0;
  std::int64_t stored_bytes = 0;
  std::int64_t decoded_bytes = 0;
};

std::vector<Extent> find_chunks(const std::string& path) {
  std::vector<Extent> chunks;
  for (const char* name : {"u", "v"}) {
    const bw::Variable variable = bw::open({path}, name);
    for (const bw::io::ChunkPart& part : variable.layout().chunks_in(variable.box())) {
      const bw::io::Chunk& chunk = part.chunk;
      const bw::io::ChunkLocation location = chunk.array->locate(chunk.index);
      chunks.push_back({location.file->path().substr(path.size()), location.offset, location.bytes,
                        chunk.decoded_bytes()});
    }
  }
  std::ranges::stable_sort(chunks, {}, &Extent::offset);
  return chunks;
}

class Reader {
 public:
  Reader(int file, std::string_view codec) : file_(file), codec_(codec) {}
  ~Reader() { libdeflate_free_decompressor(inflater_); }

  bool read(const Extent& chunk) {
    if (std::ssize(in_) < chunk.stored_bytes) in_.resize(chunk.stored_bytes * 9 / 8);
    const int file = chunk.path.empty() ? file_ : openat(file_, &chunk.path[1], O_RDONLY);
    const ssize_t bytes = pread(file, in_.data(), chunk.stored_bytes, chunk.offset);
    if (file != file_) close(file);
    if (bytes != chunk.stored_bytes) return false;
    if (codec_ == "read") return true;
    out_.resize(chunk.decoded_bytes);
    if (codec_ == "zstd") {
      return ZSTD_decompress(out_.data(), out_.size(), in_.data(), chunk.stored_bytes) ==
             out_.size();
    }
    if (codec_ == "isal") return inflate_with_isal(chunk);
    return libdeflate_zlib_decompress(inflater_, in_.data(), chunk.stored_bytes, out_.data(),
                                      out_.size(), nullptr) == LIBDEFLATE_SUCCESS;
  }

 private:
  bool inflate_with_isal(const Extent& chunk) {
    inflate_state state;
    isal_inflate_init(&state);
    state.crc_flag = ISAL_ZLIB;
    state.next_in = in_.data();
    state.avail_in = chunk.stored_bytes;
    state.next_out = out_.data();
    state.avail_out = out_.size();
    return isal_inflate_stateless(&state) == ISAL_DECOMP_OK && state.total_out == out_.size();
  }

  int file_;
  std::string_view codec_;
  libdeflate_decompressor* inflater_ = libdeflate_alloc_decompressor();
  std::vector<std::uint8_t> in_;
  std::vector<std::uint8_t> out_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 4) return 2;
  const std::vector<Extent> chunks = find_chunks(argv[3]);

  const auto start = std::chrono::steady_clock::now();
  const int file = open(argv[argc - 1], O_RDONLY);
  std::atomic<std::size_t> next = 0;
  std::atomic<std::size_t> failures = 0;
  std::vector<std::jthread> threads;
  for (int i = std::stoi(argv[2]); i > 0; --i) {
    threads.emplace_back([&] {
      Reader reader(file, argv[1]);
      for (std::size_t at = next++; at < chunks.size(); at = next++)
        failures += !reader.read(chunks[at]);
    });
  }
  threads.clear();
  const std::chrono::duration<double> seconds = std::chrono::steady_clock::now() - start;

  Extent total;
  for (const Extent& chunk : chunks) {
    total.stored_bytes += chunk.stored_bytes;
    total.decoded_bytes += chunk.decoded_bytes;
  }
  fmt::print(R"({{"seconds": {}, "stored_bytes": {}, "decoded_bytes": {}}})"
             "\n",
             seconds.count(), total.stored_bytes, total.decoded_bytes);
  if (failures > 0) fmt::print(stderr, "{} of {} chunks failed\n", failures.load(), chunks.size());
  return failures > 0 || chunks.empty() ? 1 : 0;
}
