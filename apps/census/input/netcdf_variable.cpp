#include "census/input/netcdf_variable.hpp"

#include <fmt/format.h>
#include <netcdf_filter.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "census/input/chunks.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// An attribute's values, cast to the variable's type T by the rule of docs/spec/census.md.
template <class T>
std::vector<T> values_as(const NetcdfFile& file, int variable, const char* attribute) {
  const std::vector<double> numbers = file.numbers(variable, attribute);
  std::vector<T> values;
  if (file.attribute_type(variable, attribute) == file.type(variable)) {
    values.resize(numbers.size());  // read again, as a double cannot hold every 64-bit integer
    file.check(nc_get_att(file.id(), variable, attribute, values.data()));
  } else {
    for (const double number : numbers) {
      if constexpr (std::is_floating_point_v<T>) {
        values.push_back(static_cast<T>(number));
      } else if (std::abs(number) < 0x1p63) {
        values.push_back(static_cast<T>(static_cast<std::int64_t>(number)));
      } else if (std::abs(number) > 0x1p64) {
        values.push_back(0);  // packed ROMS output has a fill of 1e37, and zeros on land
      } else if (number > 0 && number < 0x1p64) {
        values.push_back(static_cast<T>(static_cast<std::uint64_t>(number)));
      }
    }
  }
  return values;
}

template <class T>
std::vector<T> missing_values(const NetcdfFile& file, int variable, T default_fill) {
  std::vector<T> values = values_as<T>(file, variable, "_FillValue");
  if (values.empty()) values.push_back(default_fill);
  for (const T value : values_as<T>(file, variable, "missing_value")) {
    if (std::ranges::find(values, value) == values.end()) values.push_back(value);
  }
  std::erase_if(values, [](T value) { return !std::isfinite(static_cast<double>(value)); });
  return values;
}

Encoding read_encoding(const NetcdfFile& file, int variable, const std::string& name) {
  const auto with_fill = [&](auto fill) {
    return Encoding{.missing = missing_values(file, variable, fill),
                    .scale = file.number_or(variable, "scale_factor", 1),
                    .offset = file.number_or(variable, "add_offset", 0)};
  };
  // clang-format off
  switch (file.type(variable)) {
    case NC_FLOAT:  return with_fill(float{NC_FILL_FLOAT});
    case NC_DOUBLE: return with_fill(double{NC_FILL_DOUBLE});
    case NC_BYTE:   return with_fill(std::int8_t{NC_FILL_BYTE});
    case NC_UBYTE:  return with_fill(std::uint8_t{NC_FILL_UBYTE});
    case NC_SHORT:  return with_fill(std::int16_t{NC_FILL_SHORT});
    case NC_USHORT: return with_fill(std::uint16_t{NC_FILL_USHORT});
    case NC_INT:    return with_fill(std::int32_t{NC_FILL_INT});
    case NC_UINT:   return with_fill(std::uint32_t{NC_FILL_UINT});
    case NC_INT64:  return with_fill(std::int64_t{NC_FILL_INT64});
    case NC_UINT64: return with_fill(std::uint64_t{NC_FILL_UINT64});
    default: file.refuse(fmt::format("'{}' does not hold numbers; name a velocity", name));
  }
  // clang-format on
}

void make_plain(Variable& variable, std::vector<std::int64_t> offsets, std::endian order) {
  Storage& storage = variable.storage;
  storage.kind = Storage::Kind::plain;
  storage.offsets = std::move(offsets);
  variable.encoding.swapped = order != std::endian::native;
  std::int64_t stride = variable.encoding.cell_bytes();
  for (int axis = x_axis; axis >= 0; stride *= storage.chunk[axis--])
    storage.strides[axis] = stride;
}

// None unless all are written, and they are few and large enough to be worth mapping: HDF5 finds
// each by a search through all.
std::vector<std::int64_t> chunk_offsets(const Variable& variable, const Hdf5Dataset& dataset,
                                        const FileAxes& axes) {
  constexpr std::int64_t most_chunks = 1024;
  constexpr std::int64_t least_level_cells = 1 << 14;
  const bw::Coords& chunk = variable.storage.chunk;
  bw::Coords counts = axes.axes.shape();
  for (int axis = 0; axis < bw::max_axes; ++axis)
    counts[axis] = divide_up(counts[axis], chunk[axis]);
  if (counts.product() > most_chunks || chunk[y_axis] * chunk[x_axis] < least_level_cells)
    return {};

  std::vector<std::int64_t> offsets;
  for (std::int64_t index = 0; index < counts.product(); ++index) {
    std::vector<std::size_t> origin(axes.stored.size());
    std::int64_t rest = index;
    for (std::size_t i = origin.size(); i-- > 0; rest /= counts[axes.stored[i]]) {
      origin[i] = rest % counts[axes.stored[i]] * chunk[axes.stored[i]];
    }
    const std::optional<std::int64_t> offset = dataset.chunk_offset(origin);
    if (!offset) return {};
    offsets.push_back(*offset);
  }
  return offsets;
}

