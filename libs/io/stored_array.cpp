#include "io/stored_array.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <blockwork/detail/worker_context.hpp>

#include "base/arithmetic.hpp"
#include "base/threads.hpp"
#include "io/file_index.hpp"
#include "io/formats/hdf5_index.hpp"
#include "io/formats/hdf5_new_indexes.hpp"
#include "io/formats/zarr_chunks.hpp"
#include "io/references/references.hpp"
#include "io/reorder.hpp"
#include "io/rereadable.hpp"
#include "io/stretch.hpp"
#include "io/supplied_file.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

// Large enough to hide the latency of a request, and small enough to be shared out evenly.
constexpr std::int64_t max_band_bytes = 2 << 20;

// The number of steps along an axis, of `step_bytes` each, that make a band of a stored chunk.
std::int64_t band_length(std::int64_t length, std::int64_t step_bytes, bool must_divide) {
  const std::int64_t wanted = divide_up(length, divide_up(length, max_band_bytes / step_bytes));
  if (!must_divide) return wanted;
  for (std::int64_t steps = wanted; steps > wanted / 4; --steps) {
    if (length % steps == 0) return steps;
  }
  for (std::int64_t steps = wanted; steps < std::min(length, 16 * wanted); ++steps) {
    if (length % steps == 0) return steps;
  }
  return 1;
}

// Uncompressed chunks can be read in parts, so large ones are cut into bands of whole rows. The
// bands of all chunks form one regular grid.
Coords band_of(const Storage& storage) {
  Coords unit = storage.chunk_shape;
  const Coords strides = c_strides(unit, storage.encoding.cell_bytes());
  int axis = 0;
  for (; strides[axis] > max_band_bytes; ++axis) unit[axis] = 1;
  unit[axis] = band_length(unit[axis], strides[axis], unit[axis] < storage.shape[axis]);
  return unit;
}

Coords count_chunks(const Coords& shape, const Coords& chunk_shape) {
  Coords counts = shape;
  for (int axis = 0; axis < shape.size(); ++axis) {
    counts[axis] = divide_up(shape[axis], chunk_shape[axis]);
  }
  return counts;
}

// The files that references join mostly have equally many records. If they do not hold whole
// records, each chunk is taken to lie alone.
Coords shape_of_a_file(const ReferencedChunks& chunks, const Storage& storage) {
  const Coords counts = count_chunks(storage.shape, storage.chunk_shape);
  const std::int64_t in_a_record = counts.product() / std::max<std::int64_t>(counts[0], 1);
  const std::int64_t in_a_file =
      std::ssize(chunks.entries) / std::max(std::ssize(chunks.files), 1L);
  if (in_a_file < std::max<std::int64_t>(in_a_record, 1)) return storage.chunk_shape;
  Coords shape = storage.shape;
  shape[0] = in_a_file / in_a_record * storage.chunk_shape[0];
  return shape;
}

void fill(std::span<std::byte> cells, const std::string& value) {
  if (cells.empty()) return;
  std::memcpy(cells.data(), value.data(), value.size());
  for (std::size_t done = value.size(); done < cells.size(); done *= 2) {
    std::memcpy(cells.data() + done, cells.data(), std::min(done, cells.size() - done));
  }
}

}  // namespace

StoredArray::StoredArray(std::shared_ptr<const FileIndex> file, std::size_t variable,
                         Conversion conversion)
    : file_(std::move(file)),
      variable_(variable),
      name_(file_->variables.at(variable).name),
      storage_(file_->storage.at(variable)),
      supplier_(supplier_of(file_, variable)),
      encoding_(storage_.encoding),
      opening_(file_->opening) {
  if (!storage_.unreadable.empty()) {
    refuse(file_->path, fmt::format("'{}' {}", name_, storage_.unreadable));
  }
  encoding_.scale *= conversion.scale;
  encoding_.offset = conversion(encoding_.offset);
  const Stretch* stretch = Stretch::of(*file_);
  if (stretch != nullptr && stretch->varies_in_time(variable) && !is_in_memory())
    stretch_ = stretch;
  if (stretch != nullptr) stretch->rely_on(variable);
  const Bytes identity =
      to_bytes(file_->path, file_->version.stamp, file_->opening, name_, file_->is_stretch);
  id_ = XXH3_64bits(identity.data(), identity.size());
  shape_ = storage_.shape;
  chunk_shape_ = is_compressed() || is_in_memory() ? storage_.chunk_shape : band_of(storage_);
  chunk_counts_ = count_chunks(shape_, chunk_shape_);
  strides_ = c_strides(chunk_shape_, encoding().cell_bytes());
}

