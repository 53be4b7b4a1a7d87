#include "io/told_index.hpp"

#include <blockwork/errors.hpp>
#include <blockwork/io/description.hpp>

namespace bw::io {
namespace {

void require(bool is_sound) {
  if (!is_sound) throw Malformed("its index contradicts itself");
}

void check_types(const Attributes& attributes) {
  for (const auto& [name, attribute] : attributes) require(attribute.type <= DataType::other);
}

void check_chunks(const Storage& storage) {
  require(!std::holds_alternative<ZarrChunks>(storage.chunks));
  require(!std::holds_alternative<ReferencedChunks>(storage.chunks));
  if (const auto* memory = std::get_if<InMemory>(&storage.chunks)) {
    const std::int64_t bytes = storage.shape.product() * storage.encoding.cell_bytes();
    require(std::ssize(memory->cells) == bytes && storage.codecs.empty());
    for (int axis = 0; axis < storage.shape.size(); ++axis) {
      require(storage.chunk_shape[axis] == std::max<std::int64_t>(storage.shape[axis], 1));
    }
  }
  if (const auto* index = std::get_if<Hdf5NewIndex>(&storage.chunks)) {
    require(index->strides.size() == storage.shape.size());
  }
  for (const Codec& codec : storage.codecs) {
    require(codec.kind != Codec::Kind::transpose && codec.kind <= Codec::Kind::szip);
  }
}

// Takes only what HDF5 has to tell, and works the rest out anew. So the index names no other file,
// and says nothing that the readers of chunks could not also be told by a file's own bytes.
Storage checked(Storage told, const VariableInfo& variable) {
  require(variable.type <= DataType::other && variable.dimensions.size() == variable.shape.size());
  check_types(variable.attributes);
  Storage storage = storage_for(variable, told.encoding.swapped, told.default_fill);
  storage.digest = told.digest;
  if (!told.unreadable.empty()) storage.unreadable = told.unreadable;
  if (!storage.unreadable.empty()) return storage;
  require(told.merged.has_value() == storage.merged.has_value());
  if (told.merged)
    set_merged_chunks(storage, std::array<std::int64_t, 5>{1, told.merged->chunk[0],
                                                           told.merged->chunk[1], 1, 1});
  require(storage.unreadable.empty() &&
          (!told.merged || told.chunk_shape[1] == storage.chunk_shape[1]));
  const int rank = storage.shape.size();
  require(told.extent.size() == rank && told.chunk_shape.size() == rank &&
          told.fill.size() == storage.fill.size());
  for (int axis = 0; axis < rank; ++axis) {
    require(told.extent[axis] >= 0 && told.extent[axis] <= storage.shape[axis]);
  }
  storage.fill = std::move(told.fill);
  storage.extent = told.extent;
  storage.chunk_shape = told.chunk_shape;
  storage.codecs = std::move(told.codecs);
  storage.chunks = std::move(told.chunks);
  const auto set_axes = [&](auto* index) {
    if (index == nullptr) return;
    index->surplus_axes = surplus_axes(variable);
    index->merged = storage.merged;
  };
  set_axes(std::get_if<Hdf5BTree>(&storage.chunks));
  set_axes(std::get_if<Hdf5NewIndex>(&storage.chunks));
  check_chunk_shape(storage);
  if (storage.unreadable.empty()) check_chunks(storage);
  return storage;
}

}  // namespace

FileIndex checked_index(FileIndex told, const InputFile& file) {
  require(told.storage.size() == told.variables.size());
  check_types(told.attributes);
  FileIndex index{file.path(), file.version()};
  for (std::size_t i = 0; i < told.variables.size(); ++i) {
    index.storage.push_back(checked(std::move(told.storage[i]), told.variables[i]));
  }
  index.attributes = std::move(told.attributes);
  index.unlimited_dimensions = std::move(told.unlimited_dimensions);
  index.variables = std::move(told.variables);
  return index;
}

}  // namespace bw::io
