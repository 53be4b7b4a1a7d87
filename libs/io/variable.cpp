// A variable's shape, and views of it. Its cells are read in variable_read.cpp.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <blockwork/detail/shards.hpp>
#include <set>

#include "io/cache/chunk_reader.hpp"
#include "io/file_index.hpp"
#include "io/rereadable.hpp"
#include "io/supplied_file.hpp"
#include "io/variable_layout.hpp"
#include "objects/url.hpp"

namespace bw {
namespace {

using io::Segment;
using io::VariableLayout;

Variable make_variable(VariableLayout layout) {
  return Variable(std::make_shared<const VariableLayout>(std::move(layout)));
}

Box box_of(const Coords& cell) {
  Box box{cell, cell};
  for (int axis = 0; axis < cell.size(); ++axis) ++box.upper[axis];
  return box;
}

// The values for these axes, with `otherwise` for a new one.
Coords select(const Coords& values, const std::vector<int>& axes, std::int64_t otherwise) {
  std::vector<std::int64_t> selected;
  for (const int axis : axes)
    selected.push_back(axis == Variable::new_axis ? otherwise : values[axis]);
  return Coords(selected);
}

VariableLayout select_axes(const VariableLayout& old, const std::vector<int>& axes) {
  const auto refuse = [&](const std::string& reason) {
    io::refuse(old.first_file->path, fmt::format("'{}' is on ({}), {}", old.info->name,
                                                 fmt::join(old.dimensions, ", "), reason));
  };
  const auto is_valid = [&](int axis) { return axis >= -1 && axis < old.shape.size(); };
  if (axes.empty() || !std::ranges::all_of(axes, is_valid)) refuse("and has no other axes");
  for (int axis = 0; axis < old.shape.size(); ++axis) {
    const auto uses = std::ranges::count(axes, axis);
    if (uses > 1) refuse(fmt::format("of which '{}' cannot be used twice", old.dimensions[axis]));
    if (uses == 0 && old.shape[axis] != 1) {
      refuse(fmt::format("of which '{}' cannot be left out, as its length is {}",
                         old.dimensions[axis], old.shape[axis]));
    }
  }
  VariableLayout layout{old.info, old.first_file, {}, select(old.shape, axes, 1), old.segments};
  for (int axis = 0; axis < std::ssize(axes); ++axis) {
    layout.dimensions.push_back(axes[axis] == Variable::new_axis ? "" : old.dimensions[axes[axis]]);
    if (axes[axis] == old.join_axis) layout.join_axis = axis;
  }
  for (Segment& segment : layout.segments) {
    segment.box = {select(segment.box.lower, axes, 0), select(segment.box.upper, axes, 1)};
    segment.axes = select(segment.axes, axes, Variable::new_axis);
  }
  return layout;
}

void add_input(const std::vector<Variable>& variables, io::InputList& input) {
  for (const Variable& variable : variables) {
    for (const Segment& segment : variable.layout().segments) {
      const io::Supplier* const supplier = segment.array->supplier();
      supplier != nullptr ? add_input(supplier->sources, input)
                          : input.add(segment.array->file(), segment.array->variable());
    }
  }
}

}  // namespace

Variable::Variable(std::shared_ptr<const VariableLayout> layout) : layout_(std::move(layout)) {}

const VariableInfo& Variable::info() const { return *layout_->info; }
const std::vector<std::string>& Variable::dimensions() const { return layout_->dimensions; }
const Coords& Variable::shape() const { return layout_->shape; }

Box Variable::box() const {
  Box whole{shape(), shape()};
  for (int axis = 0; axis < shape().size(); ++axis) whole.lower[axis] = 0;
  return whole;
}

Coords Variable::chunk_shape() const {
  const Segment& first = layout_->segments[0];
  return select(first.array->chunk_shape(), {first.axes.begin(), first.axes.end()}, 1);
}

Coords detail::shard_shape(const Variable& variable) {
  const Segment& first = variable.layout().segments[0];
  if (!first.array->has_shards()) return variable.chunk_shape();
  return select(first.array->object_shape(), {first.axes.begin(), first.axes.end()}, 1);
}

std::vector<std::int64_t> Variable::chunk_boundaries(int axis) const {
  if (axis < 0 || axis >= shape().size()) throw std::out_of_range("a variable has no such axis");
  std::set<std::int64_t> boundaries;
  for (const Segment& segment : layout_->segments) {
    boundaries.insert(segment.box.lower[axis]);
    const auto stored = static_cast<int>(segment.axes[axis]);
    if (stored == new_axis) continue;
    if (segment.array->supplier() != nullptr && segment.array->is_compressed()) {
      for (const std::int64_t start : segment.array->supplier()->chunk_boundaries[stored]) {
        const std::int64_t cell = segment.box.lower[axis] + start - segment.origin[stored];
        if (cell > segment.box.lower[axis] && cell < segment.box.upper[axis])
          boundaries.insert(cell);
      }
      continue;
    }
    const std::int64_t step = segment.array->chunk_shape()[stored];
    for (std::int64_t cell = segment.box.lower[axis] + step - segment.origin[stored] % step;
         cell < segment.box.upper[axis]; cell += step) {
      boundaries.insert(cell);
    }
  }
  boundaries.erase(0);
  return {boundaries.begin(), boundaries.end()};
}

bool Variable::is_compressed() const {
  return std::ranges::any_of(layout_->segments,
                             [](const Segment& segment) { return segment.array->is_compressed(); });
}

bool Variable::is_remote() const {
  return std::ranges::any_of(layout_->segments,
                             [](const Segment& segment) { return segment.array->is_remote(); });
}

bool Variable::fits_float() const {
  return std::ranges::all_of(layout_->segments, [](const Segment& segment) {
    const Encoding& encoding = segment.array->encoding();
    const bool is_converted =
        encoding != segment.array->file().storage[segment.array->variable()].encoding;
    return !is_converted && (encoding.type() == DataType::float32 || encoding.cell_bytes() <= 2);
  });
}

void Variable::check_stored_alike() const {
  const io::FileIndex& file = *layout_->first_file;
  const Encoding& first = file.storage[layout_->info - file.variables.data()].encoding;
  for (const Segment& segment : layout_->segments) {
    const Encoding& own = segment.array->encoding();
    if (std::tie(own.missing, own.scale, own.offset, own.is_unsigned) ==
        std::tie(first.missing, first.scale, first.offset, first.is_unsigned)) {
      continue;
    }
    io::refuse(segment.array->file().path,
               fmt::format("'{}' has another type, packing, fill value or epoch than in {}, so its "
                           "stored integers mean something else; read it as float64",
                           info().name, file.path));
  }
}

const std::string& Variable::path_at(const Coords& cell) const {
  const io::Chunk chunk = layout_->chunks_in(box_of(cell))[0].chunk;
  return chunk.array->path_of(chunk.index);
}

const Encoding& Variable::encoding_at(const Coords& cell) const {
  const io::Chunk chunk = layout_->chunks_in(box_of(cell))[0].chunk;
  if (chunk.array->stretch() == nullptr || !chunk.array->is_remote())
    return chunk.array->encoding_of(chunk.index);
  return io::ChunkReader::of_this_process().cache().encoding_of(chunk);
}

double Variable::stored_bytes_per_cell(const Coords& cell) const {
  const io::Chunk chunk = layout_->chunks_in(box_of(cell))[0].chunk;
  if (!chunk.array->is_compressed() || chunk.array->supplier() != nullptr)
    return static_cast<double>(chunk.array->encoding().cell_bytes());
  return static_cast<double>(chunk.array->locate(chunk.index).bytes) /
         static_cast<double>(chunk.array->chunk_box(chunk.index).cells());
}

Variable Variable::with_axes(const std::vector<int>& axes) const {
  return make_variable(select_axes(*layout_, axes));
}

Variable Variable::with_dimensions(const std::vector<std::string>& names) const {
  std::vector<int> axes;
  for (const std::string& name : names) {
    const auto found = std::ranges::find(dimensions(), name);
    axes.push_back(found == dimensions().end() ? new_axis
                                               : static_cast<int>(found - dimensions().begin()));
  }
  VariableLayout layout = select_axes(*layout_, axes);
  layout.dimensions = names;
  return make_variable(std::move(layout));
}

Variable Variable::slice(const Box& box) const {
  layout_->check_contains(box);
  VariableLayout layout{layout_->info, layout_->first_file, dimensions(), box.shape()};
  layout.join_axis = layout_->join_axis;
  for (Segment segment : layout_->segments_in(box)) {
    Box part = box.intersect(segment.box);
    segment.origin = segment.to_array(part).lower;
    for (int axis = 0; axis < shape().size(); ++axis) {
      part.lower[axis] -= box.lower[axis];
      part.upper[axis] -= box.lower[axis];
    }
    segment.box = part;
    layout.segments.push_back(std::move(segment));
  }
  if (layout.segments.empty()) {
    layout.segments.push_back(layout_->segments[0]);
    layout.segments[0].box = {this->box().lower, box.shape()};
  }
  return make_variable(std::move(layout));
}

Variable Variable::join(const std::vector<Variable>& variables, int axis) {
  if (variables.empty() || axis < 0 || axis >= variables[0].shape().size()) {
    throw std::invalid_argument("Variable::join needs a variable that has that axis");
  }
  const VariableLayout& first = variables[0].layout();
  VariableLayout layout{first.info, first.first_file, first.dimensions, first.shape, {}, axis};
  layout.shape[axis] = 0;
  for (const Variable& variable : variables) {
    const VariableLayout& part = variable.layout();
    Coords expected = first.shape;
    expected[axis] = part.shape[axis];
    if (part.shape != expected) {
      throw BadInput(fmt::format(
          "{} does not match {}: its '{}' has the shape ({}) against ({}); give files on the same "
          "grid",
          part.first_file->path, first.first_file->path, part.info->name,
          fmt::join(part.shape, ", "), fmt::join(first.shape, ", ")));
    }
    if (part.segments.size() > 1 && part.join_axis != axis) {
      throw std::invalid_argument("variables can be joined along one axis only");
    }
    for (Segment segment : part.segments) {
      segment.box.lower[axis] += layout.shape[axis];
      segment.box.upper[axis] += layout.shape[axis];
      if (segment.box.cells() > 0) layout.segments.push_back(std::move(segment));
    }
    layout.shape[axis] += part.shape[axis];
  }
  if (layout.segments.empty()) layout.segments.push_back(first.segments[0]);
  return make_variable(std::move(layout));
}

Variable io::converted(const Variable& variable, Conversion conversion) {
  if (conversion == Conversion()) return variable;
  VariableLayout layout = variable.layout();
  Segment& only = layout.segments.at(0);
  only.array =
      std::make_shared<const StoredArray>(layout.first_file, only.array->variable(), conversion);
  return make_variable(std::move(layout));
}

std::vector<std::pair<std::string, FileStamp>> Variable::files() const {
  std::vector<std::pair<std::string, FileStamp>> files;
  for (const Segment& segment : layout_->segments) {
    const io::FileIndex& file = segment.array->file();
    const auto& metadata = file.storage[segment.array->variable()].metadata;
    const bool is_remote_store = !metadata.empty() && objects::is_url(file.path);
    files.emplace_back(file.path, is_remote_store    ? FileStamp()
                                  : metadata.empty() ? file.version.stamp
                                                     : metadata[0].second.value_or(FileStamp()));
  }
  return files;
}

Rereadable Variable::rereadable() const { return rereadable_of({*this}); }

Rereadable Variable::rereadable_of(const std::vector<Variable>& variables) {
  io::InputList input;
  add_input(variables, input);
  return input.rereadable();
}

}  // namespace bw
