#include "io/supplied_file.hpp"

#include <algorithm>
#include <blockwork/detail/computed_input.hpp>

#include "io/inspection.hpp"
#include "io/reorder.hpp"

namespace bw::io {
namespace {

// A FileIndex is sent between processes, so it cannot hold functions. Its deleter does.
struct Suppliers {
  std::vector<Supplier> of_variables;
  void operator()(const FileIndex* file) const { delete file; }
};

Box box_from_zero(const Coords& shape) {
  Box box{shape, shape};
  for (int axis = 0; axis < shape.size(); ++axis) box.lower[axis] = 0;
  return box;
}

std::int64_t longest_chunk(const std::vector<std::int64_t>& boundaries, std::int64_t length) {
  std::int64_t longest = 1;
  std::int64_t start = 0;
  for (const std::int64_t end : boundaries)
    longest = std::max(longest, end - std::exchange(start, end));
  return std::max(longest, length - start);
}

Storage storage_of(const VariableInfo& info, const Supplier& supplier) {
  // As in a NetCDF file that is written without filling.
  const bool is_unfilled = bytes_of(info.type) == 1 && !info.attributes.contains("_FillValue");
  Storage storage = storage_for(info, supplier.is_swapped,
                                is_unfilled ? DefaultFill::is_number : DefaultFill::is_missing);
  if (!storage.unreadable.empty()) return storage;
  if (info.shape.size() < 2) {
    const std::int64_t cell_bytes = bytes_of(info.type);
    const Bytes cells(storage.shape[0] * cell_bytes);
    for (const ChunkView& view : supplier.view(box_from_zero(storage.shape))) {
      for (std::int64_t i = view.box.lower[0]; i < view.box.upper[0]; ++i)
        std::memcpy(cells.data() + i * cell_bytes, view.at({i}), cell_bytes);
    }
    storage.chunks = InMemory{cells};
  } else if (!supplier.chunk_boundaries.empty()) {
    for (int axis = 0; axis < storage.shape.size(); ++axis) {
      storage.chunk_shape[axis] =
          longest_chunk(supplier.chunk_boundaries.at(axis), storage.shape[axis]);
    }
  }
  return storage;
}

}  // namespace

Supplier Supplier::in_memory(const Cells& all, const Coords& shape, std::int64_t cell_bytes) {
  const ChunkView whole{box_from_zero(shape), all.get(), c_strides(shape, cell_bytes)};
  return {.view = [=](const Box& box) {
    return std::vector{ChunkView{box, whole.at(box.lower), whole.strides, nullptr, all}};
  }};
}

Supplier Supplier::stored_in(const Variable& variable) {
  variable.check_stored_alike();
  Supplier supplier{.view = [=](const Box& box) { return variable.view(box); },
                    .is_swapped = variable.layout().segments[0].array->encoding().swapped,
                    .is_remote = variable.is_remote()};
  for (const Segment& segment : variable.layout().segments) {
    if (segment.array->encoding().swapped != supplier.is_swapped)
      refuse(segment.array->file().path, "has another byte order than the files before it");
  }
  supplier.hint = [=](Hint hint, const Box& box) {
    hint == Hint::release    ? variable.release(box)
    : hint == Hint::prefetch ? variable.prefetch(box)
                             : variable.prefetch_for_all(box);
  };
  for (int axis = 0; variable.is_compressed() && axis < variable.shape().size(); ++axis)
    supplier.chunk_boundaries.push_back(variable.chunk_boundaries(axis));
  return supplier;
}

Supplier Supplier::computed(const std::function<Cells(const Box&)>& compute,
                            std::int64_t cell_bytes) {
  const auto view = [=](const Box& box) {
    const Cells cells = compute(box);
    return std::vector{
        ChunkView{box, cells.get(), c_strides(box.shape(), cell_bytes), nullptr, cells}};
  };
  return {.view = view, .is_computed = true};
}

DataFile supplied_file(std::string name, Attributes attributes,
                       std::vector<SuppliedVariable> variables) {
  FileIndex header{.path = std::move(name), .attributes = std::move(attributes)};
  std::vector<Supplier> suppliers;
  for (auto& [info, supplier] : variables) {
    header.storage.push_back(storage_of(info, supplier));
    header.variables.push_back(std::move(info));
    suppliers.push_back(std::move(supplier));
  }
  return with_suppliers(with_coordinates(std::move(header)), std::move(suppliers));
}

DataFile with_suppliers(FileIndex header, std::vector<Supplier> suppliers) {
  return DataFile({new FileIndex(std::move(header)), Suppliers{std::move(suppliers)}});
}

const Supplier* supplier_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable) {
  const auto* const suppliers = std::get_deleter<Suppliers>(file);
  if (suppliers == nullptr || !suppliers->of_variables[variable].view) return nullptr;
  return &suppliers->of_variables[variable];
}

bool is_supplied(const VariableLayout& variable) {
  return variable.segments[0].array->supplier() != nullptr;
}

std::vector<ChunkView> supplied_views(const VariableLayout& variable, const Box& box) {
  std::vector<ChunkView> views;
  for (const Segment& segment : variable.segments_in(box)) {
    const Encoding& encoding = segment.array->encoding();
    for (const ChunkView& own :
         segment.array->supplier()->view(segment.to_array(box.intersect(segment.box)))) {
      Coords strides = variable.shape;
      for (int axis = 0; axis < strides.size(); ++axis) {
        const auto stored = static_cast<int>(segment.axes[axis]);
        strides[axis] = stored == Variable::new_axis ? encoding.cell_bytes() : own.strides[stored];
      }
      std::pair owners(segment.array, own.pin);
      views.push_back({segment.from_array(own.box), own.first, strides, &encoding,
                       std::make_shared<decltype(owners)>(std::move(owners))});
    }
  }
  return views;
}

bool is_supplied_box_on_its_way(const VariableLayout& variable, const Box& box) {
  return std::ranges::any_of(variable.segments_in(box), [&](const Segment& segment) {
    return segment.array->supplier()->is_on_its_way(segment.to_array(box.intersect(segment.box)));
  });
}

void hint_supplier(const VariableLayout& variable, Supplier::Hint hint, const Box& box) {
  for (const Segment& segment : variable.segments_in(box))
    segment.array->supplier()->hint(hint, segment.to_array(box.intersect(segment.box)));
}

}  // namespace bw::io

bool bw::detail::is_computed(const Variable& variable) {
  const io::Supplier* const supplier = variable.layout().segments[0].array->supplier();
  return supplier != nullptr && supplier->is_computed;
}
