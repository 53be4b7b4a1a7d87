#pragma once

#include "census/input/netcdf_variable.hpp"

struct libdeflate_decompressor;

namespace census {

// A variable of a NetCDF-4 file, opened through HDF5, which tells more about how it is stored.
class Hdf5Dataset {
 public:
  Hdf5Dataset(const std::string& path, const std::string& name);
  Hdf5Dataset(const Hdf5Dataset&) = delete;
  Hdf5Dataset& operator=(const Hdf5Dataset&) = delete;
  ~Hdf5Dataset();

  // Along an unlimited axis this may fall short of the dimension. Empty if it cannot be opened.
  std::vector<std::size_t> extent() const;

  // Where it starts in the file, if it is contiguous and has been written.
  std::optional<std::int64_t> offset() const;

  // The same for the chunk that starts at a cell.
  std::optional<std::int64_t> chunk_offset(std::span<const std::size_t> origin) const;

  // 0 if it was never written.
  std::size_t stored_bytes(std::span<const std::size_t> origin) const;

  // A chunk as it is stored. Empty if it was never written, or skipped one of the filters.
  bw::Bytes read_chunk(std::span<const std::size_t> origin) const;

 private:
  std::int64_t file_;
  std::int64_t dataset_;
};

// Reads a variable one whole chunk at a time. The usual filters, shuffle and deflate, are undone
// here, several times as fast as by the NetCDF library, to which all else is left.
class ChunkReader {
 public:
  ChunkReader(const NetcdfFile& file, const Variable& variable, const std::vector<Axis>& axes);

  // `chunk` is cut off at the edges of the variable. Throws bw::BadInput.
  void load(const bw::Box& chunk);

  // Copies the loaded cells that are in `box`, a box of one snapshot, to their places in `out`.
  void copy(const bw::Box& box, std::byte* out) const;

 private:
  bool load_directly(std::span<const std::size_t> origin);

  const NetcdfFile& file_;
  const Storage& storage_;
  const Encoding& encoding_;
  const std::vector<Axis>& axes_;
  std::int64_t cell_bytes_;
  Hdf5Dataset dataset_;
  std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> inflater_;
  bw::Bytes cells_;
  bw::Box chunk_;
  bw::Coords shape_;  // of `cells_`
  bool shuffled_ = false;
};

}  // namespace census
