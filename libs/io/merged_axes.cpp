#include "io/merged_axes.hpp"

#include <fmt/format.h>

#include <blockwork/io/description.hpp>

#include "io/file_index.hpp"

namespace bw::io {
namespace {

Coords merged(std::span<const std::int64_t> lengths) {
  return {lengths[0], lengths[1] * lengths[2], lengths[3], lengths[4]};
}

}  // namespace

std::int64_t MergedAxes::plane_of(std::int64_t first, std::int64_t second) const {
  const std::int64_t objects = first / object[0] * objects_along(1) + second / object[1];
  const std::int64_t chunks =
      first % object[0] / chunk[0] * (object[1] / chunk[1]) + second % object[1] / chunk[1];
  return objects * object[0] * object[1] + chunks * chunk[0] * chunk[1] +
         first % chunk[0] * chunk[1] + second % chunk[1];
}

std::vector<std::int64_t> MergedAxes::unmerged(std::vector<std::int64_t> position) const {
  const std::int64_t both = position.at(1);
  position[1] = both / objects_along(1);
  position.insert(position.begin() + 2, both % objects_along(1));
  return position;
}

bool has_merged_axes(const VariableInfo& variable) {
  return variable.shape.size() == max_axes + 1 && variable.shape[1] > 0 && variable.shape[2] > 0 &&
         surplus_axes(variable).empty();
}

void set_merged_shape(Storage& storage, std::span<const std::int64_t> shape) {
  const MergedAxes::Pair lengths{shape[1], shape[2]};
  storage.merged = {lengths, lengths, lengths};
  storage.shape = merged(shape);
}

void set_merged_chunks(Storage& storage, std::span<const std::int64_t> chunk, bool in_shards) {
  constexpr std::int64_t max_length = 1 << 20;
  MergedAxes axes = storage.merged.value();
  axes.chunk = {chunk[1], chunk[2]};
  if (!in_shards) axes.object = axes.chunk;
  auto bytes = static_cast<double>(storage.encoding.cell_bytes());
  for (const int axis : {0, 1}) {
    if (axes.chunk[axis] < 1 || axes.object[axis] > max_length ||
        axes.object[axis] % axes.chunk[axis] != 0) {
      bytes = INFINITY;
      break;
    }
    bytes *= static_cast<double>(axes.objects_along(axis) * axes.object[axis]);
  }
  for (const int axis : {0, 2, 3})
    bytes *= static_cast<double>(std::max<std::int64_t>(storage.shape[axis], 1));
  if (bytes > 0x1p60) {
    storage.unreadable = "has an impossible chunk shape, so the header is damaged";
    return;
  }
  storage.merged = axes;
  storage.chunk_shape = merged(chunk);
  storage.extent[1] = storage.shape[1] =
      axes.objects_along(0) * axes.objects_along(1) * axes.object[0] * axes.object[1];
}

void reserve_for_tiles(Storage& storage) {
  if (!storage.merged) return;
  if (!storage.unreadable.empty()) return storage.merged.reset();
  storage.unreadable =
      fmt::format("has {} axes, and at most {} can be read", max_axes + 1, max_axes);
}

FileIndex with_merged_axes(const FileIndex& file, std::size_t variable) {
  FileIndex alone = file;
  alone.variables = {file.variables[variable]};
  alone.storage = {file.storage[variable]};
  alone.storage[0].unreadable.clear();
  return alone;
}

}  // namespace bw::io
