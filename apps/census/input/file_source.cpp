#include "census/input/file_source.hpp"

#include <algorithm>
#include <set>

#include "census/input/lost_land.hpp"
#include "census/input/model_readers.hpp"
#include "census/input/model_rows.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

class FileSource : public Source {
 public:
  explicit FileSource(ModelGrid model) : model_(std::move(model)) {
    if (model_.has_heights()) geometry_.emplace(model_.axes);
  }

  const Axes& axes() const override { return model_.axes; }
  bw::Coords chunk_shape() const override {
    return u().is_compressed() ? u().chunk_shape() : Source::chunk_shape();
  }
  std::vector<std::int64_t> chunk_starts() const override {
    return u().chunk_boundaries(time_axis);
  }
  std::int64_t stored_cell_bytes() const override {
    if (!model_.is_plain) return Source::stored_cell_bytes();
    return u().encoding_at({0, 0, 0, 0}).cell_bytes() + v().encoding_at({0, 0, 0, 0}).cell_bytes();
  }
  bool is_remote() const override { return is_remote_; }
  bw::Rereadable rereadable() const override { return model_.rereadable; }

  void offer_margin(std::int64_t width) override { margin_ = width; }
  bool has_margin() const override { return margin_ > 0; }

  std::unique_ptr<Reader> open(const bw::Box& box, std::int64_t snapshot) override {
    const ReaderBox cells{box, with_margin(box), snapshot};
    return geometry_ ? make_geostrophic_reader(model_, *geometry_, cells)
                     : make_velocity_reader(model_, cells);
  }

  void prefetch(const bw::Box& box) override {
    if (is_remote_) prefetch_whole_levels(box);
    for (std::size_t c = 0; c < model_.fields.size(); ++c) {
      const bw::Variable& values = model_.fields[c].values;
      const bw::Box cells = model_.cells_read(c, with_margin(box));
      for (const bw::StoredPart& part : axes().stored_parts(values, cells))
        values.prefetch(part.box);
    }
  }

  void check_no_packed_land(const Extremes& extremes) const override {
    census::check_no_packed_land(model_, extremes);
  }

  void release(const bw::Box& box) override {
    for (const ModelField& field : model_.fields) {
      const bw::Box own = stored_box(model_, field.values, box);
      for (const bw::StoredPart& part : axes().stored_parts(field.values, own)) {
        field.values.release(part.box);
      }
    }
  }

  std::vector<float> guess_sea(std::span<const Line> lines, bool zero_is_land) override {
    if (!model_.has_stored_rows) return {};
    const bw::Coords cells = model_.axes.shape();
    const bw::Box snapshot{{0, 0, 0, 0}, {1, cells[depth_axis], 1, 1}};
    const bool by_size = u().slice(snapshot).is_compressed();
    if (!by_size && (v().slice(snapshot).is_compressed() || is_remote())) return {};
    // Some models have a row or a column of faces fewer than of cells.
    const std::int64_t rows = std::min(cells[y_axis], v().shape()[y_axis]);
    const std::int64_t columns = std::min(cells[x_axis], u().shape()[x_axis]);
    const bool has_zeros =
        zero_is_land || model_.zero_is_land || model_.stagger != bw::Stagger::none;
    std::vector<float> sea;
    for (const auto [level, row] : lines) {
      const std::int64_t j = std::min(row, rows - 1);
      const bw::Box line{{0, level, j, 0}, {1, level + 1, j + 1, columns}};
      by_size ? add_stored_sizes(line, sea) : add_sea(line, has_zeros, sea);
      sea.insert(sea.end(), cells[x_axis] - columns, 0);
    }
    return sea;
  }

 private:
  // Each block asks in its own time, which would cut a store's ranges short. So the first block to
  // ask for some levels does so for all.
  void prefetch_whole_levels(const bw::Box& box) {
    constexpr std::size_t max_remembered = 1024;
    if (asked_for_.size() > max_remembered) asked_for_.clear();
    if (!asked_for_.emplace(box.lower[time_axis], box.lower[depth_axis]).second) return;
    for (const ModelField& field : model_.fields) {
      bw::Box levels = field.values.box();
      for (const int axis : {time_axis, depth_axis}) {
        levels.lower[axis] = box.lower[axis];
        levels.upper[axis] = box.upper[axis];
      }
      field.values.prefetch_for_all(levels);
    }
  }

  const bw::Variable& u() const { return model_.fields.front().values; }
  const bw::Variable& v() const { return model_.fields.back().values; }

  bw::Box with_margin(bw::Box box) const {
    for (const Axis axis : {y_axis, x_axis}) {
      box.lower[axis] = std::max<std::int64_t>(box.lower[axis] - margin_, 0);
      box.upper[axis] = std::min(box.upper[axis] + margin_, axes().shape()[axis]);
    }
    return box;
  }

  // Land takes next to no room once it is compressed, and a chunk's size is known without reading
  // it.
  void add_stored_sizes(const bw::Box& line, std::vector<float>& sea) const {
    const std::int64_t step = u().chunk_shape()[x_axis];
    for (bw::Coords cell = line.lower; cell[x_axis] < line.upper[x_axis]; cell[x_axis] += step) {
      sea.insert(sea.end(), std::min(step, line.upper[x_axis] - cell[x_axis]),
                 static_cast<float>(u().stored_bytes_per_cell(cell)));
    }
  }

  void add_sea(const bw::Box& line, bool zero_is_land, std::vector<float>& sea) const {
    const bw::Array<float> east = u().sample(line);
    const bw::Array<float> north = v().sample(line);
    for (std::size_t i = 0; i < east.values().size(); ++i) {
      sea.push_back(is_sea(east.values()[i], north.values()[i], zero_is_land) ? 1 : 0);
    }
  }

  ModelGrid model_;
  std::optional<HeightGeometry> geometry_;  // for the slope of a height
  std::int64_t margin_ = 0;
  bool is_remote_ = u().is_remote();
  std::set<std::pair<std::int64_t, std::int64_t>> asked_for_;  // first snapshots and levels
};

}  // namespace

std::unique_ptr<Source> make_file_source(ModelGrid model) {
  return std::make_unique<FileSource>(std::move(model));
}

}  // namespace census
