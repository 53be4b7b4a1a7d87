#include "io/output/field_file.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/errors.hpp>

#include "base/arithmetic.hpp"
#include "io/output/earlier_arrays.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t usual_chunk_cells = 1 << 19;
constexpr std::int64_t largest_chunk_cells = 1 << 26;  // Blosc counts bytes in 31 bits

}  // namespace

FieldFile::FieldFile(const std::string& path, const Decomposition& decomposition,
                     std::vector<std::string> dimensions, Attributes attributes)
    : StagedOutput(path),
      cells_(decomposition.grid().cells),
      chunks_(decomposition.in_window(0), usual_chunk_cells),
      dimensions_(std::move(dimensions)),
      attributes_(std::move(attributes)) {
  const auto refuse = [&](std::string_view why) {
    throw BadInput(fmt::format("the field {} {}", path, why));
  };
  if (destination_.format() != Format::netcdf && destination_.format() != Format::zarr) {
    refuse("must be NetCDF (.nc) or Zarr (.zarr)");
  }
  check_attributes(destination_, attributes_);
  if (!is_on_grid()) return;
  if (std::ssize(dimensions_) != cells_.size()) {
    refuse(fmt::format("needs a name for each of the grid's {} axes", cells_.size()));
  }
  if (in_file(0, cells_).empty()) refuse("needs at least one dimension");
  for (int axis = 0; axis < cells_.size(); ++axis) {
    const std::string& name = dimensions_[axis];
    if (name.empty() && cells_[axis] == 1) continue;
    add_dimension(name, cells_[axis]);
  }
}

void FieldFile::add_dimension(const std::string& name, std::int64_t length) {
  check_name(destination_, name);
  if (length < 1) throw BadInput(fmt::format("{} would have no positions along {}", path(), name));
  if (!lengths_.emplace(name, length).second) {
    throw BadInput(fmt::format("the field {} has two dimensions named {}", path(), name));
  }
}

Shape FieldFile::shape_along(const std::vector<std::string>& dimensions,
                             const std::string& name) const {
  Shape shape;
  for (const std::string& dimension : dimensions) {
    if (!lengths_.contains(dimension)) {
      throw BadInput(
          fmt::format("{} lies along '{}', which is no dimension of {}", name, dimension, path()));
    }
    shape.push_back(lengths_.at(dimension));
  }
  return shape;
}

Shape FieldFile::chunk_counts(std::size_t variable) const {
  if (tiles_)
    return tiles_->counts_in_file(in_file(records_.count, chunks_.counts()), chunks_.chunk_shape());
  if (is_on_grid()) return in_file(records_.count, chunks_.counts());
  const Variable& shaped = variables_.at(variable);
  Shape counts = shape_along(shaped.dimensions, shaped.name);
  std::ranges::transform(counts, shaped.chunk, counts.begin(),
                         [](std::int64_t all, std::int64_t one) { return divide_up(all, one); });
  return counts;
}

void FieldFile::check_new_name(const std::string& name) const {
  check_name(destination_, name);
  if (std::ranges::count(variables_, name, &Variable::name) > 0 ||
      std::ranges::count(coordinates_, name, &ArrayDescription::name) > 0) {
    throw BadInput(fmt::format("{} already has a variable or a coordinate named {}", path(), name));
  }
}

void FieldFile::set_records(Records records) {
  check_new_name(records.dimension);
  if (std::ranges::count(dimensions_, records.dimension) > 0) {
    throw BadInput(fmt::format("{} already has a dimension named {}", path(), records.dimension));
  }
  add_dimension(records.dimension, records.count);
  records_ = std::move(records);
}

void FieldFile::set_tile_axes(const std::string& dimension, bool is_nested) {
  if (tiles_ || !coordinates_.empty() || dimensions_.size() < 2 || dimensions_.back().empty() ||
      dimensions_.end()[-2].empty()) {
    throw BadInput(
        fmt::format("the field {} can get its tiles once, before any coordinate, and needs names "
                    "for their rows and columns",
                    path()));
  }
  check_new_name(dimension);
  tiles_.emplace(chunks_.decomposition().grid(), is_nested);
  tile_dimensions_ = {dimension};
  for (const std::string& name : std::span(dimensions_).last(2)) {
    lengths_.erase(name);
    if (!is_nested) tile_dimensions_.push_back(name);
  }
  const Shape lengths = tiles_->cells_in_file({cells_.end() - 2, cells_.end()});
  for (std::size_t axis = 0; axis < lengths.size(); ++axis)
    add_dimension(tile_dimensions_[axis], lengths[axis]);
  fit_chunks_to_tiles();
}

