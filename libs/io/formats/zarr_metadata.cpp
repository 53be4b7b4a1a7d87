#include "io/formats/zarr_metadata.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <blockwork/io/description.hpp>
#include <charconv>
#include <numeric>
#include <set>

#include "io/data_type.hpp"
#include "io/number_filters.hpp"

namespace bw::io {
namespace {

using namespace zarr;

constexpr bool is_big_endian = std::endian::native == std::endian::big;

// Thrown for what is valid Zarr, but cannot be read here. It completes "'name' ...".
struct Unreadable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[noreturn]] void unknown_codec(const std::string& name) {
  throw Unreadable(
      fmt::format("uses the unknown codec '{}'; store it with Blosc, zstd or gzip", name));
}

[[noreturn]] void unknown_setting(const std::string& codec, const char* name, const Json& value) {
  throw Unreadable(
      fmt::format("has the {} {:.40} for its codec '{}', which has no known meaning; correct that, "
                  "or write the "
                  "store again",
                  name, value.dump(-1, ' ', /*ensure_ascii=*/true), codec));
}

// Whether a setting that has two possible values has the `other`, rather than the `usual` or none.
bool chooses(const std::string& codec, const Json& settings, const char* name, const char* usual,
             const char* other) {
  const Json& value = member(settings, name);
  if (!value.is_null() && value != usual && value != other) unknown_setting(codec, name, value);
  return value == other;
}

void read_chunk_shape(Storage& storage, const Json& list, const VariableInfo& variable,
                      bool in_shards = false) {
  const std::vector<std::int64_t> values = lengths(list);
  require(values.size() == variable.shape.size(), "the chunks do not have the array's axes");
  require(std::ranges::count(values, 0) == 0 || std::ranges::count(variable.shape, 0) > 0,
          "the chunks are empty");
  const std::vector<int> surplus = surplus_axes(variable);
  if (std::ranges::any_of(surplus, [&](int axis) { return values[axis] != 1; })) {
    throw Unreadable(surplus_axis_in_chunks);
  }
  if (storage.merged) {
    set_merged_chunks(storage, values, in_shards);
    if (storage.unreadable.empty()) return;
    throw Unreadable(storage.unreadable);
  }
  Coords& shape = storage.chunk_shape =
      values.empty() ? Coords{1} : Coords(without_axes(values, surplus));
  for (int axis = 0; axis < shape.size(); ++axis) shape[axis] += shape[axis] == 0 ? 1 : 0;
}

// The stored form of an array's fill_value. Without one, Zarr reads absent chunks as zeros.
std::string stored_fill(const Json& value, const Encoding& encoding) {
  if (value == "NaT") return stored_fill(INT64_MIN, encoding);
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

// The NetCDF library shuffles by the size of the cells, and writes 0 for that, in some versions as
// text. To numcodecs, the number 0 means that nothing is shuffled.
std::uint32_t shuffled_bytes(const Json& setting, const Array& array, std::uint32_t if_absent) {
  if (setting.is_null()) return if_absent;
  const Json size =
      setting.is_string() ? Json::parse(setting.get<std::string>(), nullptr, false) : setting;
  if (!size.is_number_unsigned() || size > UINT32_MAX)
    unknown_setting("shuffle", "elementsize", setting);
  if (size != 0) return size.get<std::uint32_t>();
  const auto cell_bytes = static_cast<std::uint32_t>(bytes_of(array.variable.type));
  if (setting.is_string() || array.is_from_netcdf || cell_bytes == 1) return cell_bytes;
  throw Unreadable(fmt::format(
      "is shuffled with an elementsize of 0, which has two meanings; set that to {} if the NetCDF "
      "library wrote it, or else to 1",
      cell_bytes));
}

// A codec from bytes to bytes. The settings of a compressor matter only to the writer, since its
// output repeats those that a reader needs.
Codec byte_codec(const std::string& full_name, const Json& settings, const Array& array) {
  using enum Codec::Kind;
  static const std::map<std::string, Codec::Kind> kinds{
      {"blosc", blosc}, {"zstd", zstd}, {"gzip", gzip},     {"zlib", zlib},
      {"lz4", lz4},     {"bz2", bzip2}, {"crc32c", crc32c}, {"fletcher32", fletcher32}};
  const bool is_wrapped = full_name.starts_with("numcodecs.");  // as in version 3
  const std::string name = full_name.substr(is_wrapped ? full_name.find('.') + 1 : 0);
  if (name == "shuffle") {
    const auto if_absent =
        static_cast<std::uint32_t>(is_wrapped ? bytes_of(array.variable.type) : 4);
    return {shuffle, {shuffled_bytes(member(settings, "elementsize"), array, if_absent)}};
  }
  const auto found = kinds.find(name);
  if (found == kinds.end() || chooses(name, settings, "location", "end", "start"))
    unknown_codec(name);
  return {found->second};
}

double finite_setting(const std::string& codec, const Json& settings, const char* name) {
  const Json& value = member(settings, name);
  if (!value.is_number() || (value == 0 && std::string_view(name) == "scale"))
    unknown_setting(codec, name, value);
  return value.get<double>();
}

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
    steps = {scaling_filter(type, stored, finite_setting(name, settings, "scale"),
                            finite_setting(name, settings, "offset"))};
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
  const Json& stated = member(settings, name);
  const std::string text = stated.is_null() ? otherwise : stated.get<std::string>();
  require(text == "." || text == "/", "the separator in chunk keys is neither '.' nor '/'");
  return text[0];
}

void read_zarr2_storage(Storage& storage, ZarrChunks& chunks, const Array& described,
                        const Json& array) {
  const VariableInfo& variable = described.variable;
  const bool is_one_cell = described.is_padded_scalar && array.at("chunks") == Json::array({1});
  read_chunk_shape(storage, is_one_cell ? Json::array() : array.at("chunks"), variable);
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
      storage.codecs.push_back(byte_codec(name, filter, described));
  }
  if (const Json& compressor = array.at("compressor"); !compressor.is_null()) {
    storage.codecs.push_back(
        byte_codec(compressor.at("id").get<std::string>(), compressor, described));
  }
}

