#include "io/tiles/tile_axis.hpp"

#include <fmt/format.h>

#include <blockwork/detail/tile_map.hpp>
#include <blockwork/io/description.hpp>
#include <set>

#include "io/coordinates.hpp"
#include "io/reorder.hpp"

namespace bw::io {
namespace {

template <class T>
std::vector<T> without(std::vector<T> list, int axis) {
  list.erase(list.begin() + axis);
  return list;
}

Variable open_stored(const DataFile& file, std::size_t variable) {
  const FileIndex& index = file.index();
  if (!index.storage[variable].merged) return file.variable(index.variables[variable].name);
  const Supplier* const own = supplier_of(file.shared_index(), variable);
  return with_suppliers(with_merged_axes(index, variable), {own != nullptr ? *own : Supplier()})
      .variable(index.variables[variable].name);
}

// A variable of five axes has lost a single level as surplus, and then names that axis last among
// its coordinates. Once its tiles are stacked, there is room for it again.
bool restore_level(VariableInfo& stacked, std::span<const VariableInfo> others) {
  if (stacked.shape.size() != max_axes - 1 || describe(stacked, others).find(AxisRole::vertical))
    return false;
  const std::string named = stacked.text("coordinates");
  const std::string name = named.substr(named.rfind(' ') + 1);
  const auto coordinate = std::ranges::find(others, name, &VariableInfo::name);
  if (coordinate != others.end() &&
      (coordinate->dimensions != std::vector{name} || coordinate->shape[0] != 1)) {
    return false;
  }
  VariableInfo restored = stacked;
  restored.dimensions.insert(restored.dimensions.begin() + 1, name);
  restored.shape.insert(restored.shape.begin() + 1, 1);
  if (describe(restored, others).axes[1].role != AxisRole::vertical) return false;
  stacked = std::move(restored);
  return true;
}

// One variable's tiles, one after another along its rows. It reads a plane at a time.
class Stack {
 public:
  Stack(const DataFile& file, const VariableInfo& info, int tile_axis, bool adds_level)
      : stored_(open_stored(file, &info - file.variables().data())),
        merged_(file.index().storage[&info - file.variables().data()].merged),
        lengths_(info.shape),
        tile_axis_(tile_axis),
        adds_level_(adds_level) {}

  const Variable& stored() const { return stored_; }

  std::vector<ChunkView> view(const Box& box) const {
    std::vector<ChunkView> views;
    for_each_plane(box, [&](const std::vector<std::int64_t>& at, const Box& part) {
      const int y = part.lower.size() - 2;
      for (ChunkView& view : stored_.view(stored_box(at, part))) {
        ChunkView& seen =
            views.emplace_back(ChunkView{part, view.first, part.lower, nullptr, view.pin});
        for (const int axis : {0, 1}) {
          const std::int64_t shift = axis == 0 ? at[tile_axis_] * tile_rows() : 0;
          seen.box.lower[y + axis] = view.box.lower.end()[axis - 2] + shift;
          seen.box.upper[y + axis] = view.box.upper.end()[axis - 2] + shift;
          seen.strides[y + axis] = view.strides.end()[axis - 2];
        }
      }
    });
    return views;
  }

  std::vector<Box> boxes_of(const Box& box, bool finished) const {
    std::vector<Box> boxes;
    for_each_plane(box, [&](std::vector<std::int64_t> at, const Box& part) {
      if (!finished || !merged_) return boxes.push_back(stored_box(at, part));
      // The cache counts the planes that only pad the last chunks, so they go with the last plane.
      const auto end_of = [&](int axis) {
        const std::int64_t next = at[axis] + 1;
        const std::int64_t chunk = merged_->chunk[axis - 1];
        return next < lengths_[axis] ? next : divide_up(next, chunk) * chunk;
      };
      const std::array ends{end_of(1), end_of(2)};
      for (const std::int64_t second = at[2]; at[1] < ends[0]; ++at[1]) {
        for (at[2] = second; at[2] < ends[1]; ++at[2]) boxes.push_back(stored_box(at, part));
      }
    });
    return boxes;
  }

  // A chunk that spans several tiles is given as many rows as it has in all of them.
  std::optional<Coords> chunk_shape() const {
    if (!stored_.is_compressed()) return std::nullopt;
    const Coords own = stored_.chunk_shape();
    std::vector<std::int64_t> chunk(own.begin(), own.end());
    if (merged_) chunk = {own[0], merged_->chunk[0], merged_->chunk[1], own[2], own[3]};
    chunk.end()[-2] *= chunk[tile_axis_];
    chunk = without(chunk, tile_axis_);
    if (adds_level_) chunk.insert(chunk.begin() + 1, 1);
    return Coords(chunk);
  }

 private:
  std::int64_t tile_rows() const { return lengths_.end()[-2]; }