Coords StoredArray::object_shape() const {
  if (const auto* referenced = std::get_if<ReferencedChunks>(&storage_.chunks))
    return shape_of_a_file(*referenced, storage_);
  const auto* zarr = std::get_if<ZarrChunks>(&storage_.chunks);
  Coords shape = zarr != nullptr ? storage_.chunk_shape : shape_;
  if (stretch_ != nullptr) shape[0] = stretch_->records_in_a_file();
  if (zarr != nullptr && zarr->shards) {
    for (int axis = 0; axis < shape.size(); ++axis) shape[axis] *= zarr->shards->chunks[axis];
  }
  return shape;
}

std::int64_t StoredArray::object_of(std::int64_t chunk) const {
  const Coords shape = object_shape();
  Coords position = chunk_box(chunk).lower;
  for (int axis = 0; axis < shape.size(); ++axis) position[axis] /= shape[axis];
  return index_of(position, count_chunks(shape_, shape));
}

std::int64_t StoredArray::chunks_in_an_object() const {
  return count_chunks(object_shape(), chunk_shape_).product();
}

bool StoredArray::has_shards() const {
  const auto* zarr = std::get_if<ZarrChunks>(&storage_.chunks);
  return zarr != nullptr && zarr->shards;
}

const Encoding& StoredArray::encoding_of(std::int64_t chunk) const {
  if (stretch_ == nullptr) return encoding_;
  return stretch_->encoding(variable_,
                            Packing::of(stretch_->array(object_of(chunk), variable_)->encoding()));
}

const std::string& StoredArray::path_of(std::int64_t chunk) const {
  return stretch_ == nullptr ? file_->path : stretch_->files()[object_of(chunk)].path;
}

bool StoredArray::is_compressed() const {
  return supplier_ != nullptr ? !supplier_->chunk_boundaries.empty() : !storage_.codecs.empty();
}

bool StoredArray::is_remote() const {
  if (supplier_ != nullptr) return supplier_->is_remote;
  if (const auto* referenced = std::get_if<ReferencedChunks>(&storage_.chunks))
    return referenced->is_remote;
  return !is_in_memory() && objects::is_url(file_->path);
}

bool StoredArray::is_in_memory() const { return std::holds_alternative<InMemory>(storage_.chunks); }

void StoredArray::check_unchanged(const Box& box) const {
  if (is_in_memory()) return;
  if (storage_.is_referenced) {
    std::shared_ptr<const InputFile> last;
    for (const std::int64_t chunk : chunks_in(box)) {
      const std::shared_ptr<const InputFile> file = locate(chunk).file;
      if (file && file != std::exchange(last, file)) file->check_unchanged();
    }
  }
  if (!storage_.directory.empty()) return check_metadata_unchanged(storage_.metadata);
  InputFile::open_cached(file_->path, file_->version, file_->opening)->check_unchanged();
}

std::shared_ptr<const StoredArray> StoredArray::afresh() const {
  static std::atomic<std::uint64_t> calls = 0;
  const auto copy = std::make_shared<StoredArray>(*this);
  copy->id_ = XXH3_64bits_withSeed(&id_, sizeof id_, ++calls);
  copy->opening_ = UINT64_MAX;
  return copy;
}

std::int64_t StoredArray::chunk_at(const Coords& cell) const {
  Coords position = cell;
  for (int axis = 0; axis < cell.size(); ++axis) position[axis] /= chunk_shape_[axis];
  return index_of(position, chunk_counts_);
}

std::vector<std::int64_t> StoredArray::chunks_in(const Box& box) const {
  if (box.cells() == 0) return {};
  Box positions{box.lower, count_chunks(box.upper, chunk_shape_)};
  for (int axis = 0; axis < shape_.size(); ++axis) positions.lower[axis] /= chunk_shape_[axis];
  const std::int64_t columns = positions.shape()[shape_.size() - 1];
  std::vector<std::int64_t> chunks;
  for_each_row(positions, [&](const Coords& position) {
    const std::int64_t first = index_of(position, chunk_counts_);
    for (std::int64_t i = 0; i < columns; ++i) chunks.push_back(first + i);
  });
  return chunks;
}

Box StoredArray::chunk_box(std::int64_t chunk) const {
  Box box{cell_of(chunk, chunk_counts_), shape_};
  for (int axis = 0; axis < shape_.size(); ++axis) {
    box.lower[axis] *= chunk_shape_[axis];
    box.upper[axis] = std::min(box.lower[axis] + chunk_shape_[axis], shape_[axis]);
  }
  return box;
}

bool StoredArray::is_in_one_file() const {
  return !std::holds_alternative<ZarrChunks>(storage_.chunks) &&
         !std::holds_alternative<ReferencedChunks>(storage_.chunks);
}