void FieldFile::fit_chunks_to_tiles() {
  if (tiles_) chunks_.set_chunk_shape(tiles_->fitted(chunks_.chunk_shape()));
}

Shape FieldFile::cells_in_file(std::int64_t along_records, const Coords& cells) const {
  const Shape named = in_file(along_records, cells);
  return tiles_ ? tiles_->cells_in_file(named) : named;
}

void FieldFile::set_chunk_cells(std::int64_t max_cells) {
  if (max_cells < 1 || max_cells > largest_chunk_cells) {
    throw BadInput(
        fmt::format("a chunk of {} may have from 1 to {} cells", path(), largest_chunk_cells));
  }
  chunks_ = ChunkGrid(chunks_.decomposition(), max_cells);
  chunks_.join_chunks(max_cells);
  fit_chunks_to_tiles();
}

void FieldFile::keep_axes_whole() {
  chunks_ = ChunkGrid(chunks_.decomposition(), usual_chunk_cells, /*keeps_axes_whole=*/true);
  fit_chunks_to_tiles();
}

std::int64_t FieldFile::record_of(const Block& block) const {
  if (records_.dimension.empty()) return 0;
  const auto record = static_cast<std::int64_t>(block.iteration()) / records_.period;
  if (record < records_.count) return record;
  throw BadInput(fmt::format("{} is written in more iterations than were declared", path()));
}

void FieldFile::add_variable(Variable variable) {
  check_new_name(variable.name);
  check_attributes(destination_, variable.attributes);
  if (is_on_grid() != variable.chunk.empty() ||
      shape_along(variable.dimensions, variable.name).size() != variable.chunk.size()) {
    throw BadInput(
        fmt::format("{} needs dimensions and a chunk of its own if, and only if, {} "
                    "was made without dimensions",
                    variable.name, path()));
  }
  if (!is_on_grid() &&
      (std::ranges::min(variable.chunk) < 1 || product(variable.chunk) > largest_chunk_cells)) {
    throw BadInput(
        fmt::format("a chunk of {} may have from 1 to {} cells", path(), largest_chunk_cells));
  }
  if (std::ranges::count(dimensions_, variable.name) > 0 && in_file(0, cells_).size() > 1) {
    throw BadInput(fmt::format("{} is a dimension of {}: give the variable another name",
                               variable.name, path()));
  }
  if (variable.type) check_type(destination_, variable.name, *variable.type);
  variables_.push_back(std::move(variable));
}

void FieldFile::add_coordinate(ArrayDescription coordinate, std::function<Bytes()> values_of) {
  check_new_name(coordinate.name);
  check_attributes(destination_, coordinate.attributes);
  check_type(destination_, coordinate.name, coordinate.type);
  coordinate.shape = shape_along(coordinate.dimensions, "the coordinate " + coordinate.name);
  if (!values_of) check_size(coordinate);
  coordinates_.push_back(std::move(coordinate));
  deferred_values_.push_back(std::move(values_of));
}

void FieldFile::check_size(const ArrayDescription& coordinate) const {
  std::size_t count = 1;
  for (const std::int64_t length : coordinate.shape) count *= length;
  if (coordinate.values.size() != count * coordinate.type.bytes) {
    throw BadInput(
        fmt::format("the coordinate {} of {} needs {} values", coordinate.name, path(), count));
  }
}

// Chunks of one position let a later job go on from any of them.
void FieldFile::set_succession(detail::Succession succession) {
  StagedOutput::set_succession(std::move(succession));
  if (!destination_.succession().replaced_stamp || !is_on_grid()) return;
  BW_REQUIRE(std::ssize(in_file(0, cells_)) == cells_.size());
  Coords shape = chunks_.chunk_shape();
  if (destination_.succession().kept > 0) {
    const Shape earlier = EarlierArrays(destination_)
                              .chunk_shape(variables_.at(0).name, cells_in_file(0, cells_).size());
    shape = tiles_ ? tiles_->chunk_in_grid(earlier) : Coords(earlier);
  }
  shape[0] = 1;
  chunks_.set_chunk_shape(shape);
}

