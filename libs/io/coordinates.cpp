#include "io/coordinates.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <blockwork/io/calendar.hpp>
#include <cmath>
#include <numeric>
#include <set>

#include "base/threads.hpp"
#include "io/references/references.hpp"
#include "io/variable_layout.hpp"

namespace bw::io {
namespace {

bool contains(const std::string& text, const char* part) {
  return text.find(part) != std::string::npos;
}

bool is_named_time(const VariableInfo& variable) {
  return variable.text("standard_name") == "time" || variable.text("axis") == "T" ||
         lowered(variable.name) == "time" || variable.name == "ocean_time";
}

// MOM's files may have only `calendar_type`. A calendar that `month_lengths` defines has no name.
std::string calendar_of(const VariableInfo& time) {
  for (const char* name : {"calendar", "calendar_type"}) {
    if (std::string text = time.text(name); !text.empty()) return text;
    if (const double days = time.number_or(name, 0); days != 0) return fmt::format("{}", days);
  }
  return time.attributes.contains("month_lengths") ? "none" : "";
}

TimeUnits own_units(const VariableInfo& variable) {
  TimeUnits own{written_units(variable), calendar_of(variable)};
  const std::string origin = variable.text("time_origin");  // as Ferret writes it
  if (!origin.empty() && scale_of(own.units, Quantity::duration)) own.units += " since " + origin;
  respell_times(own.units, own.calendar);
  return own;
}

// Such as the depths of a model whose levels move, which are as large as its fields.
bool varies_in_time(const FileIndex& file, const VariableInfo& variable) {
  if (variable.shape.size() < 3) return false;
  const std::string& first = variable.dimensions[0];
  return std::ranges::count(file.unlimited_dimensions, first) > 0 ||
         describe_axis(first, file.variables).role == AxisRole::time;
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

bool is_named_as_coordinate(std::span<const VariableInfo> variables, const std::string& name) {
  return std::ranges::any_of(variables, [&](const VariableInfo& other) {
    return (' ' + other.text("coordinates") + ' ').find(' ' + name + ' ') != std::string::npos;
  });
}

bool may_be_time(std::span<const VariableInfo> file, const VariableInfo& variable) {
  return is_number(variable.type) && variable.shape.size() <= 1 &&
         variable.text("standard_name") != "forecast_reference_time" &&
         (is_named_time(variable) || (contains(lowered(variable.text("units")), " since ") &&
                                      is_named_as_coordinate(file, variable.name)));
}

const VariableInfo* time_coordinate(std::span<const VariableInfo> file,
                                    const std::string& dimension) {
  const auto named = std::ranges::find(file, dimension, &VariableInfo::name);
  const VariableInfo* own = named == file.end() ? nullptr : &*named;
  if (own != nullptr && (own->dimensions != std::vector{dimension} || !is_number(own->type))) {
    own = nullptr;
  }
  if (own != nullptr && !units_of(file, *own).units.empty()) return own;
  std::vector<const VariableInfo*> unnamed;
  for (const VariableInfo& other : file) {
    if (!may_be_time(file, other) || units_of(file, other).units.empty()) continue;
    const bool is_single = other.shape.empty() || other.shape[0] == 1;
    if (dimension.empty() ? !is_single : other.dimensions != std::vector{dimension}) continue;
    if (is_named_time(other)) return &other;
    unnamed.push_back(&other);
  }
  return unnamed.size() == 1 ? unnamed[0] : own;
}

const VariableInfo* unreadable_time(std::span<const VariableInfo> file,
                                    const std::string& dimension) {
  const auto found = std::ranges::find_if(file, [&](const VariableInfo& one) {
    if (is_number(one.type) || one.shape.size() > 2) return false;
    // WRF and MPAS have dates as text. In a classic file, text has an axis for its letters.
    const bool is_time = is_named_time(one) || one.name == "Times" || one.name == "xtime";
    if (dimension.empty()) return is_time && (one.shape.size() < 2 || one.shape[0] == 1);
    return !one.shape.empty() && one.dimensions[0] == dimension &&
           (is_time ||
            (one.name == dimension && describe_axis(dimension, file).role == AxisRole::time));
  });
  return found == file.end() ? nullptr : &*found;
}

TimeUnits units_of(std::span<const VariableInfo> file, const VariableInfo& variable) {
  if (written_units(variable).empty()) {
    for (const VariableInfo& other : file) {
      if (other.text("bounds") == variable.name || other.text("climatology") == variable.name) {
        return own_units(other);
      }
    }
  }
  return own_units(variable);
}

bool is_auxiliary_coordinate(const FileIndex& file, const VariableInfo& variable) {
  if (!is_number(variable.type) || variable.dimensions == std::vector{variable.name}) return false;
  const std::string name = lowered(variable.name);
  const std::string units = lowered(variable.text("units"));
  if (variable.shape.empty()) {  // a depth or a place, but not a model's count of its steps
    const AxisRole role = role_of(variable);
    return (units.starts_with("degree") || scale_of(units, Quantity::length) ||
            role == AxisRole::vertical || role == AxisRole::x || role == AxisRole::y) &&
           is_named_as_coordinate(file.variables, variable.name);
  }
  static const std::set<std::string> of_models{
      "lon",   "lat",   "longitude", "latitude", "nav_lon", "nav_lat", "lon_rho", "lat_rho",
      "x_rho", "y_rho", "glamt",     "gphit",    "geolon",  "geolat",  "xc",      "yc"};
  return of_models.contains(name) ||
         (units.starts_with("degree") && (contains(name, "lon") || contains(name, "lat"))) ||
         is_named_as_coordinate(file.variables, variable.name);
}

std::uint64_t digest_of(const std::shared_ptr<const FileIndex>& file, std::size_t variable,
                        std::size_t files) try {
  constexpr std::int64_t max_read_bytes = 8 << 20;
  constexpr std::int64_t tail_bytes = 32 << 10;  // a smaller read takes as long
  constexpr std::size_t max_requests = 32;
  constexpr std::int64_t max_chunks = 1 << 24;

  const StoredArray array(file, variable);
  const Bytes header = to_bytes(array.encoding(), array.shape(), array.chunk_shape());
  std::uint64_t digest = XXH3_64bits(header.data(), header.size());
  const auto add = [](std::uint64_t& sum, std::string_view bytes, std::int64_t number) {
    sum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), sum + number);
  };
  if (const auto* memory = std::get_if<InMemory>(&file->storage[variable].chunks)) {
    add(digest, memory->cells.text(), 0);
    return digest;
  }
  if (files == 1 || varies_in_time(*file, file->variables[variable])) return 0;
  if (array.chunk_counts().product() > max_chunks) return 0;
  // The end of a deflated chunk is a checksum of all of it.
  const std::vector<Codec>& codecs = file->storage[variable].codecs;
  const bool is_deflated = !codecs.empty() && codecs.back().kind == Codec::Kind::zlib;
  std::vector<std::uint64_t> of_chunks(array.chunk_counts().product());
  in_parallel(of_chunks.size(), array.is_remote() ? max_requests : 1, [&](std::size_t i) {
    const ChunkLocation chunk = array.locate(static_cast<std::int64_t>(i));
    if (!chunk.file) add(of_chunks[i], "absent" + file->storage[variable].fill, 0);
    std::int64_t at = is_deflated ? std::max<std::int64_t>(chunk.bytes - tail_bytes, 0) : 0;
    for (; chunk.file && at < chunk.bytes; at += max_read_bytes) {
      const Bytes bytes(std::min(chunk.bytes - at, max_read_bytes));
      chunk.file->read(chunk.offset + at, {bytes.data(), bytes.size()});
      add(of_chunks[i], bytes.text(), chunk.bytes);
    }
  });
  add(digest, to_bytes(of_chunks).text(), 0);
  return digest;
} catch (const BadInput&) {  // which is an error only if someone goes on to use it
  return 0;
}

bool holds_labels(const FileIndex& file, const VariableInfo& variable) {
  return variable.type == DataType::text && !variable.shape.empty() &&
         (variable.dimensions[0] == variable.name ||
          is_named_as_coordinate(file.variables, variable.name));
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
  if (const auto* referenced = std::get_if<ReferencedChunks>(&storage.chunks)) {
    std::string chunks;
    for (const ReferencedChunks::Entry& entry : referenced->entries) {
      const ChunkLocation chunk = locate_referenced_chunk(storage, entry.chunk, file.opening);
      chunks += chunk.file->read(chunk.offset, chunk.bytes);
    }
    return XXH3_64bits(chunks.data(), chunks.size());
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
