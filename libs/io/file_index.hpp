#pragma once

#include <blockwork/io/variable.hpp>
#include <optional>

#include "io/codecs.hpp"
#include "io/input_file.hpp"
#include "io/merged_axes.hpp"

namespace bw::io {

// The cells themselves, in C order.
struct InMemory {
  Bytes cells;
};

// Chunks that lie at equal distances in the file: a contiguous variable, which is one chunk, or the
// records of a classic file.
struct Contiguous {
  std::int64_t offset = 0;
  std::int64_t stride = 0;
};

// Chunks that are found through a version 1 B-tree, as the NetCDF library writes them.
struct Hdf5BTree {
  std::int64_t base = 0;  // of all addresses in the file
  std::uint64_t root = 0;
  std::int64_t max_children = 0;
  std::vector<int> surplus_axes{};     // which its keys have too: see description.hpp
  std::optional<MergedAxes> merged{};  // which they have apart
};

// Chunks that are found through one of the indexes that came with HDF5 1.10.
struct Hdf5NewIndex {
  enum class Kind : std::uint8_t {
    single_chunk = 1,
    implicit,
    fixed_array,
    extensible_array,
    btree
  };
  Kind kind{};
  std::int64_t base = 0;
  std::uint64_t address = 0;
  std::uint64_t chunk_bytes = 0;       // where the index does not say
  std::uint32_t skipped_codecs = 0;    // of a single chunk
  Coords strides;                      // between the numbers of adjacent chunks, along each axis
  std::vector<int> surplus_axes{};     // which the keys of its tree have too
  std::optional<MergedAxes> merged{};  // which they have apart
};

// The chunks that were written, by rising number.
struct ChunkList {
  struct Entry {
    std::int64_t chunk = 0;
    std::int64_t offset = 0;
    std::int64_t bytes = 0;
    std::uint32_t skipped_codecs = 0;
  };
  std::vector<Entry> entries;
};

// A file for each chunk, or for each shard of chunks.
struct ZarrChunks {
  struct Shards {
    Coords chunks;  // in a shard, along each axis
    bool index_at_end = true;
    bool index_is_big_endian = false;
    bool index_has_checksum = false;
  };
  std::string prefix;  // of a chunk's key
  char separator = '.';
  bool is_scalar = false;
  std::optional<Shards> shards;
  std::vector<int> surplus_axes{};     // which its keys have too: see description.hpp
  std::optional<MergedAxes> merged{};  // which they have apart
};

// Chunks that lie in other files, or in the references that say so: see references/references.hpp.
struct ReferencedChunks {
  struct Place {
    static constexpr std::int64_t no_file = -1;     // The bytes are among the inlined ones.
    static constexpr std::int64_t whole_file = -1;  // as its bytes, until that has been pinned
    std::int64_t file = no_file;
    std::int64_t offset = 0;
    std::int64_t bytes = 0;
  };
  struct Entry {
    std::int64_t chunk = 0;
    Place place;
  };
  struct File {
    std::string path;
    FileVersion version;
  };
  std::vector<Entry> entries{};  // by rising chunk. One that is absent was never written.
  std::vector<File> files{};
  Bytes inlined{};
  bool is_remote = false;  // Some of the files are.
};

// What the value with which NetCDF fills cells by default is, if there is no `_FillValue`. Zarr has
// no such rule, and nor have bytes that were written without filling.
enum class DefaultFill : std::uint8_t { is_missing, is_number };

// How the cells of one variable lie in one file. A scalar has one axis here.
struct Storage {
  std::string unreadable;  // why its cells cannot be read, if so; then the rest means nothing
  std::string directory;   // of a Zarr array
  std::string document;    // the name of its metadata in there
  Encoding encoding;
  std::string fill;  // a cell that was never written, as it would be stored
  DefaultFill default_fill = DefaultFill::is_missing;
  Coords shape;
  Coords extent;  // what the file holds of the shape; less if other variables have more records
  Coords chunk_shape;
  std::vector<Codec> codecs;  // in the order in which the writer applied them
  std::variant<ChunkList, InMemory, Contiguous, Hdf5BTree, Hdf5NewIndex, ZarrChunks,
               ReferencedChunks>
      chunks;
  bool is_referenced = false;  // It stays so when the cells have been moved into memory.
  // For joining files: see coordinates.hpp. Coordinates that have the same digest are taken to be
  // equal without being read. It is 0 for other variables.
  bool is_auxiliary_coordinate = false;
  std::uint64_t digest = 0;
  // The files of a Zarr store from which the above was read, as they then were: documents, and the
  // chunks of cells that are in memory. One that was absent has no stamp.
  std::vector<std::pair<std::string, std::optional<FileStamp>>> metadata;
  bool is_consolidated = false;      // The array's own documents have not been read.
  std::optional<MergedAxes> merged;  // of a variable of five axes
};

// All that inspecting a file finds. Its size does not depend on the number of chunks, whose index
// is read by the process that needs them.
struct FileIndex {
  std::string path;
  FileVersion version;  // of a Zarr store: a stamp of its metadata
  // A store's chunks can be written again without a change to its stamp. So that a notebook which
  // then opens it again gets nothing from a cache, this counts the times that it opened a dataset.
  std::uint64_t opening = 0;
  Attributes attributes;
  std::vector<std::string> unlimited_dimensions;
  std::vector<VariableInfo> variables;
  std::vector<Storage> storage;  // for each variable
  bool is_stretch = false;       // It stands for several files: see stretch.hpp.
  // Other files that say how this one is read, as they then were.
  std::vector<std::pair<std::string, FileStamp>> companions{};
};

// The steps that all formats share in describing a variable.

std::int64_t bytes_of(DataType type);  // 1 for text and other

// An attribute of numbers that are stored one after another.
Attribute numeric_attribute(DataType type, std::string_view stored, bool swapped);

// A list that has an element for each of a variable's axes, without those of its surplus axes.
template <class T>
std::vector<T> without_axes(std::vector<T> list, std::span<const int> surplus) {
  for (auto axis = surplus.rbegin(); axis != surplus.rend(); ++axis)
    list.erase(list.begin() + *axis);
  return list;
}

inline constexpr const char* surplus_axis_in_chunks =
    "has more than 4 axes, and its chunks reach beyond one of length 1; drop that axis (ncwa -a)";

// Sets the shapes to that of one chunk, and the encoding and the fill value by the CF attributes.
// Or says why the variable is unreadable.
Storage storage_for(const VariableInfo& variable, bool swapped,
                    DefaultFill default_fill = DefaultFill::is_missing);

// Marks it as unreadable if its chunks are empty, or they or their number are absurdly large.
void check_chunk_shape(Storage& storage);

}  // namespace bw::io
