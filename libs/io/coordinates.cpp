#include "io/coordinates.hpp"

#include <xxhash.h>

#include <algorithm>
#include <blockwork/io/series.hpp>
#include <cmath>
#include <numeric>
#include <set>

#include "io/variable_layout.hpp"

namespace bw::io {
namespace {

bool contains(const std::string& text, const char* part) {
  return text.find(part) != std::string::npos;
}

bool is_named_as_coordinate(const FileIndex& file, const std::string& name) {
  return std::ranges::any_of(file.variables, [&](const VariableInfo& other) {
    return (' ' + other.text("coordinates") + ' ').find(' ' + name + ' ') != std::string::npos;
  });
}

bool is_named_time(const VariableInfo& variable) {
  return variable.text("standard_name") == "time" || variable.text("axis") == "T" ||
         lowered(variable.name) == "time" || variable.name == "ocean_time";
}

// Such as the depths of a model whose levels move, which are as large as its fields.
bool varies_in_time(const FileIndex& file, const VariableInfo& variable) {
  if (variable.shape.size() < 3) return false;
  const std::string& first = variable.dimensions[0];
  return std::ranges::count(file.unlimited_dimensions, first) > 0 || lowered(first) == "time" ||
         std::ranges::any_of(file.variables, [&](const VariableInfo& other) {
           return other.dimensions == std::vector{first} && may_be_time(file, other);
         });
}

// Models leave out the tiles that are all land, and write a fill value or a run of 0 or -1 for
// their positions. Which tiles those are changes whenever a run is restarted on other processors.
bool is_left_out(std::span<const double> values, std::size_t i) {
  const double value = values[i];
  return std::isnan(value) ||
         ((value == 0 || value == -1) &&
          ((i > 0 && values[i - 1] == value) || (i + 1 < values.size() && values[i + 1] == value)));
}

// How much of a chunk's end tells it from any other. That of a deflated one is a checksum of it
// all.
std::int64_t telling_bytes(const Storage& storage) {
  constexpr std::int64_t tail_bytes = 32 << 10;  // a smaller read takes as long
  const bool is_deflated =
      !storage.codecs.empty() && storage.codecs.back().kind == Codec::Kind::zlib;
  return is_deflated ? tail_bytes : INT64_MAX;
}

bool holds_whole_numbers(const Variable& variable) {
  const Encoding& encoding = variable.layout().segments[0].array->encoding();
  return encoding.type() >= DataType::int8 && encoding.scale == 1;
}

}  // namespace

bool may_be_time(const FileIndex& file, const VariableInfo& variable) {
  return is_number(variable.type) && variable.shape.size() <= 1 &&
         variable.text("standard_name") != "forecast_reference_time" &&
         (is_named_time(variable) || (contains(lowered(variable.text("units")), " since ") &&
                                      is_named_as_coordinate(file, variable.name)));
}

const VariableInfo* time_coordinate(const DataFile& file, const std::string& dimension) {
  const VariableInfo* own = file.find(dimension);
  if (own != nullptr && (own->dimensions != std::vector{dimension} || !is_number(own->type))) {
    own = nullptr;
  }
  if (own != nullptr && !units_of(file, *own).units.empty()) return own;
  std::vector<const VariableInfo*> unnamed;
  for (const VariableInfo& other : file.variables()) {
    if (!may_be_time(file.index(), other) || units_of(file, other).units.empty()) continue;
    const bool is_single = other.shape.empty() || other.shape[0] == 1;
    if (dimension.empty() ? !is_single : other.dimensions != std::vector{dimension}) continue;
    if (is_named_time(other)) return &other;
    unnamed.push_back(&other);
  }
  return unnamed.size() == 1 ? unnamed[0] : own;
}

TimeUnits units_of(const DataFile& file, const VariableInfo& variable) {
  const auto own = [](const VariableInfo& info) {
    const std::string units = info.text("units");
    return TimeUnits{units.empty() ? info.text("Unit") : units, info.text("calendar")};
  };
  if (own(variable).units.empty()) {
    for (const VariableInfo& other : file.variables()) {
      if (other.text("bounds") == variable.name || other.text("climatology") == variable.name) {
        return own(other);
      }
    }
  }
  return own(variable);
}

std::optional<Angle> angle_of(const VariableInfo& variable) {
  const std::string name = lowered(variable.name);
  const std::string units = lowered(variable.text("units"));
  if (!units.empty() && !units.starts_with("degree")) return std::nullopt;
  if (contains(units, "east") || contains(name, "lon")) return Angle::longitude;
  if (contains(units, "north") || contains(name, "lat")) return Angle::latitude;
  return std::nullopt;
}

bool is_auxiliary_coordinate(const FileIndex& file, const VariableInfo& variable) {
  if (!is_number(variable.type) || variable.dimensions == std::vector{variable.name}) return false;
  const std::string name = lowered(variable.name);
  const std::string units = lowered(variable.text("units"));
  if (variable.shape.empty()) {  // a depth or a place, but not a model's count of its steps
    return (units.starts_with("degree") || is_level(variable)) &&
           is_named_as_coordinate(file, variable.name);
  }
  static const std::set<std::string> of_models{
      "lon",   "lat",   "longitude", "latitude", "nav_lon", "nav_lat", "lon_rho", "lat_rho",
      "x_rho", "y_rho", "glamt",     "gphit",    "geolon",  "geolat",  "xc",      "yc"};
  return of_models.contains(name) ||
         (units.starts_with("degree") && (contains(name, "lon") || contains(name, "lat"))) ||
         is_named_as_coordinate(file, variable.name);
}

std::uint64_t digest_of_chunks(const StoredArray& array, std::span<const std::int64_t> chunks) {
  constexpr std::int64_t max_read_bytes = 8 << 20;
  const Storage& storage = array.file().storage[array.variable()];
  const Bytes header = to_bytes(array.encoding(), array.shape(), array.chunk_shape());
  std::uint64_t digest = XXH3_64bits(header.data(), header.size());
  const auto add = [&](std::string_view bytes, std::int64_t number) {
    digest = XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest + number);
  };
  if (const auto* memory = std::get_if<InMemory>(&storage.chunks)) {
    add(memory->cells.text(), 0);
    return digest;
  }
  for (const std::int64_t i : chunks) {
    const ChunkLocation chunk = array.locate(i);
    if (!chunk.file) add("absent" + storage.fill, i);
    std::int64_t at = chunk.bytes - std::min(chunk.bytes, telling_bytes(storage));
    for (; chunk.file && at < chunk.bytes; at += max_read_bytes) {
      add(chunk.file->read(chunk.offset + at, std::min(chunk.bytes - at, max_read_bytes)),
          chunk.bytes);
    }
  }
  return digest;
}