// Whether the dataset has the variable's shape. It is shorter if another variable has more records,
// and is something else if the variable shares its name with a dimension.
bool is_whole(const Hdf5Dataset& dataset, const Variable& variable, const NetcdfFile& file,
              const FileAxes& axes) {
  const std::vector<std::size_t> extent = dataset.extent();
  if (extent.size() != axes.stored.size()) return false;
  const bw::Coords shape = axes.axes.shape();
  const auto length = [&](Axis axis) { return static_cast<std::size_t>(shape[axis]); };
  if (std::ranges::equal(extent, axes.stored, {}, {}, length)) return true;
  // The library fills in missing records, but not reliably if an inner axis is unlimited (4.9.0).
  const std::vector<int> dimensions = file.dimensions(variable.storage.variable);
  if (std::any_of(dimensions.begin() + 1, dimensions.end(),
                  [&](int dimension) { return file.is_unlimited(dimension); })) {
    file.refuse(fmt::format("'{}' stops short of the end of its unlimited axes; write all of it",
                            variable.name));
  }
  return false;
}

void inspect_netcdf4(Variable& variable, const NetcdfFile& file, const FileAxes& axes) {
  Storage& storage = variable.storage;
  int layout = 0;
  int endian = 0;
  std::array<std::size_t, bw::max_axes> chunk{};
  file.check(nc_inq_var_chunking(file.id(), storage.variable, &layout, chunk.data()));
  file.check(nc_inq_var_endian(file.id(), storage.variable, &endian));
  const std::endian order = endian == NC_ENDIAN_BIG ? std::endian::big : std::endian::little;
  const Hdf5Dataset dataset(file.path(), variable.name);
  const bool whole = is_whole(dataset, variable, file, axes);
  if (layout != NC_CHUNKED) {
    if (const auto offset = dataset.offset(); offset && whole) {
      return make_plain(variable, {*offset}, order);
    }
    storage.chunk = {1, 1, 1, storage.chunk[x_axis]};
    return;
  }

  for (std::size_t i = 0; i < axes.stored.size(); ++i) {
    storage.chunk[axes.stored[i]] = static_cast<std::int64_t>(chunk[i]);
  }
  if (!whole) return;
  std::size_t count = 0;
  file.check(nc_inq_var_filter_ids(file.id(), storage.variable, &count, nullptr));
  if (count == 0) {
    std::vector<std::int64_t> offsets = chunk_offsets(variable, dataset, axes);
    if (!offsets.empty()) return make_plain(variable, std::move(offsets), order);
  }
  std::vector<unsigned> filters(count);
  file.check(nc_inq_var_filter_ids(file.id(), storage.variable, &count, filters.data()));
  storage.deflated = !filters.empty() && filters.back() == H5Z_FILTER_DEFLATE;
  storage.shuffled = !filters.empty() && filters.front() == H5Z_FILTER_SHUFFLE;
  const std::size_t known = (storage.deflated ? 1 : 0) + (storage.shuffled ? 1 : 0);
  if (known == count && order == std::endian::native) storage.kind = Storage::Kind::chunked;
}

}  // namespace

int find_variable(const NetcdfFile& file, const std::string& name) {
  if (const std::optional<int> variable = file.find(name)) return *variable;
  file.refuse(fmt::format("has no variable '{}'; choose --u and --v from: {}", name,
                          fmt::join(file.variable_names(), ", ")));
}

Variable inspect_variable(const NetcdfFile& file, const std::optional<ClassicHeader>& classic,
                          const std::string& name, const FileAxes& axes) {
  const int id = find_variable(file, name);
  Encoding encoding = read_encoding(file, id, name);
  Variable variable{name, {.variable = id, .chunk = axes.axes.shape()}, std::move(encoding)};
  if (!classic) {
    inspect_netcdf4(variable, file, axes);
    return variable;
  }
  const ClassicHeader::Variable& place = classic->variables.at(id);
  make_plain(variable, {static_cast<std::int64_t>(place.offset)}, std::endian::big);
  if (place.has_records) {
    variable.storage.strides[axes.stored[0]] = static_cast<std::int64_t>(classic->record_bytes);
  }
  return variable;
}

}  // namespace census
