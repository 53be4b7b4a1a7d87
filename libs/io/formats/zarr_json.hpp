#pragma once

// What the readers of Zarr's JSON documents share.

#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "io/file_index.hpp"

namespace bw::io {

using Json = nlohmann::json;

namespace zarr {

inline void require(bool condition, const char* otherwise) {
  if (!condition) throw Malformed(otherwise);
}

// Null if it is absent.
inline const Json& member(const Json& object, const char* name) {
  static const Json null;
  return object.is_object() && object.contains(name) ? object[name] : null;
}

inline std::vector<std::int64_t> lengths(const Json& list) {
  require(list.is_array(), "a shape is not a list");
  std::vector<std::int64_t> values;
  for (const Json& length : list) {
    require(length.is_number_unsigned() && length <= INT64_MAX, "a length is not a whole number");
    values.push_back(length.get<std::int64_t>());
  }
  return values;
}

inline std::optional<double> real_number(const Json& value) {
  if (value.is_number()) return value.get<double>();
  if (value.is_boolean()) return value.get<bool>() ? 1 : 0;
  if (value == "NaN") return std::numeric_limits<double>::quiet_NaN();
  if (value == "Infinity") return std::numeric_limits<double>::infinity();
  if (value == "-Infinity") return -std::numeric_limits<double>::infinity();
  return std::nullopt;
}

// Version 3 names an extension by a string, or by an object with its configuration.
inline std::string name_of(const Json& extension) {
  return (extension.is_string() ? extension : extension.at("name")).get<std::string>();
}
inline const Json& configuration(const Json& extension) {
  return member(extension, "configuration");
}

}  // namespace zarr
}  // namespace bw::io