std::uint64_t digest_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable,
                        std::size_t files) try {
  const StoredArray array(file, variable);
  if (array.is_in_memory()) return digest_of_chunks(array, {});
  if (files == 1 || varies_in_time(*file, file->variables[variable])) return 0;
  const std::int64_t count = array.chunk_counts().product();
  const std::int64_t bytes =
      std::min(array.decoded_bytes(), telling_bytes(file->storage[variable]));
  if (array.shape().size() > 1 && count * bytes > max_bytes_of_early_map / std::int64_t(files))
    return 0;
  std::vector<std::int64_t> chunks(count);
  std::iota(chunks.begin(), chunks.end(), 0);
  return digest_of_chunks(array, chunks);
} catch (const BadInput&) {  // which is an error only if someone goes on to use it
  return 0;
}

bool holds_labels(const FileIndex& file, const VariableInfo& variable) {
  return variable.type == DataType::text && !variable.shape.empty() &&
         (variable.dimensions[0] == variable.name || is_named_as_coordinate(file, variable.name));
}

std::uint64_t digest_of_labels(std::string_view cells, std::size_t width) {
  std::string labels;
  for (std::size_t at = 0; width > 0 && at < cells.size(); at += width) {
    const std::string_view label = cells.substr(at, width);
    labels.append(label.substr(0, label.find_last_not_of(std::string_view(" \0", 2)) + 1));
    labels.push_back('\0');
  }
  return XXH3_64bits(labels.data(), labels.size());
}

