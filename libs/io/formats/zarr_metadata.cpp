#include "io/formats/zarr_metadata.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <blockwork/io/description.hpp>
#include <charconv>
#include <numeric>

#include "io/data_type.hpp"
#include "io/number_filters.hpp"

namespace bw::io {
namespace {

constexpr bool is_big_endian = std::endian::native == std::endian::big;

// Thrown for what is valid Zarr, but cannot be read here. It completes "'name' ...".
struct Unreadable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[noreturn]] void unknown_codec(const std::string& name) {
  throw Unreadable(
      fmt::format("uses the unknown codec '{}'; store it with Blosc, zstd or gzip", name));
}

void require(bool condition, const char* otherwise) {
  if (!condition) throw Malformed(otherwise);
}

// Null if it is absent.
const Json& member(const Json& object, const char* name) {
  static const Json null;
  return object.is_object() && object.contains(name) ? object[name] : null;
}

template <class T>
T member_or(const Json& object, const char* name, T otherwise) {
  return member(object, name).is_null() ? otherwise : object[name].get<T>();
}

// Version 3 names an extension by a string, or by an object with its configuration.
std::string name_of(const Json& extension) {
  return (extension.is_string() ? extension : extension.at("name")).get<std::string>();
}
const Json& configuration(const Json& extension) { return member(extension, "configuration"); }

std::vector<std::int64_t> lengths(const Json& list) {
  require(list.is_array(), "a shape is not a list");
  std::vector<std::int64_t> values;
  for (const Json& length : list) {
    require(length.is_number_unsigned() && length <= INT64_MAX, "a length is not a whole number");
    values.push_back(length.get<std::int64_t>());
  }
  return values;
}

Coords chunk_shape(const Json& list, const VariableInfo& variable) {
  const std::vector<std::int64_t> values = lengths(list);
  require(values.size() == variable.shape.size(), "the chunks do not have the array's axes");
  require(std::ranges::count(values, 0) == 0 || std::ranges::count(variable.shape, 0) > 0,
          "the chunks are empty");
  const std::vector<int> surplus = surplus_axes(variable);
  if (std::ranges::any_of(surplus, [&](int axis) { return values[axis] != 1; })) {
    throw Unreadable(surplus_axis_in_chunks);
  }
  Coords shape = values.empty() ? Coords{1} : Coords(without_axes(values, surplus));
  for (int axis = 0; axis < shape.size(); ++axis) shape[axis] += shape[axis] == 0 ? 1 : 0;
  return shape;
}

std::optional<double> real_number(const Json& value) {
  if (value.is_number()) return value.get<double>();
  if (value.is_boolean()) return value.get<bool>() ? 1 : 0;
  if (value == "NaN") return std::numeric_limits<double>::quiet_NaN();
  if (value == "Infinity") return std::numeric_limits<double>::infinity();
  if (value == "-Infinity") return -std::numeric_limits<double>::infinity();
  return std::nullopt;
}

Attribute to_attribute(const Json& value) {
  if (value.is_object() || value.is_null()) return {};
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

// The stored form of an array's fill_value. Without one, Zarr reads absent chunks as zeros.
std::string stored_fill(const Json& value, const Encoding& encoding) {
  return with_type(encoding.type(), [&]<class T>(T fill) {
    if (value.is_number_integer()) {
      fill = value.get<T>();
    } else if (const std::optional<double> number = real_number(value)) {
      if constexpr (std::is_floating_point_v<T>) {
        fill = static_cast<T>(*number);
      } else {
        require(std::abs(*number) < 0x1p63, "the fill value is not an integer");
        fill = static_cast<T>(static_cast<std::int64_t>(*number));
      }
    } else if (!value.is_null()) {
      const auto text = value.get<std::string>();
      std::uint64_t bits = 0;
      require(text.starts_with("0x") && text.size() == 2 + 2 * sizeof(T) &&
                  std::from_chars(text.data() + 2, text.data() + text.size(), bits, 16).ptr ==
                      text.data() + text.size(),
              "the fill value is not a number");
      const std::size_t skipped = is_big_endian ? sizeof bits - sizeof fill : 0;
      std::memcpy(&fill, reinterpret_cast<const char*>(&bits) + skipped, sizeof fill);
    }
    return stored_form(fill, encoding.swapped);
  });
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
  const bool is_text = name.starts_with('S') || name.starts_with('U') || name.ends_with("_bytes") ||
                       name.find("_utf") != std::string::npos;
  return is_text ? text : other;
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
  return variable;
}

// A codec from bytes to bytes.
Codec byte_codec(std::string name, const Json& settings) {
  using enum Codec::Kind;
  static const std::map<std::string, Codec::Kind> kinds{
      {"blosc", blosc}, {"zstd", zstd}, {"gzip", gzip},     {"zlib", zlib},
      {"lz4", lz4},     {"bz2", bzip2}, {"crc32c", crc32c}, {"fletcher32", fletcher32}};
  if (name.starts_with("numcodecs.")) name.erase(0, name.find('.') + 1);
  if (name == "shuffle") {
    const Json& size = member(settings, "elementsize");
    return {shuffle, {size.is_number_unsigned() ? size.get<std::uint32_t>() : 4}};
  }
  const auto found = kinds.find(name);
  if (found == kinds.end() || member(settings, "location") == "start") unknown_codec(name);
  return {found->second};
}

// A type as NumPy names it.
struct NumberType {
  DataType type;
  bool swapped;

  static NumberType of(const Json& name) {
    const std::string text = name.is_string() ? name.get<std::string>() : "";
    const bool has_order = text.find_first_of("<>|") == 0;
    return {data_type(text.substr(has_order ? 1 : 0)), text.starts_with(is_big_endian ? '<' : '>')};
  }
};

// Adds a filter of numcodecs from numbers to numbers, or returns false. Rounding is not undone.
bool add_number_filter(Storage& storage, std::string name, const Json& settings) {
  if (name.starts_with("numcodecs.")) name.erase(0, name.find('.') + 1);
  const Json& own = member(settings, name == "astype" ? "decode_dtype" : "dtype");
  const Json& other = member(settings, name == "astype" ? "encode_dtype" : "astype");
  const bool keeps_type = other.is_null() || other == own;
  if (name == "bitround" || (name == "quantize" && keeps_type)) return true;
  const auto [type, is_swapped] = NumberType::of(own);
  const auto [stored, is_stored_swapped] = NumberType::of(keeps_type ? own : other);
  if (!is_number(type) || !is_number(stored)) return false;
  const bool is_real = type <= DataType::float64;
  const Codec cast = scaling_filter(type, stored, 1, -0.0);  // which changes no sign of 0
  std::vector<Codec> steps;
  if (name == "delta" && is_real == (stored <= DataType::float64) &&
      bytes_of(stored) <= bytes_of(type)) {
    steps = {delta_filter(type)};
    if (stored != type) steps.push_back(cast);
  } else if (name == "fixedscaleoffset" && is_real && stored != DataType::float32) {
    steps = {scaling_filter(type, stored, settings.at("scale").get<double>(),
                            settings.at("offset").get<double>())};
  } else if ((name == "quantize" || name == "astype") && (is_real || stored > DataType::float64)) {
    steps = {cast};
  } else {
    return false;
  }
  if (is_swapped) steps.insert(steps.begin(), byte_swap_filter(type));
  if (is_stored_swapped) steps.push_back(byte_swap_filter(stored));
  storage.codecs.insert(storage.codecs.end(), steps.begin(), steps.end());
  return true;
}

char separator(const Json& settings, const char* name, const char* otherwise) {
  const auto text = member_or<std::string>(settings, name, otherwise);
  require(text == "." || text == "/", "the separator in chunk keys is neither '.' nor '/'");
  return text[0];
}

void read_zarr2_storage(Storage& storage, ZarrChunks& chunks, const VariableInfo& variable,
                        const Json& array) {
  storage.chunk_shape = chunk_shape(array.at("chunks"), variable);
  chunks.separator = separator(array, "dimension_separator", ".");
  require(array.at("order") == "C" || array.at("order") == "F", "the order is neither C nor F");
  if (array.at("order") == "F" && variable.shape.size() > 1) {
    std::vector<std::uint32_t> order(storage.shape.size());
    std::iota(order.rbegin(), order.rend(), 0);
    storage.codecs.push_back({Codec::Kind::transpose, order});
  }
  for (const Json& filter : member(array, "filters")) {
    const auto name = filter.at("id").get<std::string>();
    if (!add_number_filter(storage, name, filter))
      storage.codecs.push_back(byte_codec(name, filter));
  }
  if (const Json& compressor = array.at("compressor"); !compressor.is_null()) {
    storage.codecs.push_back(byte_codec(compressor.at("id").get<std::string>(), compressor));
  }
}

bool stores_big_endian(const Json& bytes_codec) {
  return member(configuration(bytes_codec), "endian") == "big";
}

void read_zarr3_codecs(Storage& storage, const VariableInfo& variable, const Json& codecs) {
  std::vector<std::uint32_t> order(variable.shape.size());  // of all transpositions together
  std::iota(order.begin(), order.end(), 0);
  bool has_bytes = false;
  for (const Json& codec : codecs) {
    const std::string name = name_of(codec);
    if (has_bytes) {
      storage.codecs.push_back(byte_codec(name, configuration(codec)));
    } else if (name == "transpose") {
      const std::vector<std::int64_t> axes = lengths(configuration(codec).at("order"));
      require(std::ranges::is_permutation(axes, order, std::equal_to()),
              "a transposition does not name each axis once");
      const std::vector<std::uint32_t> before = order;
      for (std::size_t i = 0; i < axes.size(); ++i) order[i] = before[axes[i]];
    } else if (name == "bytes") {
      has_bytes = true;
      if (!storage.codecs.empty() &&
          (!std::ranges::is_sorted(order) || stores_big_endian(codec) != is_big_endian))
        unknown_codec(name_of(codecs[0]));  // Filters are undone only on cells in the usual order.
      const std::vector<int> surplus = surplus_axes(variable);
      for (auto axis = surplus.rbegin(); axis != surplus.rend(); ++axis) {
        std::erase(order, static_cast<std::uint32_t>(*axis));
        for (std::uint32_t& other : order) other -= std::cmp_greater(other, *axis) ? 1 : 0;
      }
      if (!std::ranges::is_sorted(order)) storage.codecs.push_back({Codec::Kind::transpose, order});
      if (stores_big_endian(codec) != is_big_endian) storage.encoding.swapped = true;
    } else if (!add_number_filter(storage, name, configuration(codec))) {
      unknown_codec(name);
    }
  }
  require(has_bytes, "no codec turns the array into bytes");
}

// Replaces the storage's chunk shape, which is that of a shard, with that of the chunks in it.
ZarrChunks::Shards read_shards(Storage& storage, const VariableInfo& variable,
                               const Json& settings) {
  ZarrChunks::Shards shards{.chunks = storage.chunk_shape,
                            .index_at_end = member(settings, "index_location") != "start"};
  storage.chunk_shape = chunk_shape(settings.at("chunk_shape"), variable);
  double count = 1;
  for (int axis = 0; axis < shards.chunks.size(); ++axis) {
    require(shards.chunks[axis] % storage.chunk_shape[axis] == 0,
            "a shard is not made of whole chunks");
    shards.chunks[axis] /= storage.chunk_shape[axis];
    count *= static_cast<double>(shards.chunks[axis]);
  }
  require(count < 0x1p32, "a shard has too many chunks");
  for (const Json& codec : settings.at("index_codecs")) {
    if (name_of(codec) == "bytes") {
      shards.index_is_big_endian = stores_big_endian(codec);
    } else if (name_of(codec) != "crc32c" || std::exchange(shards.index_has_checksum, true)) {
      unknown_codec(name_of(codec));
    }
  }
  return shards;
}

void read_zarr3_storage(Storage& storage, ZarrChunks& chunks, const VariableInfo& variable,
                        const Json& array) {
  const Json& grid = array.at("chunk_grid");
  const Json& keys = array.at("chunk_key_encoding");
  if (name_of(grid) != "regular" || (name_of(keys) != "default" && name_of(keys) != "v2") ||
      !member(array, "storage_transformers").empty()) {
    throw Unreadable("uses an unknown extension of Zarr for the layout of its chunks");
  }
  storage.chunk_shape = chunk_shape(configuration(grid).at("chunk_shape"), variable);
  const bool is_default = name_of(keys) == "default";
  chunks.separator = separator(configuration(keys), "separator", is_default ? "/" : ".");
  if (is_default) chunks.prefix = {'c', chunks.separator};
  const Json* codecs = &array.at("codecs");
  if (codecs->size() == 1 && name_of(codecs->at(0)) == "sharding_indexed") {
    chunks.shards = read_shards(storage, variable, configuration(codecs->at(0)));
    codecs = &configuration(codecs->at(0)).at("codecs");
  }
  read_zarr3_codecs(storage, variable, *codecs);
}

void add_array(FileIndex& index, VariableInfo variable, const std::string& directory,
               const char* document, bool swapped, const Json& array, auto read_storage) {
  Storage storage = storage_for(variable, swapped, DefaultFill::is_number);
  storage.directory = directory;
  storage.document = document;
  try {
    if (storage.unreadable.empty()) {
      ZarrChunks chunks{.is_scalar = variable.shape.empty(),
                        .surplus_axes = surplus_axes(variable)};
      read_storage(storage, chunks, variable, array);
      storage.chunks = std::move(chunks);
      storage.fill = stored_fill(member(array, "fill_value"), storage.encoding);
      check_chunk_shape(storage);
    }
  } catch (const Unreadable& reason) {
    storage.unreadable = reason.what();
  }
  index.variables.push_back(std::move(variable));
  index.storage.push_back(std::move(storage));
}

}  // namespace

Json parse_zarr_json(std::string_view text) {
  constexpr int max_depth = 64;  // comparing and copying documents are recursive
  std::string strict;
  bool is_in_string = false;
  int depth = 0;
  while (!text.empty()) {
    std::size_t length = is_in_string && text[0] == '\\' ? 2 : 1;
    const char* quote = "";
    if (text[0] == '"') {
      is_in_string = !is_in_string;
    } else if (!is_in_string) {
      depth += (text[0] == '[' || text[0] == '{') - (text[0] == ']' || text[0] == '}');
      require(depth <= max_depth, "it is nested too deeply");
      for (const std::string_view word : {"NaN", "Infinity", "-Infinity"}) {
        if (text.starts_with(word)) std::tie(length, quote) = std::pair(word.size(), "\"");
      }
    }
    strict.append(quote).append(text.substr(0, length)).append(quote);
    text.remove_prefix(std::min(length, text.size()));
  }
  return Json::parse(strict);
}

Attributes zarr_attributes(const Json& attributes) {
  Attributes all;
  if (!attributes.is_object()) return all;
  for (const auto& [name, value] : attributes.items()) all[name] = to_attribute(value);
  return all;
}

void add_zarr2_array(FileIndex& index, const std::string& name, const std::string& directory,
                     const Json& array, const Json& attributes) {
  VariableInfo variable =
      describe(name, array, member(attributes, "_ARRAY_DIMENSIONS"), attributes);
  const Json& dtype = array.at("dtype");
  const std::string type = dtype.is_string() ? dtype.get<std::string>() : "";
  if (!type.empty()) variable.type = data_type(type.substr(1));
  // xarray takes the fill value of version 2 for the mark of a missing value.
  if (const Json& fill = member(array, "fill_value"); real_number(fill) && !fill.is_boolean()) {
    variable.attributes["_FillValue"] = to_attribute(fill);
  }
  add_array(index, std::move(variable), directory, ".zarray",
            type.starts_with('>') != is_big_endian, array, read_zarr2_storage);
}

void add_zarr3_array(FileIndex& index, const std::string& name, const std::string& directory,
                     const Json& array) {
  VariableInfo variable =
      describe(name, array, member(array, "dimension_names"), member(array, "attributes"));
  variable.type = data_type(name_of(array.at("data_type")));
  if (const std::optional<double> fill = from_base64(variable.text("_FillValue"))) {
    variable.attributes["_FillValue"] = {.type = DataType::float64, .numbers = {*fill}};
  }
  add_array(index, std::move(variable), directory, "zarr.json", false, array, read_zarr3_storage);
}

}  // namespace bw::io
