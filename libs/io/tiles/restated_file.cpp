#include "io/tiles/restated_file.hpp"

#include <algorithm>

#include "io/reorder.hpp"

namespace bw::io {

RestatedFile::RestatedFile(const DataFile& file) : file_(file), header_(file.index()) {
  header_.variables.clear();
  header_.storage.clear();
}

const Storage& RestatedFile::storage_of(const VariableInfo& variable) const {
  return file_.index().storage[&variable - file_.variables().data()];
}

void RestatedFile::keep(const VariableInfo& variable) {
  const Supplier* const own =
      supplier_of(file_.shared_index(), &variable - file_.variables().data());
  header_.variables.push_back(variable);
  header_.storage.push_back(storage_of(variable));
  suppliers_.push_back(own != nullptr ? *own : Supplier());
}

void RestatedFile::restate(const VariableInfo& variable, VariableInfo restated, Supplier supplier,
                           const std::optional<Coords>& chunk) {
  const Storage& stored = storage_of(variable);
  const Coords shape(restated.shape);
  Storage storage{.unreadable = stored.merged ? "" : stored.unreadable,
                  .encoding = stored.encoding,
                  .fill = stored.fill,
                  .default_fill = stored.default_fill,
                  .shape = shape,
                  .extent = shape,
                  .chunk_shape = chunk.value_or(shape),
                  .is_auxiliary_coordinate = stored.is_auxiliary_coordinate,
                  .digest = stored.digest};
  for (int axis = 0; axis < shape.size(); ++axis) {
    const std::int64_t step = storage.chunk_shape[axis] =
        std::max<std::int64_t>(storage.chunk_shape[axis], 1);
    if (!chunk) continue;
    std::vector<std::int64_t>& boundaries = supplier.chunk_boundaries.emplace_back();
    for (std::int64_t cell = step; cell < shape[axis]; cell += step) boundaries.push_back(cell);
  }
  header_.variables.push_back(std::move(restated));
  header_.storage.push_back(std::move(storage));
  suppliers_.push_back(std::move(supplier));
}

void RestatedFile::add(VariableInfo info, Supplier supplier) {
  info.type = DataType::float64;
  header_.storage.push_back(storage_for(info, /*swapped=*/false));
  header_.variables.push_back(std::move(info));
  suppliers_.push_back(std::move(supplier));
}

void RestatedFile::add_list(const std::string& name, const std::string& dimension,
                            const std::vector<double>& values, Attributes attributes) {
  add({name, {dimension}, {std::ssize(values)}, {}, std::move(attributes)}, {});
  header_.storage.back().chunks = InMemory{Bytes::copy_of(
      {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(double)})};
}

DataFile RestatedFile::finish() && {
  return with_suppliers(std::move(header_), std::move(suppliers_));
}

Supplier supplier_from(const Variable& stored, const StoredBoxes& boxes_of) {
  const auto hint = [=](Supplier::Hint kind, const Box& box) {
    // The cache cannot tell which of the stored cells are this machine's share.
    if (kind == Supplier::Hint::prefetch_for_all) return;
    const bool finished = kind == Supplier::Hint::release;
    for (const Box& part : boxes_of(box, finished))
      finished ? stored.release(part) : stored.prefetch(part);
  };
  const auto is_on_its_way = [=](const Box& box) {
    return std::ranges::any_of(boxes_of(box, false),
                               [&](const Box& part) { return stored.is_on_its_way(part); });
  };
  const Supplier* const own = stored.layout().segments[0].array->supplier();
  return {.hint = hint,
          .is_remote = stored.is_remote(),
          .is_computed = own != nullptr && own->is_computed,
          .is_on_its_way = is_on_its_way,
          .sources = {stored}};
}

ChunkView view_of(const Bytes& cells, const Box& box, std::int64_t cell_bytes) {
  return {box, cells.data(), c_strides(box.shape(), cell_bytes), nullptr,
          std::make_shared<Bytes>(cells)};
}

}  // namespace bw::io
