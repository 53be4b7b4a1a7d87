#pragma once

#include <blockwork/bytes.hpp>
#include <blockwork/grid.hpp>
#include <blockwork/io/encoding.hpp>
#include <memory>
#include <span>

#include "io/input_file.hpp"
#include "io/units.hpp"

namespace bw::io {

struct FileIndex;
struct Storage;
class Stretch;
struct Supplier;

// Where the stored bytes of a chunk are.
struct ChunkLocation {
  std::shared_ptr<const InputFile> file;  // null if the chunk is not stored as such
  std::int64_t offset = 0;
  std::int64_t bytes = 0;
  std::uint32_t skipped_codecs = 0;  // HDF5 may leave out a filter for one chunk: a bit for each
};

// One variable of one file, as a regular grid of chunks that are numbered in C order. Uncompressed
// variables are presented as chunks of whole rows, of a few megabytes at most.
//
// Any thread may use it. It fails as an InputFile does.
class StoredArray {
 public:
  // The conversion follows unpacking, as part of encoding().
  StoredArray(std::shared_ptr<const FileIndex> file, std::size_t variable,
              Conversion conversion = {});

  // Identifies the variable and the opening of its file. It is the same on every machine of a job.
  std::uint64_t id() const { return id_; }
  const FileIndex& file() const { return *file_; }
  std::size_t variable() const { return variable_; }  // its place in the file
  const std::shared_ptr<const FileIndex>& shared_file() const { return file_; }
  // In a Stretch, each file may have another scale, offset and valid range than this. The next two
  // are of the file that holds a chunk, and the first of them may have to inspect that.
  const Encoding& encoding() const { return encoding_; }
  const Encoding& encoding_of(std::int64_t chunk) const;
  const std::string& path_of(std::int64_t chunk) const;
  const Coords& shape() const { return shape_; }

  const Coords& chunk_shape() const { return chunk_shape_; }
  const Coords& chunk_counts() const { return chunk_counts_; }  // along each axis
  std::int64_t chunk_at(const Coords& cell) const;
  std::vector<std::int64_t> chunks_in(const Box& box) const;  // rising
  Box chunk_box(std::int64_t chunk) const;                    // cut off at the array's edges

  // A decoded chunk holds its encoded cells in C order, with these strides in bytes. A chunk at the
  // edge has the same strides, and may take up to decoded_bytes() too.
  const Coords& strides() const { return strides_; }
  std::int64_t decoded_bytes() const { return chunk_shape_[0] * strides_[0]; }

  // False if the stored bytes are the cells themselves, so that load() reads straight into `out`.
  bool is_compressed() const;
  // True if the cells came with the file's header. Then load() does no I/O.
  bool is_in_memory() const;
  // Null unless its cells come from one (supplied_file.hpp). Then no chunk can be located or
  // loaded.
  const Supplier* supplier() const { return supplier_; }
  // True if they must come from an object store or a web server.
  bool is_remote() const;
  // The object that holds a chunk, as a number, and how many chunks and cells one holds at most.
  std::int64_t object_of(std::int64_t chunk) const;
  std::int64_t chunks_in_an_object() const;
  Coords object_shape() const;
  bool has_shards() const;  // Then each object begins or ends with the index of its chunks.
  const Stretch* stretch() const { return stretch_; }  // if its chunks are in presumed files
  // Whether locate() may need a request.
  bool asks_store_to_locate() const;
  // False for a Zarr array, whose chunks are files.
  bool is_in_one_file() const;
  // Whether it is known that all machines read it from the same server. It may open the file.
  bool is_on_shared_file_system() const noexcept;

  // Throws if its file has changed. Of a Zarr array it looks only at the metadata, and of
  // references also at the files that hold this box.
  void check_unchanged(const Box& box) const;
  // The same array under a new id, so that nothing is known of its chunks, not even from a listing.
  std::shared_ptr<const StoredArray> afresh() const;

  // Locates, reads and decodes a chunk into `out`, which has decoded_bytes(). Returns the file that
  // it was in, if any.
  std::shared_ptr<const InputFile> load(std::int64_t chunk, std::span<std::byte> out) const;
  // Has no file unless the chunk's cells lie in one exactly as load() would give them.
  ChunkLocation locate_cells(std::int64_t chunk) const;
  // Some bytes of a decoded chunk. If it can, it reads only those.
  void load_range(std::int64_t chunk, std::int64_t offset, std::span<std::byte> out) const;

  // The three steps of load(), for callers that run them on different threads or machines. The
  // first may read a page of the file's chunk index, which it then remembers. None of them is for
  // an array that is in memory. A chunk without a location must be loaded: it was never written, or
  // its file is one of a Stretch that has other chunks than the rest.
  ChunkLocation locate(std::int64_t chunk) const;
  static void read(const ChunkLocation& location, std::span<std::byte> stored);
  // `stored` is empty for a chunk that was never written, which decodes to the fill value.
  void decode(std::int64_t chunk, std::span<const std::byte> stored, std::uint32_t skipped_codecs,
              std::span<std::byte> out) const;

 private:
  std::shared_ptr<const StoredArray> array_with_other_chunks(std::int64_t chunk) const;
  void assemble(const StoredArray& other, std::int64_t chunk, std::span<std::byte> out) const;
  ChunkLocation locate_stored(const Coords& position) const;
  void fill_beyond_extent(std::int64_t chunk, std::span<std::byte> out) const;
  [[noreturn]] void damaged(const InputFile& file, std::int64_t chunk,
                            const std::string& why) const;

  std::shared_ptr<const FileIndex> file_;
  std::size_t variable_;
  const std::string& name_;
  const Storage& storage_;
  const Stretch* stretch_ = nullptr;  // if its chunks lie in the files of one
  const Supplier* supplier_;
  Encoding encoding_;
  std::uint64_t id_ = 0;
  std::uint64_t opening_;  // since which a listing must have been made, if it is to count
  Coords shape_;
  Coords chunk_shape_;
  Coords chunk_counts_;
  Coords strides_;
};

// One chunk of one stored array, or only a range of its bytes if it is not compressed.
struct Chunk {
  std::shared_ptr<const StoredArray> array;
  std::int64_t index = 0;
  std::int64_t range_offset = 0;
  std::int64_t range_bytes = 0;  // 0 for the whole chunk

  std::int64_t decoded_bytes() const {
    return range_bytes > 0 ? range_bytes : array->decoded_bytes();
  }
  void load(std::span<std::byte> out) const {
    if (range_bytes > 0) return array->load_range(index, range_offset, out);
    array->load(index, out);
  }
};

}  // namespace bw::io
