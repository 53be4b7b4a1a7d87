#include "census/input/netcdf_source.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <map>

#include "census/input/chunks.hpp"
#include "census/input/inspection.hpp"

namespace census {
namespace {

// One snapshot of a block, in a file's terms, and where its cells go.
struct Order {
  bw::Box box;
  std::byte* out;
};

// Each chunk that any order needs, by its first cell, with the orders that need it.
using ChunkOrders = std::map<std::array<std::int64_t, bw::max_axes>, std::vector<Order>>;

void add_order(const Order& order, const bw::Coords& grain, ChunkOrders& chunks) {
  const auto first = [&](Axis axis) { return order.box.lower[axis] / grain[axis] * grain[axis]; };
  const bw::Coords& end = order.box.upper;
  for (std::int64_t k = first(depth_axis); k < end[depth_axis]; k += grain[depth_axis]) {
    for (std::int64_t j = first(y_axis); j < end[y_axis]; j += grain[y_axis]) {
      for (std::int64_t i = first(x_axis); i < end[x_axis]; i += grain[x_axis]) {
        chunks[{first(time_axis), k, j, i}].push_back(order);
      }
    }
  }
}

// The one that holds a cell, cut off at the edges of the variable.
bw::Box chunk_at(const bw::Coords& cell, const bw::Coords& grain, const bw::Coords& shape) {
  bw::Box chunk{cell, shape};
  for (int axis = 0; axis < bw::max_axes; ++axis) {
    chunk.lower[axis] -= cell[axis] % grain[axis];
    chunk.upper[axis] = std::min(chunk.lower[axis] + grain[axis], shape[axis]);
  }
  return chunk;
}

void fill_orders(const NetcdfFile& library, const InputFile& file, const Variable& variable,
                 const ChunkOrders& chunks) {
  ChunkReader reader(library, variable, file.stored);
  for (const auto& [origin, orders] : chunks) {
    reader.load(chunk_at(bw::Coords(origin), variable.storage.chunk, file.shape));
    for (const Order& order : orders) reader.copy(order.box, order.out);
  }
}

// Land takes next to no room once it is deflated, and a chunk's size is known without reading it.
std::vector<float> stored_bytes_for_each_cell(const InputFile& file, std::span<const Line> lines) {
  const Hdf5Dataset dataset(file.path, file.variables[0].name);
  const bw::Coords& grain = file.variables[0].storage.chunk;
  std::vector<float> sizes;
  for (const auto [level, row] : lines) {
    for (std::int64_t column = 0; column < file.shape[x_axis]; column += grain[x_axis]) {
      const bw::Box chunk = chunk_at({0, level, row, column}, grain, file.shape);
      std::vector<std::size_t> origin;
      for (const Axis axis : file.stored) origin.push_back(chunk.lower[axis]);
      sizes.insert(
          sizes.end(), chunk.shape()[x_axis],
          static_cast<float>(dataset.stored_bytes(origin)) / static_cast<float>(chunk.cells()));
    }
  }
  return sizes;
}

class NetcdfSource : public Source {
 public:
  explicit NetcdfSource(Inspection found)
      : axes_(std::move(found.axes)), files_(std::move(found.files)) {
    if (axes_.snapshots == 0) {
      throw bw::BadInput(
          fmt::format("{}: holds no snapshots, as its time axis is empty", files_[0].path));
    }
  }

  const Axes& axes() const override { return axes_; }
  bw::Coords grain() const override {
    const Storage& storage = file_of(0).variables[0].storage;
    return storage.kind == Storage::Kind::plain ? Source::grain() : storage.chunk;
  }
  const Components<Encoding>& encodings(std::int64_t snapshot) const override {
    return file_of(snapshot).encodings;
  }

  std::vector<std::vector<Velocities>> fetch(std::span<const bw::Box> boxes) override {
    std::vector<std::vector<Velocities>> fetched = Source::fetch(boxes);
    const InputFile* last = &file_of(boxes.back().upper[time_axis] - 1);
    for (const InputFile* file = &file_of(boxes[0].lower[time_axis]); file <= last; ++file) {
      for (const int c : {0, 1}) {
        if (file->variables[c].storage.kind != Storage::Kind::plain)
          fetch(*file, c, boxes, fetched);
      }
    }
    return fetched;
  }

  std::unique_ptr<Reader> open(const bw::Box& box, std::int64_t snapshot,
                               const Velocities& fetched) override {
    return make_file_reader(file_of(snapshot), mappings_, box, snapshot, fetched);
  }

  std::vector<float> guess_sea(std::span<const Line> lines, bool zero_is_land) override {
    const InputFile& file = file_of(0);
    const Storage& u = file.variables[0].storage;
    if (u.kind == Storage::Kind::chunked && u.deflated)
      return stored_bytes_for_each_cell(file, lines);
    const bool is_plain =
        u.kind == Storage::Kind::plain && file.variables[1].storage.kind == u.kind;
    return is_plain ? Source::guess_sea(lines, zero_is_land) : std::vector<float>();
  }

 private:
  const InputFile& file_of(std::int64_t snapshot) const {
    return *std::prev(std::ranges::upper_bound(files_, snapshot, {}, &InputFile::first_snapshot));
  }

  void fetch(const InputFile& file, int component, std::span<const bw::Box> boxes,
             std::vector<std::vector<Velocities>>& fetched) {
    ChunkOrders chunks;
    for (std::size_t i = 0; i < boxes.size(); ++i) {
      const bw::Box part = file.part_of(boxes[i]);
      for (std::int64_t t = part.lower[time_axis]; t < part.upper[time_axis]; ++t) {
        bw::Box box = part;
        box.lower[time_axis] = t;
        box.upper[time_axis] = t + 1;
        bw::Bytes& cells =
            fetched[i][file.first_snapshot + t - boxes[i].lower[time_axis]][component];
        cells = bw::Bytes(box.cells() * file.encodings[component].cell_bytes());
        add_order({box, cells.data()}, file.variables[component].storage.chunk, chunks);
      }
    }
    if (!open_ || open_->path() != file.path) open_.emplace(file.path);
    fill_orders(*open_, file, file.variables[component], chunks);
  }

  Axes axes_;
  std::vector<InputFile> files_;
  Mappings mappings_;
  std::optional<NetcdfFile> open_;  // a worker keeps only its latest file open
};

}  // namespace

std::unique_ptr<Source> open_netcdf(const std::vector<std::string>& paths,
                                    const Components<std::string>& names) {
  return std::make_unique<NetcdfSource>(inspect_files(paths, names));
}

}  // namespace census