bool StoredArray::is_on_shared_file_system() const noexcept {
  if (is_remote()) return true;
  if (is_in_memory() || !is_in_one_file()) return false;
  try {
    return InputFile::open_cached(file_->path, file_->version, file_->opening)
        ->is_on_shared_file_system();
  } catch (const std::exception&) {  // which its reader will meet
    return false;
  }
}

bool StoredArray::asks_store_to_locate() const {
  const auto* zarr = std::get_if<ZarrChunks>(&storage_.chunks);
  if (!is_remote() || storage_.is_referenced) return false;
  if (zarr != nullptr) return zarr->shards || !ChunkListing::of(storage_.directory, opening_);
  return stretch_ != nullptr || !std::holds_alternative<Contiguous>(storage_.chunks);
}

ChunkLocation StoredArray::locate_stored(const Coords& position) const {
  if (storage_.is_referenced) {
    return locate_referenced_chunk(
        storage_, index_of(position, count_chunks(shape_, storage_.chunk_shape)), file_->opening);
  }
  if (!is_in_one_file()) return locate_zarr_chunk(storage_, position, id_, opening_);
  if (stretch_ != nullptr) {
    const std::int64_t in_a_file = stretch_->records_in_a_file() / storage_.chunk_shape[0];
    Coords within = position;
    within[0] %= in_a_file;
    return stretch_->array(position[0] / in_a_file, variable_)->locate_stored(within);
  }
  const auto open = [&] {
    return InputFile::open_cached(file_->path, file_->version, file_->opening);
  };
  const std::int64_t number = index_of(position, count_chunks(shape_, storage_.chunk_shape));
  if (const auto* contiguous = std::get_if<Contiguous>(&storage_.chunks)) {
    return {open(), contiguous->offset + number * contiguous->stride,
            storage_.chunk_shape.product() * encoding().cell_bytes()};
  }
  if (const auto* tree = std::get_if<Hdf5BTree>(&storage_.chunks)) {
    return locate_hdf5_chunk(open(), *tree, storage_.chunk_shape, position, id_);
  }
  if (const auto* index = std::get_if<Hdf5NewIndex>(&storage_.chunks)) {
    return locate_hdf5_chunk(open(), *index, position, id_);
  }
  const auto& entries = std::get<ChunkList>(storage_.chunks).entries;
  const auto found = std::ranges::lower_bound(entries, number, {}, &ChunkList::Entry::chunk);
  if (found == entries.end() || found->chunk != number) return {};
  return {open(), found->offset, found->bytes, found->skipped_codecs};
}

ChunkLocation StoredArray::locate(std::int64_t chunk) const {
  if (supplier_ != nullptr) throw std::logic_error("a supplied variable has no stored chunks");
  if (array_with_other_chunks(chunk)) return {};
  const Coords first = chunk_box(chunk).lower;
  const Coords& stored_shape = storage_.chunk_shape;
  Coords position = first;
  Coords within = first;
  for (int axis = 0; axis < first.size(); ++axis) {
    if (first[axis] >= storage_.extent[axis]) return {};
    position[axis] /= stored_shape[axis];
    within[axis] %= stored_shape[axis];
  }
  ChunkLocation location = locate_stored(position);
  if (!location.file) return location;
  location.file->check_range(location.offset, location.bytes);
  const std::int64_t cell_bytes = encoding().cell_bytes();
  const std::int64_t raw_bytes = stored_shape.product() * cell_bytes;
  // No codec makes a chunk much larger, and a caller allocates this much.
  const bool is_plausible = is_compressed()
                                ? location.bytes > 0 && location.bytes < 2 * raw_bytes + 65536
                                : location.bytes == raw_bytes;
  if (!is_plausible) damaged(*location.file, chunk, "it has the wrong size");
  if (!is_compressed()) {
    const std::int64_t skipped = index_of(within, stored_shape) * cell_bytes;
    location.offset += skipped;
    location.bytes = std::min(decoded_bytes(), raw_bytes - skipped);
  }
  return location;
}

void StoredArray::read(const ChunkLocation& location, std::span<std::byte> stored) {
  if (location.file) location.file->read(location.offset, stored.first(location.bytes));
}