bool stores_big_endian(const Json& bytes_codec) {
  return chooses("bytes", configuration(bytes_codec), "endian", "little", "big");
}

void read_zarr3_codecs(Storage& storage, const Array& described, const Json& codecs) {
  const VariableInfo& variable = described.variable;
  std::vector<std::uint32_t> order(variable.shape.size());  // of all transpositions together
  std::iota(order.begin(), order.end(), 0);
  bool has_bytes = false;
  for (const Json& codec : codecs) {
    const std::string name = name_of(codec);
    if (has_bytes) {
      storage.codecs.push_back(byte_codec(name, configuration(codec), described));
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
  ZarrChunks::Shards shards{
      .chunks = storage.chunk_shape,
      .index_at_end = !chooses("sharding_indexed", settings, "index_location", "end", "start")};
  read_chunk_shape(storage, settings.at("chunk_shape"), variable, /*in_shards=*/true);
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

// By version 3, a reader must refuse what it does not know, unless that says otherwise.
void refuse_unknown_keys(const Json& array) {
  static const std::set<std::string> known{
      "zarr_format",         "node_type",  "shape",  "data_type",  "chunk_grid",
      "chunk_key_encoding",  "fill_value", "codecs", "attributes", "dimension_names",
      "storage_transformers"};
  for (const auto& [key, value] : array.items()) {
    if (known.contains(key) || value.is_null() || member(value, "must_understand") == false)
      continue;
    throw Unreadable(
        fmt::format("uses the unknown extension '{:.40}' of Zarr; write it without that", key));
  }
}

void read_zarr3_storage(Storage& storage, ZarrChunks& chunks, const Array& described,
                        const Json& array) {
  const VariableInfo& variable = described.variable;
  refuse_unknown_keys(array);
  const Json& grid = array.at("chunk_grid");
  const Json& keys = array.at("chunk_key_encoding");
  if (name_of(grid) != "regular" || (name_of(keys) != "default" && name_of(keys) != "v2") ||
      !member(array, "storage_transformers").empty()) {
    throw Unreadable("uses an unknown extension of Zarr for the layout of its chunks");
  }
  read_chunk_shape(storage, configuration(grid).at("chunk_shape"), variable);
  const bool is_default = name_of(keys) == "default";
  chunks.separator = separator(configuration(keys), "separator", is_default ? "/" : ".");
  if (is_default) chunks.prefix = {'c', chunks.separator};
  const Json* codecs = &array.at("codecs");
  if (codecs->size() == 1 && name_of(codecs->at(0)) == "sharding_indexed") {
    chunks.shards = read_shards(storage, variable, configuration(codecs->at(0)));
    codecs = &configuration(codecs->at(0)).at("codecs");
  }
  read_zarr3_codecs(storage, described, *codecs);
}

// The first of its codecs, and so the last to be undone.
void count_days_for_months(Storage& storage, std::uint32_t months_in_a_step) {
  const Codec filter = months_filter(months_in_a_step, storage.encoding.swapped);
  storage.codecs.insert(storage.codecs.begin(), filter);
  const std::string fill = storage.fill;
  undo_number_filter(filter, std::as_bytes(std::span(fill)),
                     std::as_writable_bytes(std::span(storage.fill)));
}

void add_array(FileIndex& index, Array described, const std::string& directory,
               const char* document, const Json& array, auto read_storage) {
  VariableInfo& variable = described.variable;
  const Json& fill = member(array, "fill_value");
  // As in a NetCDF file, bytes have no default fill if they were written without filling.
  const bool has_default =
      described.is_from_netcdf && (bytes_of(variable.type) > 1 || !fill.is_null());
  Storage storage = storage_for(variable, described.swapped,
                                has_default ? DefaultFill::is_missing : DefaultFill::is_number);
  storage.directory = directory;
  storage.document = document;
  try {
    if (storage.unreadable.empty()) {
      ZarrChunks chunks{.is_scalar = variable.shape.empty(),
                        .surplus_axes = surplus_axes(variable)};
      read_storage(storage, chunks, described, array);
      chunks.merged = storage.merged;
      storage.chunks = std::move(chunks);
      storage.fill = stored_fill(fill, storage.encoding);
      if (described.months_in_a_step > 0)
        count_days_for_months(storage, described.months_in_a_step);
      check_chunk_shape(storage);
    }
  } catch (const Unreadable& reason) {
    storage.unreadable = reason.what();
  }
  // Whoever compares the array with what xarray has made of it needs to see this.
  if (described.unheeded_fill)
    variable.attributes.try_emplace("_FillValue", *described.unheeded_fill);
  index.variables.push_back(std::move(variable));
  index.storage.push_back(std::move(storage));
}

}  // namespace

std::string as_strict_json(std::string text) {
  constexpr int max_depth = 64;  // comparing and copying documents are recursive
  std::string strict;
  std::size_t copied = 0;
  bool is_in_string = false;
  int depth = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char letter = text[at];
    if (letter == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      at += letter == '\\' ? 1 : 0;
    } else if (letter == 'N' || letter == 'I' || letter == '-') {
      for (const std::string_view word : {"NaN", "Infinity", "-Infinity"}) {
        if (text.compare(at, word.size(), word) != 0) continue;
        strict.append(text, copied, at - copied).append("\"").append(word).append("\"");
        copied = at + word.size();
        at = copied - 1;
      }
    } else {
      depth += (letter == '[' || letter == '{') - (letter == ']' || letter == '}');
      require(depth <= max_depth, "it is nested too deeply");
    }
  }
  if (copied == 0) return text;
  strict.append(text, copied);
  return strict;
}

Json parse_zarr_json(std::string_view text) {
  return Json::parse(as_strict_json(std::string(text)));
}

bool names_netcdf(const Attributes& of_store) {
  return of_store.contains("_NCProperties") || of_store.contains("_nczarr_superblock");
}

void add_zarr2_array(FileIndex& index, const std::string& name, const std::string& directory,
                     const Json& array, const Json& attributes, bool is_in_netcdf_store) {
  add_array(index, describe_version2(name, array, attributes, is_in_netcdf_store), directory,
            ".zarray", array, read_zarr2_storage);
}

void add_zarr3_array(FileIndex& index, const std::string& name, const std::string& directory,
                     const Json& array) {
  add_array(index, describe_version3(name, array), directory, "zarr.json", array,
            read_zarr3_storage);
}

}  // namespace bw::io
