#include "io/coordinates.hpp"

#include <xxhash.h>

#include <algorithm>
#include <blockwork/io/series.hpp>
#include <cmath>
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

Variable without_single_axes(const Variable& variable) {
  std::vector<int> kept;
  for (int axis = 0; axis < variable.shape().size(); ++axis) {
    if (variable.shape()[axis] != 1) kept.push_back(axis);
  }
  return variable.with_axes(kept.empty() ? std::vector{0} : kept);
}

// Models leave out the tiles that are all land, and write a fill value or a run of 0 or -1 for
// their positions. Which tiles those are changes whenever a run is restarted on other processors.
bool is_left_out(std::span<const double> values, std::size_t i) {
  const double value = values[i];
  return std::isnan(value) ||
         ((value == 0 || value == -1) &&
          ((i > 0 && values[i - 1] == value) || (i + 1 < values.size() && values[i + 1] == value)));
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

std::uint64_t digest_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable,
                        std::size_t files) try {
  constexpr std::int64_t max_bytes_of_all_files = 256 << 20;
  constexpr std::int64_t request_bytes = 64 << 10;  // a smaller read takes as long
  const std::int64_t max_bytes =
      std::max(max_bytes_of_all_files / static_cast<std::int64_t>(files), 16 * request_bytes);

  const StoredArray array(file, variable);
  const Bytes header = to_bytes(array.encoding(), array.shape(), array.chunk_shape());
  std::uint64_t digest = XXH3_64bits(header.data(), header.size());
  const auto add = [&](std::string_view bytes, std::int64_t number) {
    digest = XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest + number);
  };
  if (const auto* memory = std::get_if<InMemory>(&file->storage[variable].chunks)) {
    add(memory->cells.text(), 0);
    return digest;
  }
  if (files == 1) return 0;
  // The end of a deflated chunk is a checksum of all of it.
  const std::vector<Codec>& codecs = file->storage[variable].codecs;
  const bool is_deflated = !codecs.empty() && codecs.back().kind == Codec::Kind::zlib;
  const std::int64_t chunks = array.chunk_counts().product();
  const bool is_whole =
      chunks * std::max(is_deflated ? 0 : array.decoded_bytes(), request_bytes) <= max_bytes;
  const std::int64_t samples = is_whole ? chunks : std::min<std::int64_t>(chunks, 3);
  for (std::int64_t i = 0; i < samples; ++i) {
    const ChunkLocation chunk =
        array.locate((chunks - 1) / std::max<std::int64_t>(samples - 1, 1) * i);
    if (!chunk.file) return 0;
    const std::int64_t bytes =
        is_whole && !is_deflated ? chunk.bytes : std::min(chunk.bytes, request_bytes / 2);
    add(chunk.file->read(chunk.offset + chunk.bytes - bytes, bytes), chunk.bytes);
  }
  return digest;
} catch (const BadInput&) {  // which is an error only if someone goes on to use it
  return 0;
}

bool same_values(const Variable& a, const Variable& b) {
  const Variable first = without_single_axes(a);
  const Variable second = without_single_axes(b);
  if (first.shape() != second.shape()) return false;
  if (first.box().cells() == 0) return true;
  const bool is_map = first.shape().size() > 1;
  const bool wraps = is_map && angle_of(a.info()) == Angle::longitude;
  const double precision = holds_whole_numbers(a) && holds_whole_numbers(b) ? 0 : 0x1p-22;
  const std::int64_t step =
      is_map ? std::max(first.chunk_shape()[0], second.chunk_shape()[0]) : first.shape()[0];
  for (Box slab = first.box(); slab.lower[0] < first.shape()[0]; slab.lower[0] += step) {
    slab.upper[0] = std::min(slab.lower[0] + step, first.shape()[0]);
    const Array<double> ours = first.sample<double>(slab);
    const Array<double> theirs = second.sample<double>(slab);
    const std::span<const double> p = ours.values();
    const std::span<const double> q = theirs.values();
    constexpr double least_fill = 1e10;  // some files have a fill value that they do not declare
    double largest = 0;
    for (const double value : p) {
      if (std::abs(value) < least_fill) largest = std::max(largest, std::abs(value));
    }
    for (std::size_t i = 0; i < p.size(); ++i) {
      const double magnitude = std::max(largest, std::min(std::abs(p[i]), std::abs(q[i])));
      if (p[i] == q[i] || std::abs(p[i] - q[i]) <= precision * magnitude) continue;
      if (wraps && std::abs(std::abs(p[i] - q[i]) - 360) <= precision * 360) continue;
      if (is_map ? is_left_out(p, i) || is_left_out(q, i) : std::isnan(p[i]) && std::isnan(q[i])) {
        continue;
      }
      return false;
    }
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
