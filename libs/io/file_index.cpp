#include "io/file_index.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/io/description.hpp>
#include <cmath>

#include "io/data_type.hpp"
#include "io/missing_values.hpp"

namespace bw {

std::string VariableInfo::text(const std::string& attribute) const {
  const auto found = attributes.find(attribute);
  return found == attributes.end() ? "" : found->second.text;
}

bool VariableInfo::is_marked_unsigned() const {
  const bool is_signed = type == DataType::int8 || type == DataType::int16 ||
                         type == DataType::int32 || type == DataType::int64;
  return is_signed && io::said_to_be_unsigned(*this) == true;
}

double VariableInfo::number_or(const std::string& attribute, double otherwise) const {
  const auto found = attributes.find(attribute);
  if (found == attributes.end()) return otherwise;
  const std::vector<double> numbers = io::as_numbers(found->second).numbers;
  return numbers.empty() ? otherwise : numbers[0];
}

namespace io {
namespace {

constexpr double max_array_bytes = 0x1p60;
constexpr double max_compressed_chunk_bytes = 0x1p32;  // HDF5's limit

double bytes_in(std::span<const std::int64_t> shape, std::int64_t cell_bytes) {
  auto bytes = static_cast<double>(cell_bytes);
  for (const std::int64_t length : shape) bytes *= std::max(static_cast<double>(length), 1.0);
  return bytes;
}

constexpr const char* pack_again =
    "pack the original again, with a number as its _FillValue (ncatted -a _FillValue,,o,f,-32767)";

std::string why_meaningless(const VariableInfo& variable) {
  for (const char* name : {"_FillValue", "missing_value", "scale_factor", "add_offset"}) {
    const auto found = variable.attributes.find(name);
    if (found != variable.attributes.end() && is_no_number(found->second))
      return fmt::format("has an attribute {} that is not a number; correct it with ncatted", name);
  }
  for (const char* name : {"scale_factor", "add_offset"}) {
    if (!variable.attributes.contains(name)) continue;
    const std::vector<double> numbers = as_numbers(variable.attributes.at(name)).numbers;
    for (const double number : numbers) {
      if (!std::isfinite(number)) {
        return fmt::format("has the {} {}, so its values are lost; {}", name, number, pack_again);
      }
      if (number != numbers[0])
        return fmt::format("has several values of {}, where CF allows one; store it unpacked",
                           name);
    }
  }
  if (has_lost_its_fill(variable)) {
    return fmt::format(
        "is packed into integers, which cannot hold its _FillValue of NaN, so its land is lost; "
        "{}, or "
        "if it has no land, delete that attribute",
        pack_again);
  }
  if (variable.type > DataType::float64 && variable.attributes.contains("_Unsigned") &&
      !said_to_be_unsigned(variable).has_value()) {
    return "has an attribute _Unsigned that is neither true nor false; correct it with ncatted";
  }
  return "";
}

std::string why_unreadable(const VariableInfo& variable) {
  if (!is_number(variable.type))
    return "does not hold integers, float32 or float64; convert it to one of those";
  if (variable.shape.size() > max_axes && surplus_axes(variable).empty() &&
      !has_merged_axes(variable)) {
    return fmt::format("has {} axes, and at most {} can be read", variable.shape.size(), max_axes);
  }
  if (std::ranges::any_of(variable.shape, [](std::int64_t length) { return length < 0; }) ||
      bytes_in(variable.shape, bytes_of(variable.type)) > max_array_bytes) {
    return "has an impossible shape, so the header is damaged";
  }
  return why_meaningless(variable);
}

}  // namespace

std::int64_t bytes_of(DataType type) {
  if (!is_number(type)) return 1;
  return with_type(type, []<class T>(T) { return static_cast<std::int64_t>(sizeof(T)); });
}

Attribute numeric_attribute(DataType type, std::string_view stored, bool swapped) {
  Attribute attribute{.type = type};
  with_type(type, [&]<class T>(T value) {
    for (; stored.size() >= sizeof value; stored.remove_prefix(sizeof value)) {
      std::string bytes(stored.substr(0, sizeof value));
      if (swapped) std::ranges::reverse(bytes);
      std::memcpy(&value, bytes.data(), sizeof value);
      attribute.numbers.push_back(static_cast<double>(value));
      if constexpr (std::is_integral_v<T>) attribute.integers.push_back(value);
    }
  });
  return attribute;
}

Storage storage_for(const VariableInfo& variable, bool swapped, DefaultFill default_fill) {
  Storage storage;
  storage.unreadable = why_unreadable(variable);
  if (!storage.unreadable.empty()) return storage;
  if (has_merged_axes(variable)) {
    set_merged_shape(storage, variable.shape);
  } else {
    storage.shape = variable.shape.empty()
                        ? Coords{1}
                        : Coords(without_axes(variable.shape, surplus_axes(variable)));
  }
  storage.extent = storage.chunk_shape = storage.shape;
  for (int axis = 0; axis < storage.shape.size(); ++axis) {
    storage.chunk_shape[axis] = std::max<std::int64_t>(storage.shape[axis], 1);
  }
  storage.encoding.scale = variable.number_or("scale_factor", 1);
  storage.encoding.offset = variable.number_or("add_offset", 0);
  storage.encoding.swapped = swapped;
  storage.encoding.is_unsigned = variable.is_marked_unsigned();
  storage.default_fill = default_fill;
  set_missing_values(storage, variable);
  return storage;
}

void check_chunk_shape(Storage& storage) {
  const Coords& shape = storage.chunk_shape;
  const double bytes = bytes_in({shape.begin(), shape.end()}, storage.encoding.cell_bytes());
  if (shape.size() != storage.shape.size() || std::ranges::min(shape) < 1 ||
      bytes > max_array_bytes) {
    storage.unreadable = "has an impossible chunk shape, so the header is damaged";
  } else if (!storage.codecs.empty() &&
             bytes * growth_by(storage.codecs) >= max_compressed_chunk_bytes) {
    storage.unreadable = "has compressed chunks of 4 GiB or more; store it in smaller ones";
  } else if (storage.merged &&
             std::ranges::count(storage.codecs, Codec::Kind::transpose, &Codec::kind) > 0) {
    storage.unreadable = "has five axes, and chunks that are transposed; store them in C order";
  }
}

}  // namespace io
}  // namespace bw
