#include "io/output/zarr_metadata.hpp"

#include <fmt/format.h>

#include <cmath>

#include "io/output/compression.hpp"

namespace bw::io {
namespace {

using nlohmann::json;
using Kind = ElementType::Kind;

json type_name(ElementType type) {
  if (type.kind == Kind::bytes) {
    return {{"name", "null_terminated_bytes"}, {"configuration", {{"length_bytes", type.bytes}}}};
  }
  if (type.kind == Kind::boolean) return "bool";
  if (type.kind == Kind::text) return "string";
  const char* const family = type.kind == Kind::real      ? "float"
                             : type.kind == Kind::complex ? "complex"
                             : type.kind == Kind::integer ? "int"
                                                          : "uint";
  return fmt::format("{}{}", family, 8 * type.bytes);
}

// JSON has no numbers for these, and Zarr spells them so.
json real_value(double number) {
  if (std::isfinite(number)) return number;
  return std::isnan(number) ? "NaN" : number > 0 ? "Infinity" : "-Infinity";
}

json value_as(ElementType type, double number) {
  if (type.kind == Kind::real) return real_value(number);
  if (type.kind == Kind::complex) return {real_value(number), 0};
  if (type.kind == Kind::boolean) return number != 0;
  if (type.is_string()) return "";
  if (number < 0) return static_cast<std::int64_t>(number);
  return number < 0x1p64 ? static_cast<std::uint64_t>(number) : UINT64_MAX;
}

// One of an attribute's numbers. A double would round a large integer.
json value_as(ElementType type, const Attribute& attribute, std::size_t index) {
  const bool is_integer = type.kind == Kind::integer || type.kind == Kind::unsigned_integer;
  if (!is_integer || attribute.integers.empty()) return value_as(type, attribute.numbers[index]);
  const std::int64_t exact = attribute.integers.at(index);
  return attribute.type == DataType::uint64 ? json(static_cast<std::uint64_t>(exact)) : json(exact);
}

// xarray keeps the _FillValue of real numbers as the bytes of a double, in Base64.
std::string in_base64(double number) {
  constexpr std::string_view alphabet =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  const std::uint64_t bits = __builtin_bswap64(std::bit_cast<std::uint64_t>(number));
  std::string text;
  for (int shift = 58; shift > 0; shift -= 6) text += alphabet[bits >> shift & 63];
  return text + alphabet[bits << 2 & 63] + '=';
}

json codecs_of(ElementType type, bool is_sparse) {
  const bool is_text = type.kind == Kind::text;
  const json layout = is_text ? json{{"name", "vlen-utf8"}, {"configuration", json::object()}}
                              : json{{"name", "bytes"}, {"configuration", {{"endian", "little"}}}};
  const json blosc{{"cname", is_sparse ? "lz4" : "zstd"},
                   {"clevel", blosc_level},
                   {"shuffle", is_sparse ? "noshuffle" : "shuffle"},
                   {"typesize", type.is_string() ? 1 : type.bytes},
                   {"blocksize", 0}};
  return {layout, {{"name", "blosc"}, {"configuration", blosc}}};
}

}  // namespace

json attributes_as_json(const Attributes& attributes) {
  json all = json::object();
  for (const auto& [name, value] : attributes) {
    if (!is_number(value.type)) {
      all[name] = value.words.empty() ? json(value.text) : json(value.words);
      continue;
    }
    json numbers = json::array();
    for (std::size_t i = 0; i < value.numbers.size(); ++i) {
      numbers.push_back(value_as(element_type(value.type), value, i));
    }
    all[name] = numbers.size() == 1 ? numbers[0] : numbers;
  }
  return all;
}

json array_metadata(const ArrayDescription& array) {
  static_assert(std::endian::native == std::endian::little);
  json attributes = attributes_as_json(array.attributes);
  json fill = value_as(array.type, array.type.kind == Kind::real ? NAN : 0);
  if (const auto given = array.attributes.find("_FillValue");
      given != array.attributes.end() && !given->second.numbers.empty()) {
    const std::string real = in_base64(given->second.numbers.front());
    json& stated = attributes["_FillValue"] = fill = value_as(array.type, given->second, 0);
    if (array.type.kind == Kind::real) stated = real;
    if (array.type.kind == Kind::complex) stated = json::array({real, in_base64(0)});
  }
  return {{"zarr_format", 3},
          {"node_type", "array"},
          {"shape", array.shape},
          {"data_type", type_name(array.type)},
          {"chunk_grid", {{"name", "regular"}, {"configuration", {{"chunk_shape", array.chunk}}}}},
          {"chunk_key_encoding", {{"name", "default"}, {"configuration", {{"separator", "."}}}}},
          {"fill_value", std::move(fill)},
          {"codecs", codecs_of(array.type, array.is_sparse)},
          {"attributes", std::move(attributes)},
          {"dimension_names", array.dimensions}};
}

json group_metadata(const Attributes& attributes, json arrays) {
  return {{"zarr_format", 3},
          {"node_type", "group"},
          {"attributes", attributes_as_json(attributes)},
          {"consolidated_metadata",
           {{"kind", "inline"}, {"must_understand", false}, {"metadata", std::move(arrays)}}}};
}

Bytes text_chunk(const ArrayDescription& array) {
  std::string chunk;
  const auto add_count = [&](std::uint32_t count) {
    chunk.append(reinterpret_cast<const char*>(&count), sizeof count);
  };
  add_count(array.values.size() / array.type.bytes);
  for (std::size_t at = 0; at < array.values.size(); at += array.type.bytes) {
    std::string_view text = array.values.text().substr(at, array.type.bytes);
    text = text.substr(0, text.find('\0'));
    add_count(text.size());
    chunk += text;
  }
  return Bytes::copy_of(chunk);
}

}  // namespace bw::io
