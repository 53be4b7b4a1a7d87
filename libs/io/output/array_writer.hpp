#pragma once

// A NetCDF file or a Zarr store that is being written, chunk by chunk, under a temporary name.

#include <blockwork/io/attributes.hpp>

#include "io/output/piece.hpp"

namespace bw::io {

using Shape = std::vector<std::int64_t>;

struct ArrayDescription {
  std::string name;
  std::vector<std::string> dimensions;
  Shape shape;
  ElementType type;
  Attributes attributes;
  Shape chunk{};           // for an array that is written in chunks
  Bytes values{};          // else all of them, as for a coordinate
  bool is_sparse = false;  // its values repeat in long runs
};

struct DatasetDescription {
  Attributes attributes;
  std::vector<ArrayDescription> arrays;
  // The length of each array's first dimension is known only at the end. No chunk divides another.
  bool is_table = false;
};

// Its calls throw JobFailed. If it is destroyed before it is published, it removes what it made.
class ArrayWriter {
 public:
  virtual ~ArrayWriter() = default;

  // `position` counts chunks along each axis. Threads may call it at once.
  virtual void write_chunk(std::size_t array, const Shape& position, const Part& encoded) = 0;
  // Only for Zarr, and at most once: takes over these chunks from the earlier store.
  virtual void keep_chunks(
      std::span<const std::pair<std::size_t, Shape>> /*arrays_and_positions*/) {
    BW_REQUIRE(false);
  }

  // These two are only for NetCDF. The first gives the length of a table's second dimension. The
  // second is a vacant name beside the draft, for a temporary file.
  virtual void set_rows_along(const std::string& /*dimension*/, std::int64_t /*rows*/) {
    BW_REQUIRE(false);
  }
  virtual fs::path scratch_path() const { return {}; }

  // As that of DraftWriter. `rows` is the length of a table, and means nothing otherwise.
  virtual Draft& complete(std::int64_t rows) = 0;
};

// The destination must outlive the writer.
std::unique_ptr<ArrayWriter> open_array_writer(const Destination& destination,
                                               const std::string& attempt,
                                               DatasetDescription description);

// A whole chunk as write_chunk takes it.
Bytes encode_chunk(Format format, bool is_table, std::span<const std::byte> values,
                   ElementType type);

// These throw BadInput if the format cannot hold such a thing.
void check_name(const Destination& destination, const std::string& name);
void check_attributes(const Destination& destination, const Attributes& attributes);
void check_type(const Destination& destination, const std::string& name, ElementType type);

}  // namespace bw::io