std::uint64_t digest_of_stored_labels(const FileIndex& file, std::size_t variable) try {
  const Storage& storage = file.storage[variable];
  const std::vector<std::int64_t>& shape = file.variables[variable].shape;
  if (const auto* place = std::get_if<Contiguous>(&storage.chunks)) {
    const std::int64_t bytes = std::reduce(shape.begin(), shape.end(), 1L, std::multiplies());
    if (bytes == 0) return 0;
    return digest_of_labels(InputFile::open(file.path)->read(place->offset, bytes), shape.back());
  }
  if (storage.directory.empty()) return storage.digest;  // the NetCDF library has read them
  std::string chunks;
  for (std::int64_t i = 0; i < shape[0]; ++i) {
    auto chunk = InputFile::open_if_present(storage.directory + "/c/" + std::to_string(i));
    if (!chunk) chunk = InputFile::open_if_present(storage.directory + "/" + std::to_string(i));
    if (!chunk) break;
    std::string bytes = chunk->read(0, chunk->size());
    if (bytes.starts_with("\x1f\x8b\x08")) bytes.erase(0, 8);  // gzip records the time
    chunks += bytes;
  }
  return XXH3_64bits(chunks.data(), chunks.size());
} catch (const BadInput&) {  // as above
  return 0;
}

Variable without_single_axes(const Variable& variable) {
  std::vector<int> kept;
  for (int axis = 0; axis < variable.shape().size(); ++axis) {
    if (variable.shape()[axis] != 1) kept.push_back(axis);
  }
  return variable.with_axes(kept.empty() ? std::vector{0} : kept);
}

bool same_values(const Variable& earlier, const Variable& later, const Box& box,
                 std::vector<bool>& undecided) {
  const bool is_map = earlier.shape().size() > 1;
  const bool wraps = is_map && angle_of(earlier.info()) == Angle::longitude;
  const double precision = holds_whole_numbers(earlier) && holds_whole_numbers(later) ? 0 : 0x1p-22;
  const Array<double> ours = earlier.sample<double>(box);
  const Array<double> theirs = later.sample<double>(box);
  const std::span<const double> p = ours.values();
  const std::span<const double> q = theirs.values();
  constexpr double least_fill = 1e10;  // some files have a fill value that they do not declare
  double largest = 0;
  for (const double value : p) {
    if (std::abs(value) < least_fill) largest = std::max(largest, std::abs(value));
  }
  const auto agree = [&](std::size_t i) {
    const double magnitude = std::max(largest, std::min(std::abs(p[i]), std::abs(q[i])));
    return p[i] == q[i] || std::abs(p[i] - q[i]) <= precision * magnitude ||
           (wraps && std::abs(std::abs(p[i] - q[i]) - 360) <= precision * 360) ||
           (is_map ? is_left_out(q, i) : std::isnan(p[i]) && std::isnan(q[i]));
  };
  for (std::size_t i = 0; i < p.size(); ++i) {
    undecided[i] = undecided[i] && !agree(i);
    if (undecided[i] && !(is_map && is_left_out(p, i))) return false;
  }
  return true;
}

}  // namespace bw::io

bool bw::is_level(const VariableInfo& variable) {
  static const std::set<std::string> of_levels{"m", "km", "dbar", "hpa", "pa"};
  const std::string name = io::lowered(variable.name);
  return variable.attributes.contains("positive") || variable.text("axis") == "Z" || name == "z" ||
         name.starts_with("depth") || name.starts_with("lev") ||
         of_levels.contains(io::lowered(variable.text("units")));
}
