#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <blockwork/detail/named_file.hpp>
#include <blockwork/io/dataset.hpp>
#include <numeric>
#include <set>

#include "io/cache/chunk_reader.hpp"
#include "io/coordinates.hpp"
#include "io/inspection.hpp"
#include "io/rereadable.hpp"
#include "io/variable_layout.hpp"
#include "objects/access.hpp"

namespace bw {
namespace {

// Makes a file without a time axis one snapshot.
Variable with_time_axis(const Variable& variable, int axis, const std::string& name) {
  std::vector<std::string> dimensions = variable.info().dimensions;
  if (dimensions.size() == max_axes) {
    io::refuse(variable.layout().first_file->path,
               fmt::format("'{}' has {} axes, and none is time, so files cannot be joined along it",
                           variable.info().name, max_axes));
  }
  dimensions.insert(dimensions.begin() + std::min<std::ptrdiff_t>(axis, std::ssize(dimensions)),
                    name);
  return variable.with_dimensions(dimensions);
}

// Zarr, unlike NetCDF, does not make the arrays of one dimension agree.
void check_lengths_of_axes(const DataFile& file, const VariableInfo& variable) {
  for (std::size_t axis = 0; axis < variable.shape.size(); ++axis) {
    const VariableInfo* own = file.find(variable.dimensions[axis]);
    if (own == nullptr || own->dimensions != std::vector{own->name}) continue;
    if (own->shape[0] == variable.shape[axis]) continue;
    io::refuse(file.path(),
               fmt::format("'{}' has {} cells along '{}', but that coordinate has {}, as after an "
                           "append that was cut short; write the store again",
                           variable.name, variable.shape[axis], own->name, own->shape[0]));
  }
}

}  // namespace

DataFile::DataFile(std::shared_ptr<const io::FileIndex> index) : index_(std::move(index)) {}

const std::string& DataFile::path() const { return index_->path; }
const std::string& DataFile::etag() const { return index_->version.etag; }
const Attributes& DataFile::attributes() const { return index_->attributes; }
const std::vector<VariableInfo>& DataFile::variables() const { return index_->variables; }

const VariableInfo* DataFile::find(const std::string& name) const {
  const auto found = std::ranges::find(variables(), name, &VariableInfo::name);
  return found == variables().end() ? nullptr : &*found;
}

Variable DataFile::variable(const std::string& name) const {
  const VariableInfo* info = find(name);
  if (info == nullptr) {
    std::vector<std::string> names;
    for (const VariableInfo& variable : variables()) names.push_back(variable.name);
    io::refuse(path(),
               fmt::format("has no variable '{}'; choose from: {}", name, fmt::join(names, ", ")));
  }
  auto array = std::make_shared<const io::StoredArray>(index_, info - variables().data());
  check_lengths_of_axes(*this, *info);
  if (array->supplier() == nullptr) io::ChunkReader::offer(array);
  const Coords shape = array->shape();
  Coords origin = shape;
  Coords axes = shape;
  for (int axis = 0; axis < shape.size(); ++axis) {
    origin[axis] = 0;
    axes[axis] = axis;
  }
  io::VariableLayout layout{info, index_, info->dimensions, shape};
  layout.dimensions.resize(shape.size());
  layout.segments.push_back({std::move(array), {origin, shape}, origin, axes});
  return Variable(std::make_shared<const io::VariableLayout>(std::move(layout)));
}

bool DataFile::is_time(const std::string& dimension) const {
  return describe_axis(dimension, variables()).role == AxisRole::time;
}

std::optional<int> DataFile::time_axis(const VariableInfo& variable) const {
  const std::vector<std::string>& dimensions = variable.dimensions;
  // The usual case needs no look at the other axes, and a join asks this of every file.
  const VariableInfo* first = dimensions.empty() ? nullptr : find(dimensions[0]);
  if (first != nullptr && first->shape.size() == 1 && role_of(*first) == AxisRole::time) return 0;
  const std::vector<AxisDescription> axes = describe(variable, variables()).axes;
  const auto time = std::ranges::find(axes, AxisRole::time, &AxisDescription::role);
  if (time != axes.end()) return static_cast<int>(time - axes.begin());
  const std::vector<std::string>& unlimited = index_->unlimited_dimensions;
  if (!dimensions.empty() && std::ranges::count(unlimited, dimensions[0]) > 0) return 0;
  return std::nullopt;
}

Dataset::Dataset(const std::vector<std::string>& paths_or_patterns, OutsideValidRange outside)
    : Dataset(detail::open_paths(paths_or_patterns, detail::Urls::patterns, outside)) {}

Dataset detail::open_paths(const std::vector<std::string>& paths, Urls urls,
                           OutsideValidRange outside) {
  return Dataset::of(io::open_files(io::files_at(paths, urls), outside));
}

DataFile detail::open_named_file(const std::string& path, OutsideValidRange outside) {
  return open_paths({path}, Urls::names, outside).files().front();
}

Dataset Dataset::of(std::vector<DataFile> files) {
  if (files.empty()) throw BadInput("a dataset needs at least one file");
  Dataset dataset;
  dataset.files_ = std::move(files);
  return dataset;
}

std::vector<DataFile> Dataset::files_with(const std::string& name) const {
  std::vector<DataFile> found;
  std::ranges::copy_if(files_, std::back_inserter(found),
                       [&](const DataFile& file) { return file.find(name) != nullptr; });
  return found;
}

std::vector<std::string> Dataset::variable_names() const {
  std::set<std::string_view> seen;
  std::vector<std::string> names;
  for (const DataFile& file : files_) {
    for (const VariableInfo& variable : file.variables()) {
      if (seen.insert(variable.name).second) names.push_back(variable.name);
    }
  }
  return names;
}

Variable Dataset::variable(const std::string& name, const JoinOptions& options) const {
  if (!options.ignore_dates) check_no_file_lacks(files_, name);
  const std::vector<DataFile> files = files_with(name);
  if (files.size() < 2) return (files.empty() ? files_ : files)[0].variable(name);

  int axis = 0;
  std::string dimension = "time";
  bool has_time = false;
  for (const DataFile& file : files) {
    if (const std::optional<int> found = file.time_axis(*file.find(name))) {
      const bool is_long = file.find(name)->shape[*found] != 1;
      if (is_long || !has_time) axis = *found;
      if (!std::exchange(has_time, true)) dimension = file.find(name)->dimensions[axis];
      if (is_long) break;
    }
  }
  std::vector<Variable> parts;
  for (const DataFile& file : files) {
    Variable part = file.variable(name);
    const std::optional<int> own = file.time_axis(part.info());
    if (own && *own != axis && part.shape()[*own] == 1 && axis < part.shape().size()) {
      // A single snapshot may have been given the place of a surplus axis.
      std::vector<int> order(part.shape().size());
      std::iota(order.begin(), order.end(), 0);
      order.erase(order.begin() + *own);
      order.insert(order.begin() + axis, *own);
      part = part.with_axes(order);
    } else if (own && *own != axis) {
      io::refuse(file.path(), fmt::format("'{}' has time at another place among its axes than in "
                                          "earlier files; order them alike (ncpdq -a)",
                                          name));
    }
    parts.push_back(own ? part : with_time_axis(part, axis, dimension));
  }
  // A coordinate of space has no dates, and the files of u and v both have it.
  const VariableInfo& info = *files[0].find(name);
  JoinOptions how = options;
  how.ignore_dates |=
      !files[0].time_axis(info) &&
      (info.dimensions == std::vector{name} || io::is_auxiliary_coordinate(files[0].index(), info));
  return Series(parts, axis, how).values();
}

Rereadable Dataset::rereadable() const {
  io::InputList input;
  for (const DataFile& file : files_) {
    for (std::size_t i = 0; i < file.variables().size(); ++i) input.add(file.index(), i);
  }
  return input.rereadable();
}

void set_bucket_alias(const std::string& alias, const std::string& settings) {
  objects::set_alias(alias, settings);
}

Variable open(const std::vector<std::string>& paths, const std::string& name,
              const JoinOptions& options) {
  return Dataset(paths).variable(name, options);
}

}  // namespace bw
