#pragma once

#include <algorithm>
#include <blockwork/io/encoding.hpp>
#include <cstring>
#include <stdexcept>
#include <string>

namespace bw::io {

// Calls `function` with a zero of the C++ type that a type of numbers stands for.
auto with_type(DataType type, auto function) {
  // clang-format off
  switch (type) {
    case DataType::float32: return function(float{});
    case DataType::float64: return function(double{});
    case DataType::int8:    return function(std::int8_t{});
    case DataType::uint8:   return function(std::uint8_t{});
    case DataType::int16:   return function(std::int16_t{});
    case DataType::uint16:  return function(std::uint16_t{});
    case DataType::int32:   return function(std::int32_t{});
    case DataType::uint32:  return function(std::uint32_t{});
    case DataType::int64:   return function(std::int64_t{});
    case DataType::uint64:  return function(std::uint64_t{});
    default: throw std::logic_error("that is not a type of numbers");
  }
  // clang-format on
}

// The bytes of a number, in this processor's order or the other.
std::string stored_form(auto value, bool swapped) {
  std::string bytes(sizeof value, '\0');
  std::memcpy(bytes.data(), &value, sizeof value);
  if (swapped) std::ranges::reverse(bytes);
  return bytes;
}

// An unsigned number of up to eight bytes.
inline std::uint64_t big_endian(std::string_view bytes) {
  std::uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<std::uint8_t>(byte);
  return value;
}
inline std::uint64_t little_endian(std::string_view bytes) {
  std::uint64_t value = 0;
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte) {
    value = value << 8 | static_cast<std::uint8_t>(*byte);
  }
  return value;
}

}  // namespace bw::io