void StoredArray::decode(std::int64_t chunk, std::span<const std::byte> stored,
                         std::uint32_t skipped_codecs, std::span<std::byte> out) const {
  out = out.first(decoded_bytes());
  if (stored.empty()) return fill(out, storage_.fill);
  if (is_compressed()) {
    ++detail::input_counters().chunks_inflated;
    detail::input_counters().bytes_inflated += decoded_bytes();
    try {
      decode_chunk(storage_.codecs, skipped_codecs, chunk_shape_, stored, out);
    } catch (const Malformed& error) {
      const ChunkLocation location = locate(chunk);
      damaged(*(location.file ? location.file : InputFile::open(file_->path)), chunk, error.what());
    }
  } else if (stored.data() != out.data()) {
    std::memcpy(out.data(), stored.data(), std::min(stored.size(), out.size()));
  }
  fill_beyond_extent(chunk, out);
}

std::shared_ptr<const InputFile> StoredArray::load(std::int64_t chunk,
                                                   std::span<std::byte> out) const {
  if (const auto* memory = std::get_if<InMemory>(&storage_.chunks)) {
    std::memcpy(out.data(), memory->cells.data(), memory->cells.size());
    return nullptr;
  }
  if (const auto other = array_with_other_chunks(chunk)) {
    assemble(*other, chunk, out);
    return nullptr;
  }
  thread_local Scratch scratch;
  const ChunkLocation location = locate(chunk);
  const std::span stored =
      is_compressed() ? scratch.take(location.bytes) : out.first(location.bytes);
  read(location, stored);
  decode(chunk, stored, location.skipped_codecs, out);
  scratch.finish();
  return location.file;
}

// That of the chunk's file in a Stretch, if it is not stored as the others are.
std::shared_ptr<const StoredArray> StoredArray::array_with_other_chunks(std::int64_t chunk) const {
  if (stretch_ == nullptr) return nullptr;
  std::shared_ptr<const StoredArray> own = stretch_->array(object_of(chunk), variable_);
  return have_same_chunks(own->storage_, storage_) ? nullptr : own;
}

void StoredArray::assemble(const StoredArray& other, std::int64_t chunk,
                           std::span<std::byte> out) const {
  constexpr std::int64_t max_bytes_at_once = 8 << 20;
  constexpr std::int64_t max_requests = 16;
  Box box = chunk_box(chunk);
  box.lower[0] %= other.shape_[0];
  box.upper[0] = (box.upper[0] - 1) % other.shape_[0] + 1;
  const auto offset_of = [](const Coords& cell, const Box& within, const Coords& strides) {
    std::int64_t offset = 0;
    for (int axis = 0; axis < cell.size(); ++axis)
      offset += (cell[axis] - within.lower[axis]) * strides[axis];
    return offset;
  };
  const std::vector<std::int64_t> sources = other.chunks_in(box);
  const std::int64_t threads =
      is_remote() ? std::min(max_bytes_at_once / other.decoded_bytes(), max_requests) : 1;
  in_parallel(sources.size(), threads, [&](std::size_t i) {
    const Bytes cells(other.decoded_bytes());
    other.load(sources[i], {cells.data(), cells.size()});
    const Box from = other.chunk_box(sources[i]);
    const Box common = from.intersect(box);
    const std::int64_t row_bytes = common.shape()[shape_.size() - 1] * encoding_.cell_bytes();
    for_each_row(common, [&](const Coords& cell) {
      std::memcpy(out.data() + offset_of(cell, box, strides_),
                  cells.data() + offset_of(cell, from, other.strides_), row_bytes);
    });
  });
}

ChunkLocation StoredArray::locate_cells(std::int64_t chunk) const {
  const bool is_plain = !is_compressed() && !is_in_memory() && storage_.extent == shape_;
  return is_plain ? locate(chunk) : ChunkLocation();
}

void StoredArray::load_range(std::int64_t chunk, std::int64_t offset,
                             std::span<std::byte> out) const {
  if (const ChunkLocation location = locate_cells(chunk); location.file) {
    return location.file->read(location.offset + offset, out);
  }
  const Bytes whole(decoded_bytes());
  advise_huge_pages({whole.data(), whole.size()});
  load(chunk, {whole.data(), whole.size()});
  std::memcpy(out.data(), whole.data() + offset, out.size());
}

// If fill values were turned off, these cells of a chunk hold anything.
void StoredArray::fill_beyond_extent(std::int64_t chunk, std::span<std::byte> out) const {
  if (storage_.extent == shape_) return;
  const Box box = chunk_box(chunk);
  const std::int64_t written = std::min(storage_.extent[0] - box.lower[0], chunk_shape_[0]);
  fill(out.subspan(written * strides_[0]), storage_.fill);
}

void StoredArray::damaged(const InputFile& file, std::int64_t chunk, const std::string& why) const {
  file.damaged(fmt::format("the chunk of '{}' at ({}) is damaged: {}", name_,
                           fmt::join(chunk_box(chunk).lower, ", "), why));
}

}  // namespace bw::io