  // Calls `visit(at, part)` with the index of each stored plane along the file's leading axes, and
  // the part of the box in it, whose rows count from its tile's first.
  void for_each_plane(const Box& box, const auto& visit) const {
    const int y = box.lower.size() - 2;
    for_each_tile(box, tile_rows(), [&](std::int64_t tile, const Box& in_tile) {
      Box first_rows = in_tile;
      first_rows.upper[y] = first_rows.lower[y] + 1;
      for_each_row(first_rows, [&](const Coords& first) {
        Box part{first, in_tile.upper};
        for (int axis = 0; axis < y; ++axis) part.upper[axis] = first[axis] + 1;
        std::vector<std::int64_t> at(first.begin(), first.begin() + y - (adds_level_ ? 1 : 0));
        at.insert(at.begin() + tile_axis_, tile);
        visit(at, part);
      });
    });
  }

  Box stored_box(std::vector<std::int64_t> at, const Box& part) const {
    if (merged_) at = {at[0], merged_->plane_of(at[1], at[2])};
    Box box = stored_.box();
    for (int axis = 0; axis < std::ssize(at); ++axis) {
      box.lower[axis] = at[axis];
      box.upper[axis] = at[axis] + 1;
    }
    return detail::with_plane(box, detail::plane_of(part));
  }

  Variable stored_;
  std::optional<MergedAxes> merged_;
  std::vector<std::int64_t> lengths_;
  int tile_axis_;
  bool adds_level_;
};

void add_stacked(const DataFile& file, const VariableInfo& info, int axis, RestatedFile& restated) {
  VariableInfo stacked = info;
  stacked.shape.end()[-2] *= info.shape[axis];
  stacked.shape = without(stacked.shape, axis);
  stacked.dimensions = without(stacked.dimensions, axis);
  const bool adds_level = restore_level(stacked, file.variables());
  const Storage& storage = file.index().storage[&info - file.variables().data()];
  if (!storage.merged && !storage.unreadable.empty()) return restated.restate(info, stacked, {});
  const auto stack = std::make_shared<const Stack>(file, info, axis, adds_level);
  Supplier supplier = supplier_from(stack->stored(), std::bind_front(&Stack::boxes_of, stack));
  supplier.view = std::bind_front(&Stack::view, stack);
  restated.restate(info, std::move(stacked), std::move(supplier), stack->chunk_shape());
}

// Each file's cells are matched to the others' by their places, so all must count them alike.
class Counters {
 public:
  void compare(const DataFile& file, const VariableInfo& info, bool counts_tiles) {
    if (!is_number(info.type)) return;
    const Variable own = file.variable(info.name);
    const auto& [path, first] =
        first_.try_emplace(counts_tiles ? "" : info.name, file.path(), own).first->second;
    if (same_values(first, own)) return;
    refuse(
        file.path(),
        fmt::format("its '{}' differs from '{}' in {}; give files that have the same tiles, rows "
                    "and columns in the same order",
                    info.name, first.info().name, path));
  }

 private:
  std::map<std::string, std::pair<std::string, Variable>> first_;
};

}  // namespace

std::optional<int> tile_axis_of(const VariableInfo& variable,
                                std::span<const VariableInfo> others) {
  using enum AxisRole;
  const std::vector<AxisDescription> axes = describe(variable, others).axes;
  const auto may_be_horizontal = [](const AxisDescription& axis) {
    return axis.role == unknown || axis.role == y || axis.role == x;
  };
  if (axes.size() < 3 || axes.size() > max_axes + 1 ||
      !std::all_of(axes.end() - 2, axes.end(), may_be_horizontal)) {
    return std::nullopt;
  }
  const auto found = std::ranges::find_if(
      axes, [](const AxisDescription& axis) { return axis.role == tiles && axis.length > 1; });
  return found == axes.end() ? std::nullopt : std::optional<int>(found - axes.begin());
}

TiledFiles stack_tile_axes(std::span<const DataFile> files, std::int64_t tiles) {
  TiledFiles tiled{.tiles = tiles};
  Counters counters;
  for (const DataFile& file : files) {
    RestatedFile restated(file);
    std::map<std::string, bool> counts_tiles;  // by dimension
    std::vector<const VariableInfo*> others;
    for (const VariableInfo& info : file.variables()) {
      const std::optional<int> axis = tile_axis_of(info, file.variables());
      if (!axis || info.shape[*axis] != tiles) {
        others.push_back(&info);
        continue;
      }
      counts_tiles.insert({{info.dimensions[*axis], true},
                           {info.dimensions.end()[-2], false},
                           {info.dimensions.back(), false}});
      add_stacked(file, info, *axis, restated);
    }
    for (const VariableInfo* info : others) {
      const auto counter = counts_tiles.find(info->name);
      counter == counts_tiles.end() ? restated.keep(*info)
                                    : counters.compare(file, *info, counter->second);
    }
    tiled.files.push_back(std::move(restated).finish());
  }
  return tiled;
}

}  // namespace bw::io
