#include "io/output/earlier_arrays.hpp"

#include <fmt/format.h>

#include <blockwork/detail/named_file.hpp>
#include <blockwork/io/calendar.hpp>

#include "base/threads.hpp"
#include "io/file_index.hpp"
#include "io/output/chunk_grid.hpp"
#include "io/reorder.hpp"

namespace bw::io {
namespace {

std::string text_in(const Attributes& attributes, const std::string& name) {
  return attributes.contains(name) ? attributes.at(name).text : "";
}

const std::optional<MergedAxes>& merged_axes_of(const StoredArray& stored) {
  return stored.file().storage[stored.variable()].merged;
}

// Numbers along a stored array's axes, along the `axes` of the array that was written. One of five
// is read with its second and third merged, or without its second if that has one position.
Shape as_written(const StoredArray& stored, const Coords& numbers, std::size_t axes,
                 MergedAxes::Pair MergedAxes::*if_merged) {
  Shape all(numbers.begin(), numbers.end());
  if (const std::optional<MergedAxes>& merged = merged_axes_of(stored)) {
    all[1] = ((*merged).*if_merged)[1];
    all.insert(all.begin() + 1, ((*merged).*if_merged)[0]);
  } else if (axes > max_axes && all.size() == max_axes) {
    all.insert(all.begin() + 1, 1);
  }
  return all;
}

Shape position_as_written(const StoredArray& stored, std::int64_t chunk, std::size_t axes) {
  const Coords place = cell_of(chunk, stored.chunk_counts());
  Shape position(place.begin(), place.end());
  if (const std::optional<MergedAxes>& merged = merged_axes_of(stored))
    return merged->unmerged(position);
  if (axes > position.size()) position.insert(position.begin() + 1, 0);
  return position;
}

}  // namespace

EarlierArrays::EarlierArrays(const Destination& destination)
    : destination_(destination),
      file_(std::make_shared<DataFile>(detail::open_named_file(destination.path()))) {}

StoredArray EarlierArrays::open(const std::string& name) const {
  const VariableInfo* const info = file_->find(name);
  if (info == nullptr) refuse(file_->path(), fmt::format("has no variable '{}'", name));
  const auto variable = static_cast<std::size_t>(info - file_->variables().data());
  if (!file_->index().storage[variable].merged) return {file_->shared_index(), variable};
  return {std::make_shared<const FileIndex>(with_merged_axes(file_->index(), variable)), 0};
}

StoredArray EarlierArrays::open(const ArrayDescription& array) const {
  StoredArray stored = open(array.name);
  const Shape shape = as_written(stored, stored.shape(), array.shape.size(), &MergedAxes::lengths);
  if (element_type(stored.encoding().type()) != array.type || stored.encoding().swapped ||
      shape[0] < kept_ ||
      !std::equal(shape.begin() + 1, shape.end(), array.shape.begin() + 1, array.shape.end())) {
    refuse(file_->path(), fmt::format("'{}' has another type or shape", array.name));
  }
  return stored;
}

Shape EarlierArrays::chunk_shape(const std::string& name, std::size_t axes) const {
  const StoredArray stored = open(name);
  Shape shape = as_written(stored, stored.chunk_shape(), axes, &MergedAxes::chunk);
  if (shape.size() != axes)
    refuse(file_->path(), fmt::format("'{}' has another type or shape", name));
  return shape;
}

bool EarlierArrays::is_recounted(const ArrayDescription& array) const {
  const VariableInfo* const earlier = file_->find(array.name);
  const std::string units = text_in(array.attributes, "units");
  return earlier != nullptr && array.type == element_type(DataType::float64) &&
         units != text_in(earlier->attributes, "units") &&
         format_date(0, units, text_in(array.attributes, "calendar"));
}

Bytes EarlierArrays::values(const ArrayDescription& array, std::int64_t first,
                            std::int64_t end) const {
  const StoredArray stored = open(array);
  const Box wanted{{first}, {end}};
  const Bytes decoded(stored.decoded_bytes());
  Bytes all(wanted.cells() * array.type.bytes);
  for (const std::int64_t chunk : stored.chunks_in(wanted)) {
    stored.load(chunk, {decoded.data(), decoded.size()});
    const Box box = stored.chunk_box(chunk);
    copy_cells(box.intersect(wanted), box, decoded.data(), wanted, all.data(), array.type.bytes);
    destination_.count_progress();
  }
  if (is_recounted(array) &&
      !recount_times({reinterpret_cast<double*>(all.data()), all.size() / sizeof(double)},
                     text_in(file_->find(array.name)->attributes, "units"),
                     text_in(array.attributes, "units"), text_in(array.attributes, "calendar")))
    refuse(file_->path(), fmt::format("'{}' has other units", array.name));
  return all;
}

void EarlierArrays::lengthen(DatasetDescription& dataset) const {
  const std::string dimension = dataset.arrays.front().dimensions.front();
  for (ArrayDescription& array : dataset.arrays) {
    if (array.dimensions.empty() || array.dimensions.front() != dimension) continue;
    if (array.chunk.empty()) {
      BW_REQUIRE(array.shape.size() == 1);
      array.values = Bytes::joined(std::vector{values(array, 0, kept_), array.values});
    }
    array.shape.front() += kept_;
  }
}

// Calls `write` with each kept position of the chunk, and a chunk of that position alone.
void EarlierArrays::copy_chunk(const StoredArray& stored, std::int64_t chunk,
                               const ArrayDescription& array,
                               const std::function<void(std::int64_t, Bytes)>& write) const {
  const Box box = stored.chunk_box(chunk);
  destination_.count_progress();
  if (stored.chunk_shape()[0] == 1) {
    const ChunkLocation location = stored.locate(chunk);
    if (!location.file) refuse(file_->path(), "lacks a chunk");
    const Bytes encoded(location.bytes);
    StoredArray::read(location, {encoded.data(), encoded.size()});
    return write(box.lower[0], encoded);
  }
  std::vector<std::byte> cells(stored.decoded_bytes());
  stored.load(chunk, cells);
  const std::size_t bytes = cells.size() / stored.chunk_shape()[0];
  for (std::int64_t at = box.lower[0]; at < std::min(box.upper[0], kept_); ++at) {
    const auto of_one = std::span(cells).subspan((at - box.lower[0]) * bytes, bytes);
    write(at, encode_chunk(destination_.format(), false, of_one, array.type));
  }
}

void EarlierArrays::write_kept_chunks(const DatasetDescription& dataset,
                                      ArrayWriter& writer) const {
  std::vector<std::pair<std::size_t, Shape>> unchanged;
  for (std::size_t index = 0; index < dataset.arrays.size(); ++index) {
    const ArrayDescription& array = dataset.arrays[index];
    if (array.chunk.empty()) continue;
    const StoredArray stored = open(array);
    const Shape shape =
        as_written(stored, stored.chunk_shape(), array.chunk.size(), &MergedAxes::chunk);
    if (!std::equal(shape.begin() + 1, shape.end(), array.chunk.begin() + 1)) {
      refuse(file_->path(), fmt::format("'{}' has other chunks", array.name));
    }
    const auto position_of = [&](std::int64_t chunk) {
      return position_as_written(stored, chunk, array.chunk.size());
    };
    Box kept{stored.chunk_box(0).lower, stored.shape()};
    kept.upper[0] = kept_;
    const std::vector<std::int64_t> chunks = stored.chunks_in(kept);
    if (shape[0] == 1 && destination_.format() == Format::zarr) {
      for (const std::int64_t chunk : chunks) unchanged.emplace_back(index, position_of(chunk));
      continue;
    }
    in_parallel(chunks.size(), destination_.writing_threads(), [&](std::size_t i) {
      Shape position = position_of(chunks[i]);
      copy_chunk(stored, chunks[i], array, [&](std::int64_t at, Bytes encoded) {
        position.front() = at;
        writer.write_chunk(index, position, {std::move(encoded)});
      });
    });
  }
  if (!unchanged.empty()) writer.keep_chunks(unchanged);
}

}  // namespace bw::io
