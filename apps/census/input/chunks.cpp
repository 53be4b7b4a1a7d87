#include "census/input/chunks.hpp"

#include <hdf5.h>
#include <libdeflate.h>

#include <bit>

#include "census/kernel.hpp"

namespace census {
namespace {

// A shuffled chunk has the first bytes of all its cells, then the second bytes, and so on.
template <class Word>
CENSUS_KERNEL void unshuffle(const std::byte* __restrict first_bytes, std::int64_t chunk_cells,
                             std::int64_t count, std::byte* __restrict out) {
  static_assert(std::endian::native == std::endian::little);
  for (std::int64_t i = 0; i < count; ++i) {
    Word word = 0;
    for (int byte = 0; byte < static_cast<int>(sizeof word); ++byte) {
      word |= static_cast<Word>(first_bytes[byte * chunk_cells + i]) << 8 * byte;
    }
    std::memcpy(out + i * sizeof word, &word, sizeof word);
  }
}

std::int64_t index_in(const bw::Coords& lower, const bw::Coords& shape, const bw::Coords& cell) {
  std::int64_t index = 0;
  for (int axis = 0; axis < bw::max_axes; ++axis) {
    index = index * shape[axis] + cell[axis] - lower[axis];
  }
  return index;
}

}  // namespace

Hdf5Dataset::Hdf5Dataset(const std::string& path, const std::string& name)
    : file_(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT)),
      dataset_(H5Dopen2(file_, name.c_str(), H5P_DEFAULT)) {}

Hdf5Dataset::~Hdf5Dataset() {
  H5Dclose(dataset_);
  H5Fclose(file_);
}

std::vector<std::size_t> Hdf5Dataset::extent() const {
  const hid_t space = H5Dget_space(dataset_);
  std::array<hsize_t, H5S_MAX_RANK> sizes{};
  const int rank = H5Sget_simple_extent_dims(space, sizes.data(), nullptr);
  H5Sclose(space);
  return {sizes.begin(), sizes.begin() + std::max(rank, 0)};
}

std::optional<std::int64_t> Hdf5Dataset::offset() const {
  const haddr_t offset = H5Dget_storage_size(dataset_) > 0 ? H5Dget_offset(dataset_) : HADDR_UNDEF;
  if (offset == HADDR_UNDEF) return std::nullopt;
  return offset;
}

std::optional<std::int64_t> Hdf5Dataset::chunk_offset(std::span<const std::size_t> origin) const {
  // Versions of HDF5 differ on whether these offsets count a user block.
  const hid_t properties = H5Fget_create_plist(file_);
  hsize_t user_block = 1;
  H5Pget_userblock(properties, &user_block);
  H5Pclose(properties);
  const std::vector<hsize_t> at(origin.begin(), origin.end());
  haddr_t offset = HADDR_UNDEF;
  hsize_t bytes = 0;
  H5Dget_chunk_info_by_coord(dataset_, at.data(), nullptr, &offset, &bytes);
  if (user_block != 0 || offset == HADDR_UNDEF || bytes == 0) return std::nullopt;
  return offset;
}

std::size_t Hdf5Dataset::stored_bytes(std::span<const std::size_t> origin) const {
  const std::vector<hsize_t> at(origin.begin(), origin.end());
  hsize_t bytes = 0;
  return H5Dget_chunk_storage_size(dataset_, at.data(), &bytes) < 0 ? 0 : bytes;
}

bw::Bytes Hdf5Dataset::read_chunk(std::span<const std::size_t> origin) const {
  const std::vector<hsize_t> at(origin.begin(), origin.end());
  const bw::Bytes stored(stored_bytes(origin));
  if (stored.empty()) return {};
  std::uint32_t skipped = 0;
  const bool done = H5Dread_chunk(dataset_, H5P_DEFAULT, at.data(), &skipped, stored.data()) >= 0;
  return done && skipped == 0 ? stored : bw::Bytes();
}

ChunkReader::ChunkReader(const NetcdfFile& file, const Variable& variable,
                         const std::vector<Axis>& axes)
    : file_(file),
      storage_(variable.storage),
      encoding_(variable.encoding),
      axes_(axes),
      cell_bytes_(variable.encoding.cell_bytes()),
      dataset_(file.path(), variable.name),
      inflater_(libdeflate_alloc_decompressor(), libdeflate_free_decompressor) {}

void ChunkReader::load(const bw::Box& chunk) {
  chunk_ = chunk;
  std::vector<std::size_t> origin;
  std::vector<std::size_t> count;
  for (const Axis axis : axes_) {
    origin.push_back(chunk.lower[axis]);
    count.push_back(chunk.shape()[axis]);
  }
  if (storage_.kind == Storage::Kind::chunked && load_directly(origin)) return;
  shape_ = chunk.shape();
  shuffled_ = false;
  cells_ = bw::Bytes(chunk.cells() * cell_bytes_);
  // Where fill values are turned off, the library leaves out what was never written.
  encoding_.fill_missing(cells_.data(), chunk.cells());
  file_.check(
      nc_get_vara(file_.id(), storage_.variable, origin.data(), count.data(), cells_.data()));
}

bool ChunkReader::load_directly(std::span<const std::size_t> origin) {
  shape_ = storage_.chunk;
  shuffled_ = storage_.shuffled && cell_bytes_ > 1;
  const std::size_t bytes = shape_.product() * cell_bytes_;
  const bw::Bytes stored = dataset_.read_chunk(origin);
  if (!storage_.deflated) {
    cells_ = stored;
    return cells_.size() == bytes;
  }
  if (cells_.size() != bytes) cells_ = bw::Bytes(bytes);
  return inflater_ && !stored.empty() &&
         libdeflate_zlib_decompress(inflater_.get(), stored.data(), stored.size(), cells_.data(),
                                    bytes, nullptr) == LIBDEFLATE_SUCCESS;
}

void ChunkReader::copy(const bw::Box& box, std::byte* out) const {
  const bw::Box common = box.intersect(chunk_);
  if (common.cells() == 0) return;
  const auto gather = cell_bytes_ == 2   ? unshuffle<std::uint16_t>
                      : cell_bytes_ == 4 ? unshuffle<std::uint32_t>
                                         : unshuffle<std::uint64_t>;
  const std::int64_t chunk_cells = shape_.product();
  const bw::Coords shape = box.shape();
  const Rect rect = Rect::of(common);
  bw::Coords cell = common.lower;
  for (; cell[depth_axis] < common.upper[depth_axis]; ++cell[depth_axis]) {
    std::int64_t from = index_in(chunk_.lower, shape_, cell);
    std::int64_t to = index_in(box.lower, shape, cell);
    for (std::int64_t j = 0; j < rect.rows; ++j, from += shape_[x_axis], to += shape[x_axis]) {
      if (shuffled_) {
        gather(cells_.data() + from, chunk_cells, rect.columns, out + to * cell_bytes_);
      } else {
        std::memcpy(out + to * cell_bytes_, cells_.data() + from * cell_bytes_,
                    rect.columns * cell_bytes_);
      }
    }
  }
}

}  // namespace census
