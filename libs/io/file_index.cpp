#include "io/file_index.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "io/data_type.hpp"
#include "io/units.hpp"

namespace bw {
namespace {

// Some programs write numbers as text.
std::vector<double> numbers_of(const Attribute& attribute) {
  if (attribute.text.empty()) return attribute.numbers;
  char* end = nullptr;
  const double value = std::strtod(attribute.text.c_str(), &end);
  return *end == '\0' ? std::vector{value} : std::vector<double>();
}

}  // namespace

std::string VariableInfo::text(const std::string& attribute) const {
  const auto found = attributes.find(attribute);
  return found == attributes.end() ? "" : found->second.text;
}

bool VariableInfo::is_marked_unsigned() const {
  const bool is_signed = type == DataType::int8 || type == DataType::int16 ||
                         type == DataType::int32 || type == DataType::int64;
  return is_signed && io::lowered(text("_Unsigned")) == "true";
}

double VariableInfo::number_or(const std::string& attribute, double otherwise) const {
  const auto found = attributes.find(attribute);
  if (found == attributes.end()) return otherwise;
  const std::vector<double> numbers = numbers_of(found->second);
  return numbers.empty() ? otherwise : numbers[0];
}

namespace io {
namespace {

constexpr double max_array_bytes = 0x1p60;
constexpr double max_compressed_chunk_bytes = 0x1p32;  // HDF5's limit

// The values that NetCDF's formats define for cells that were never written.
constexpr std::tuple<float, double, std::int8_t, std::uint8_t, std::int16_t, std::uint16_t,
                     std::int32_t, std::uint32_t, std::int64_t, std::uint64_t>
    default_fills{0x1.ep122F, 0x1.ep122,  -127,           255,           -32767, 65535,
                  -INT32_MAX, UINT32_MAX, -INT64_MAX + 1, UINT64_MAX - 1};

// An attribute's values, cast to the variable's type T by the rule of docs/spec/census.md.
template <class T>
std::vector<T> values_as(const VariableInfo& variable, const std::string& name) {
  const auto found = variable.attributes.find(name);
  if (found == variable.attributes.end()) return {};
  std::vector<T> values;
  if (std::is_integral_v<T> && !found->second.integers.empty()) {
    for (const std::int64_t value : found->second.integers) values.push_back(static_cast<T>(value));
    return values;
  }
  for (const double number : numbers_of(found->second)) {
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
  return values;
}

template <class T>
void set_missing_values(Storage& storage, const VariableInfo& variable) {
  std::vector<T> values = values_as<T>(variable, "_FillValue");
  if (values.empty()) values.push_back(std::get<T>(default_fills));
  storage.fill = stored_form(values[0], storage.encoding.swapped);
  for (const T value : values_as<T>(variable, "missing_value")) {
    if (std::ranges::find(values, value) == values.end()) values.push_back(value);
  }
  std::erase_if(values, [](T value) { return std::isnan(static_cast<double>(value)); });
  storage.encoding.missing = std::move(values);
}

// CF wants the range as it is stored. Some files give it unpacked, which its type then shows.
void set_valid_range(Encoding& encoding, const VariableInfo& variable) {
  const auto set = [&](const char* name, std::size_t place, bool is_least) {
    const auto found = variable.attributes.find(name);
    if (found == variable.attributes.end() || found->second.numbers.size() <= place) return;
    double value = found->second.numbers[place];
    if (found->second.integers.empty() && variable.type >= DataType::int8) {
      value = (value - encoding.offset) / encoding.scale;
      is_least ^= encoding.scale < 0;
    } else if (encoding.is_unsigned && value < 0) {
      value += std::ldexp(1, 8 * static_cast<int>(encoding.cell_bytes()));
    }
    if (!std::isnan(value)) (is_least ? encoding.valid_min : encoding.valid_max) = value;
  };
  set("valid_min", 0, true);
  set("valid_max", 0, false);
  set("valid_range", 0, true);
  set("valid_range", 1, false);
}

double bytes_in(std::span<const std::int64_t> shape, std::int64_t cell_bytes) {
  auto bytes = static_cast<double>(cell_bytes);
  for (const std::int64_t length : shape) bytes *= std::max(static_cast<double>(length), 1.0);
  return bytes;
}

std::string why_unreadable(const VariableInfo& variable) {
  if (!is_number(variable.type)) return "does not hold integers, float32 or float64";
  if (variable.shape.size() > max_axes) {
    return fmt::format("has {} axes, and at most {} can be read", variable.shape.size(), max_axes);
  }
  if (std::ranges::any_of(variable.shape, [](std::int64_t length) { return length < 0; }) ||
      bytes_in(variable.shape, bytes_of(variable.type)) > max_array_bytes) {
    return "has an impossible shape, so the header is damaged";
  }
  for (const char* name : {"_FillValue", "missing_value", "scale_factor", "add_offset"}) {
    const auto found = variable.attributes.find(name);
    if (found == variable.attributes.end()) continue;
    if (!found->second.text.empty() && numbers_of(found->second).empty()) {
      return fmt::format("has an attribute {} that is not a number; correct it with ncatted", name);
    }
  }
  return "";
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

Storage storage_for(const VariableInfo& variable, bool swapped) {
  Storage storage;
  storage.unreadable = why_unreadable(variable);
  if (!storage.unreadable.empty()) return storage;
  storage.shape = variable.shape.empty() ? Coords{1} : Coords(variable.shape);
  storage.extent = storage.chunk_shape = storage.shape;
  for (int axis = 0; axis < storage.shape.size(); ++axis) {
    storage.chunk_shape[axis] = std::max<std::int64_t>(storage.shape[axis], 1);
  }
  storage.encoding.scale = variable.number_or("scale_factor", 1);
  storage.encoding.offset = variable.number_or("add_offset", 0);
  storage.encoding.swapped = swapped;
  with_type(variable.type, [&]<class T>(T) { set_missing_values<T>(storage, variable); });
  storage.encoding.is_unsigned = variable.is_marked_unsigned();
  set_valid_range(storage.encoding, variable);
  return storage;
}

void check_chunk_shape(Storage& storage) {
  const Coords& shape = storage.chunk_shape;
  const double bytes = bytes_in({shape.begin(), shape.end()}, storage.encoding.cell_bytes());
  if (shape.size() != storage.shape.size() || std::ranges::min(shape) < 1 ||
      bytes > max_array_bytes) {
    storage.unreadable = "has an impossible chunk shape, so the header is damaged";
  } else if (!storage.codecs.empty() && bytes >= max_compressed_chunk_bytes) {
    storage.unreadable = "has compressed chunks of 4 GiB or more; store it in smaller ones";
  }
}

}  // namespace io
}  // namespace bw