Bytes FieldFile::description() const {
  std::vector<Variable> variables = variables_;
  for (Variable& one : variables) one.attributes = without_remarks(one.attributes);
  std::vector<Bytes> coordinates;
  for (const ArrayDescription& one : coordinates_) {
    coordinates.push_back(to_bytes(one.name, one.dimensions, one.type,
                                   without_remarks(one.attributes), hash_of(one.values)));
  }
  std::ranges::sort(coordinates, {}, &Bytes::text);  // xarray lists them in no fixed order
  return with_succession(to_bytes(destination_.format(), cells_, chunks_.chunk_shape(), dimensions_,
                                  lengths_, records_, without_remarks(attributes_), variables,
                                  coordinates));
}

void FieldFile::check_for(const Provenance& provenance) {
  if (variables_.empty()) throw BadInput(fmt::format("the field {} has no variables", path()));
  Provenance others = provenance;
  if (const auto earlier = may_replace_input_ ? destination_.area().occupant() : std::nullopt;
      earlier && earlier->holds) {
    std::erase_if(others.inputs, earlier->holds);
  }
  StagedOutput::check_for(others);
}

std::unique_ptr<OutputWriter> FieldFile::open(const std::string& attempt) {
  return open_field_writer(*this, attempt);
}

Shape FieldFile::in_file(std::int64_t along_records, const Coords& coords) const {
  Shape named;
  if (!records_.dimension.empty()) named.push_back(along_records);
  for (int axis = 0; axis < coords.size(); ++axis) {
    if (!dimensions_[axis].empty()) named.push_back(coords[axis]);
  }
  return named;
}

DatasetDescription FieldFile::describe(std::span<const CellLayout> layouts) const {
  std::vector<std::string> dimensions = dimensions_;
  std::erase(dimensions, "");
  if (tiles_) dimensions.resize(dimensions.size() - 2);
  dimensions.insert(dimensions.end(), tile_dimensions_.begin(), tile_dimensions_.end());
  std::vector<std::string> auxiliary;
  for (const ArrayDescription& coordinate : coordinates_) {
    if (coordinate.dimensions != std::vector{coordinate.name}) auxiliary.push_back(coordinate.name);
  }
  DatasetDescription dataset{attributes_, {}};
  for (std::size_t i = 0; i < variables_.size(); ++i) {
    Attributes attributes = variables_[i].attributes;
    // Only now is the type known. Readers would take a mask that has the units of dates for dates.
    std::erase_if(attributes, [&](const auto& one) {
      return layouts[i].type.kind == ElementType::Kind::boolean && one.first == "units" &&
             one.second.text.find("since") != std::string::npos;
    });
    if (const Variable& shaped = variables_[i]; !is_on_grid()) {
      dataset.arrays.push_back({shaped.name, shaped.dimensions,
                                shape_along(shaped.dimensions, shaped.name), layouts[i].type,
                                std::move(attributes), shaped.chunk});
      continue;
    }
    if (!auxiliary.empty()) {
      attributes.try_emplace("coordinates",
                             text_attribute(fmt::format("{}", fmt::join(auxiliary, " "))));
    }
    std::vector<std::string> names =
        layouts[i].dimensions.empty() || tiles_ ? dimensions : layouts[i].dimensions;
    if (!records_.dimension.empty()) names.insert(names.begin(), records_.dimension);
    dataset.arrays.push_back({variables_[i].name, std::move(names),
                              cells_in_file(records_.count, cells_), layouts[i].type,
                              std::move(attributes), cells_in_file(1, chunks_.chunk_shape())});
    dataset.arrays.back().is_sparse = !layouts[i].background.empty();
  }
  for (std::size_t i = 0; i < coordinates_.size(); ++i) {
    ArrayDescription& coordinate = dataset.arrays.emplace_back(coordinates_[i]);
    if (deferred_values_[i]) coordinate.values = deferred_values_[i]();
    check_size(coordinate);
  }
  return dataset;
}

}  // namespace bw::io
