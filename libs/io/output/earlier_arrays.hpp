#pragma once

// The NetCDF file or Zarr store that an output goes on from. It is read by a launcher, and so
// without the cache of chunks, which belongs to the workers. Every call may throw BadInput.

#include <blockwork/io/dataset.hpp>

#include "io/output/array_writer.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

class EarlierArrays {
 public:
  explicit EarlierArrays(const Destination& destination);  // which must outlive it

  Shape chunk_shape(const std::string& name, std::size_t axes) const;

  // Whether it holds times that are now counted in another unit, so that no chunk can be kept.
  bool is_recounted(const ArrayDescription& array) const;

  // The values from `first` up to `end` of an array that has one dimension, as they are to be
  // stored.
  Bytes values(const ArrayDescription& array, std::int64_t first, std::int64_t end) const;

  // These two are for a field. The first puts the kept positions before those of `dataset`, and the
  // second writes their chunks. Each new chunk has one position, and otherwise the earlier shape.
  void lengthen(DatasetDescription& dataset) const;
  void write_kept_chunks(const DatasetDescription& dataset, ArrayWriter& writer) const;

 private:
  StoredArray open(const std::string& name) const;
  StoredArray open(const ArrayDescription& array) const;
  void copy_chunk(const StoredArray& stored, std::int64_t chunk, const ArrayDescription& array,
                  const std::function<void(std::int64_t, Bytes)>& write) const;

  const Destination& destination_;
  const std::int64_t kept_ = destination_.succession().kept;
  std::shared_ptr<const DataFile> file_;
};

}  // namespace bw::io
