#include "io/formats/zarr_arrays.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <blockwork/io/attributes.hpp>
#include <blockwork/io/description.hpp>
#include <charconv>

#include "io/data_type.hpp"
#include "io/missing_values.hpp"
#include "io/units.hpp"

namespace bw::io {
namespace zarr {
namespace {

Attribute to_attribute(const Json& value) {
  if (value.is_object()) return {};
  Attribute attribute;
  std::vector<std::string> words;
  for (const Json& element : value) {  // a value that is no list is its own only element
    if (const std::optional<double> number = real_number(element)) {
      attribute.numbers.push_back(*number);
      if (element.is_number_integer()) attribute.integers.push_back(element.get<std::int64_t>());
    } else if (element.is_string()) {
      words.push_back(element.get<std::string>());
    }
  }
  if (words.size() == value.size())
    return {DataType::text, fmt::format("{}", fmt::join(words, " "))};
  if (attribute.numbers.size() != value.size()) return {};
  if (attribute.integers.size() != value.size()) attribute.integers.clear();
  attribute.type = attribute.integers.empty() ? DataType::float64 : DataType::int64;
  return attribute;
}

// In version 3, xarray writes a real _FillValue as the base64 of a little-endian float64.
std::optional<double> from_base64(std::string_view text) {
  constexpr std::string_view digits =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  if (text.size() != 12 || text.find_first_not_of(digits) != 11 || text[11] != '=') return {};
  std::uint64_t bits = 0;
  for (const char digit : text.substr(0, 10)) bits = bits << 6 | digits.find(digit);
  return std::bit_cast<double>(__builtin_bswap64(bits << 4 | digits.find(text[10]) >> 2));
}

// By the names of both versions; those of version 2 come after a letter for the byte order.
DataType data_type(const std::string& name) {
  using enum DataType;
  static const std::map<std::string, DataType> types{
      {"f4", float32},      {"f8", float64},      {"i1", int8},     {"u1", uint8},
      {"i2", int16},        {"u2", uint16},       {"i4", int32},    {"u4", uint32},
      {"i8", int64},        {"u8", uint64},       {"b1", uint8},    {"bool", uint8},
      {"float32", float32}, {"float64", float64}, {"int8", int8},   {"uint8", uint8},
      {"int16", int16},     {"uint16", uint16},   {"int32", int32}, {"uint32", uint32},
      {"int64", int64},     {"uint64", uint64},   {"string", text}, {"O", text}};
  const auto found = types.find(name);
  if (found != types.end()) return found->second;
  if (name.starts_with("M8[") || name.starts_with("m8[")) return int64;
  const bool is_text = name.starts_with('S') || name.starts_with('U') || name.ends_with("_bytes") ||
                       name.find("_utf") != std::string::npos;
  return is_text ? text : other;
}

// Adds the numbers of `mark` to the attribute `missing_value`, unless that is beyond repair.
void add_missing_value(VariableInfo& variable, const Attribute& mark) {
  const auto [entry, is_new] = variable.attributes.try_emplace("missing_value", mark);
  Attribute& all = entry->second;
  if (is_new || is_no_number(all)) return;
  all = as_numbers(all);
  const bool are_whole = all.integers.size() == all.numbers.size() && !mark.integers.empty();
  all.type = are_whole ? DataType::int64 : DataType::float64;
  all.numbers.push_back(mark.numbers.at(0));
  if (are_whole) all.integers.push_back(mark.integers.at(0));
  if (!are_whole) all.integers.clear();
}

// Gives NumPy's dates or durations, whose step is `count` times the unit, the attributes of CF.
void describe_times(Array& array, bool are_dates, const std::string& unit, std::int64_t count) {
  static const std::map<std::string, std::pair<std::string, double>> units{
      {"Y", {"months", 12}},
      {"M", {"months", 1}},
      {"W", {"days", 7}},
      {"D", {"days", 1}},
      {"h", {"hours", 1}},
      {"m", {"minutes", 1}},
      {"s", {"seconds", 1}},
      {"ms", {"milliseconds", 1}},
      {"us", {"microseconds", 1}},
      {"μs", {"microseconds", 1}},
      {"ns", {"nanoseconds", 1}},
      {"ps", {"nanoseconds", 1e-3}},
      {"fs", {"nanoseconds", 1e-6}},
      {"as", {"nanoseconds", 1e-9}}};
  constexpr std::int64_t max_count = 1 << 24;
  VariableInfo& variable = array.variable;
  const auto found = units.find(unit);
  const bool is_known = found != units.end() && count >= 1 && count <= max_count;
  variable.type = is_known ? DataType::int64 : DataType::other;
  if (!is_known) return;
  auto [name, scale] = found->second;
  scale *= static_cast<double>(count);
  if (are_dates && name == "months") {
    array.months_in_a_step = static_cast<std::uint32_t>(std::exchange(scale, 1));
    name = "days";
  }
  Attributes& attributes = variable.attributes;
  attributes["units"] = text_attribute(name + (are_dates ? " since 1970-01-01" : ""));
  if (are_dates) attributes["calendar"] = text_attribute("proleptic_gregorian");
  if (scale != 1) attributes["scale_factor"] = number_attribute({scale});
  add_missing_value(variable, number_attribute<std::int64_t>({INT64_MIN}));  // which is NaT
}

// Of a type such as "<M8[10s]".
void describe_times(Array& array, const std::string& dtype) {
  const std::size_t open = dtype.find('[');
  if (array.variable.type != DataType::int64 || open == std::string::npos) return;
  std::int64_t count = 1;
  const char* const end = dtype.data() + dtype.size();
  const std::string unit(std::from_chars(dtype.data() + open + 1, end, count).ptr, end);
  describe_times(array, dtype[open - 2] == 'M', unit.substr(0, unit.find(']')), count);
}

VariableInfo describe(const std::string& name, const Json& array, const Json& dimensions,
                      const Json& attributes) {
  VariableInfo variable;
  variable.name = name;
  variable.shape = lengths(array.at("shape"));
  variable.attributes = zarr_attributes(attributes);
  variable.attributes.erase("_ARRAY_DIMENSIONS");
  for (std::size_t axis = 0; axis < variable.shape.size(); ++axis) {
    const bool is_named =
        dimensions.is_array() && axis < dimensions.size() && dimensions[axis].is_string();
    variable.dimensions.push_back(is_named ? dimensions[axis].get<std::string>()
                                           : fmt::format("dim_{}", axis));
  }
  if (const std::optional<double> fill = from_base64(variable.text("_FillValue")))
    variable.attributes["_FillValue"] = number_attribute({*fill});
  return variable;
}

// The versions of the NetCDF library differ in the case of their keys, and in their document.
const Json& netcdf_key(const char* name, const Json& array, const Json& attributes) {
  for (const Json* document : {&attributes, &array}) {
    for (const std::string& key : {std::string(name), lowered(name)}) {
      if (const Json& found = member(*document, key.c_str()); !found.is_null()) return found;
    }
  }
  return member(array, name);
}

// Each is a path, such as "/time".
Json netcdf_dimensions(const Json& about) {
  Json names = Json::array();
  for (const char* key : {"dimrefs", "dimension_references"}) {
    for (const Json& path : member(about, key)) {
      const auto text = path.get<std::string>();
      names.push_back(text.substr(text.rfind('/') + 1));
    }
  }
  return names;
}

// JSON does not tell 5 from 5.0, or float32 from float64, so the NetCDF library lists the types.
void apply_types(Attributes& attributes, const Json& types) {
  for (auto& [name, attribute] : attributes) {
    const DataType type = NumberType::of(member(types, name.c_str())).type;
    if (!is_number(attribute.type) || !is_number(type)) continue;
    if (type <= DataType::float64) attribute.integers.clear();
    if (type <= DataType::float64 || !attribute.integers.empty()) attribute.type = type;
    for (double& number : attribute.numbers) {
      if (type == DataType::float32) number = static_cast<float>(number);
    }
  }
}

// xarray takes the fill value of version 2 for the `_FillValue`, and the NetCDF library takes the
// attribute of that name, or else its own default. So each of them marks missing values. But 0 is
// Zarr's default, which a writer who states another mark has not chosen.
void add_fill_value(Array& array, const Attribute& fill) {
  VariableInfo& variable = array.variable;
  const auto stated = variable.attributes.find("_FillValue");
  const bool is_coordinate = variable.dimensions == std::vector{variable.name} ||
                             (variable.shape.size() <= 1 && role_of(variable) == AxisRole::time);
  if ((is_coordinate || stated != variable.attributes.end()) && fill.numbers.at(0) == 0) {
    array.unheeded_fill = fill;
  } else if (stated == variable.attributes.end() && !array.is_from_netcdf) {
    variable.attributes["_FillValue"] = fill;
  } else if (!std::isnan(fill.numbers.at(0)) &&
             (stated == variable.attributes.end() || stated->second.numbers != fill.numbers)) {
    add_missing_value(variable, fill);
  }
}

}  // namespace

NumberType NumberType::of(const Json& name) {
  const std::string text = name.is_string() ? name.get<std::string>() : "";
  const bool has_order = text.find_first_of("<>|=") == 0;
  const char other_order = std::endian::native == std::endian::big ? '<' : '>';
  return {data_type(text.substr(has_order ? 1 : 0)), text.starts_with(other_order)};
}

Array describe_version2(const std::string& name, const Json& array, const Json& attributes,
                        bool is_in_netcdf_store) {
  const Json& about = netcdf_key("_NCZARR_ARRAY", array, attributes);
  const Json& named = member(attributes, "_ARRAY_DIMENSIONS");
  const Json& dtype = array.at("dtype");
  const auto [type, swapped] = NumberType::of(dtype);
  Array found{describe(name, array, named.empty() ? netcdf_dimensions(about) : named, attributes),
              swapped, is_in_netcdf_store || !about.is_null()};
  VariableInfo& variable = found.variable;
  variable.type = type;
  found.is_padded_scalar = variable.shape == std::vector<std::int64_t>{1} &&
                           (named == Json::array() || named == Json::array({"_scalar_"}) ||
                            member(about, "storage") == "scalar" || member(about, "scalar") == 1);
  if (found.is_padded_scalar) variable.shape.clear();
  if (found.is_padded_scalar) variable.dimensions.clear();
  apply_types(variable.attributes, member(netcdf_key("_NCZARR_ATTR", array, attributes), "types"));
  if (dtype.is_string()) describe_times(found, dtype.get<std::string>());
  if (const Json& fill = member(array, "fill_value"); real_number(fill) && !fill.is_boolean()) {
    Attribute mark = to_attribute(fill);
    if (type == DataType::float32 &&
        (found.is_from_netcdf || variable.attributes.contains("_FillValue")))
      mark = number_attribute({static_cast<float>(mark.numbers.at(0))});
    if (found.months_in_a_step == 0) add_fill_value(found, mark);
  }
  return found;
}

Array describe_version3(const std::string& name, const Json& array) {
  const Json& attributes = member(array, "attributes");
  const Json& named = member(array, "dimension_names");
  // A store that was converted from version 2 may still have its names among the attributes.
  Array found{describe(
      name, array, named.is_null() ? member(attributes, "_ARRAY_DIMENSIONS") : named, attributes)};
  const Json& type = array.at("data_type");
  found.variable.type = data_type(name_of(type));
  if (const bool are_dates = name_of(type) == "numpy.datetime64";
      are_dates || name_of(type) == "numpy.timedelta64") {
    const Json& count = configuration(type).at("scale_factor");
    describe_times(found, are_dates, configuration(type).at("unit").get<std::string>(),
                   count.is_number_integer() ? count.get<std::int64_t>() : 0);
  }
  return found;
}

}  // namespace zarr

Attributes zarr_attributes(const Json& attributes) {
  Attributes all;
  if (!attributes.is_object()) return all;
  for (const auto& [name, value] : attributes.items()) {
    if (!value.is_null()) all[name] = zarr::to_attribute(value);
  }
  return all;
}

}  // namespace bw::io
