#include "census/input/netcdf_source.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <map>

#include "census/input/chunks.hpp"
#include "census/input/mapped_file.hpp"
#include "census/input/netcdf_axes.hpp"

namespace census {
namespace {

struct InputFile {
  std::string path;
  FileStamp stamp;
  std::int64_t first_snapshot = 0;
  bw::Coords shape;
  std::vector<Axis> stored;
  Components<Variable> variables;
  Components<Encoding> encodings{variables[0].encoding, variables[1].encoding};

  // The part of `box` that the file holds, with snapshots counted from the file's first.
  bw::Box part_of(bw::Box box) const {
    box.lower[time_axis] -= first_snapshot;
    box.upper[time_axis] -= first_snapshot;
    return box.intersect({{0, 0, 0, 0}, shape});
  }
};

// Reads each component from what was fetched or, if it is plain, from the file.
class FileReader : public Reader {
 public:
  FileReader(const InputFile& file, Mappings& mappings, const bw::Box& box, std::int64_t snapshot,
             const Velocities& fetched)
      : file_(file), mappings_(mappings), box_(box), snapshot_(snapshot), fetched_(fetched) {}

  Components<Plane> read(std::int64_t level, const Area& area) override {
    if (level != level_) planes_ = {whole_level(0, level), whole_level(1, level)};
    level_ = level;
    Components<Plane> planes = planes_;
    for (const int c : {0, 1}) {
      planes[c].first = planes[c].row(area.first_row - own_.first_row) +
                        (area.first_column - own_.first_column) * file_.encodings[c].cell_bytes();
    }
    return planes;
  }

  void verify() const override {
    if (FileStamp::of(file_.path) == file_.stamp) return;
    throw bw::BadInput(fmt::format("{}: changed while it was being read; run again", file_.path));
  }

 private:
  Plane whole_level(int component, std::int64_t level) {
    const Storage& storage = file_.variables[component].storage;
    const std::int64_t row_bytes = own_.columns * file_.encodings[component].cell_bytes();
    if (storage.kind != Storage::Kind::plain) {
      const std::int64_t rows_before = (level - box_.lower[depth_axis]) * own_.rows;
      return {fetched_[component].data() + rows_before * row_bytes, row_bytes};
    }
    const bw::Coords& strides = storage.strides;
    const std::int64_t offset = storage.offset +
                                (snapshot_ - file_.first_snapshot) * strides[time_axis] +
                                level * strides[depth_axis] + own_.first_row * strides[y_axis];
    mapped_[component] =
        mappings_.map(file_.path, offset, own_.rows * strides[y_axis], own_.rows * row_bytes);
    return {mapped_[component].get() + own_.first_column * strides[x_axis], strides[y_axis]};
  }

  const InputFile& file_;
  Mappings& mappings_;
  bw::Box box_;
  Area own_ = Area::of(box_);
  std::int64_t snapshot_;
  const Velocities& fetched_;
  std::int64_t level_ = -1;
  Components<std::shared_ptr<const std::byte>> mapped_;
  Components<Plane> planes_;
};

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

void fill_orders(const NetcdfFile& library, const InputFile& file, const Variable& variable,
                 const ChunkOrders& chunks) {
  ChunkReader reader(library, variable, file.stored);
  for (const auto& [origin, orders] : chunks) {
    bw::Box chunk{bw::Coords(origin), file.shape};
    for (int axis = 0; axis < bw::max_axes; ++axis) {
      chunk.upper[axis] = std::min(origin[axis] + variable.storage.grain[axis], file.shape[axis]);
    }
    reader.load(chunk);
    for (const Order& order : orders) reader.copy(order.box, order.out);
  }
}

class NetcdfSource : public Source {
 public:
  NetcdfSource(const std::vector<std::string>& paths, const Components<std::string>& names) {
    for (const std::string& path : paths) add(path, names);
    if (axes_.snapshots == 0) {
      throw bw::BadInput(
          fmt::format("{}: holds no snapshots, as its time axis is empty", paths[0]));
    }
  }

  const Axes& axes() const override { return axes_; }
  bw::Coords grain() const override { return file_of(0).variables[0].storage.grain; }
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
    return std::make_unique<FileReader>(file_of(snapshot), mappings_, box, snapshot, fetched);
  }

 private:
  void add(const std::string& path, const Components<std::string>& names) {
    const FileStamp stamp = FileStamp::of(path);
    const std::optional<ClassicHeader> classic = ClassicHeader::read(path);
    const NetcdfFile file(path);
    const auto [axes, stored] =
        read_axes(file, {find_variable(file, names[0]), find_variable(file, names[1])});
    const Components<Variable> variables{inspect_variable(file, classic, names[0], stored),
                                         inspect_variable(file, classic, names[1], stored)};
    files_.push_back({path, stamp, axes_.snapshots, axes.shape(), stored, variables});
    if (files_.size() == 1) {
      axes_ = axes;
    } else {
      join_axes(axes_, axes, files_[0].path, path);
    }
  }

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
        add_order({box, cells.data()}, file.variables[component].storage.grain, chunks);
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
  return std::make_unique<NetcdfSource>(paths, names);
}

}  // namespace census
