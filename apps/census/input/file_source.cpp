#include "census/input/file_source.hpp"

#include <algorithm>
#include <blockwork/detail/computed_input.hpp>
#include <blockwork/detail/shards.hpp>
#include <set>

#include "census/input/lost_land.hpp"
#include "census/input/model_readers.hpp"
#include "census/input/model_rows.hpp"
#include "census/input/tile_edges.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

class FileSource : public Source {
 public:
  explicit FileSource(ModelGrid model) : model_(std::move(model)) {
    if (model_.has_heights()) geometry_.emplace(model_.axes);
    for (const ModelField& field : model_.measured)
      measured.push_back({field.name, field.values.info().text("units"), field.values});
  }

  const Axes& axes() const override { return model_.axes; }
  bw::Coords chunk_shape() const override {
    return u().is_compressed() ? u().chunk_shape() : Source::chunk_shape();
  }
  bw::Coords request_shape() const override {
    // Larger chunks are worth a request each.
    constexpr std::int64_t max_gathered_cells = 1 << 20;
    const bool gathers = is_remote_ && u().chunk_shape().product() < max_gathered_cells &&
                         bw::detail::shard_shape(u()) != u().chunk_shape();
    return gathers ? bw::detail::shard_shape(u()) : chunk_shape();
  }
  std::vector<std::int64_t> chunk_starts() const override {
    return u().chunk_boundaries(time_axis);
  }
  std::int64_t stored_cell_bytes() const override {
    if (!model_.is_plain) return Source::stored_cell_bytes();
    return u().encoding_at({0, 0, 0, 0}).cell_bytes() + v().encoding_at({0, 0, 0, 0}).cell_bytes();
  }
  bool pays_for_each_read() const override { return bw::detail::is_computed(u()); }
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
    if (is_remote_) prefetch_for_all(box);
    for (std::size_t c = 0; c < model_.fields.size(); ++c) {
      const bw::Variable& values = model_.fields[c].values;
      for (const bw::StoredPart& part : axes().stored_parts(values, cells_read(c, box)))
        values.prefetch(part.box);
    }
  }

  bool is_on_its_way(const bw::Box& box) const override {
    for (std::size_t c = 0; c < model_.fields.size(); ++c) {
      const bw::Variable& values = model_.fields[c].values;
      for (const bw::StoredPart& part : axes().stored_parts(values, cells_read(c, box))) {
        if (values.is_on_its_way(part.box)) return true;
      }
    }
    return false;
  }

  std::span<const bw::CellCheck> cell_checks() const override { return model_.cell_checks; }

  void check_no_packed_land(const Extremes& extremes) const override {
    census::check_no_packed_land(model_, extremes);
  }

  void check_has_sea(const Survey& survey) const override { census::check_has_sea(model_, survey); }

  void release(const bw::Box& box) override {
    for (const ModelField& field : model_.fields) {
      const bw::Box own = stored_box(model_, field.values, box);
      for (const bw::StoredPart& part : axes().stored_parts(field.values, own)) {
        field.values.release(part.box);
      }
    }
  }

  // Each block asks in its own time, which would cut a store's ranges short. So the first block to
  // ask for some levels does so for all.
  void prefetch_for_all(const bw::Box& box) override {
    if (axes().tile_map() != nullptr) return;  // A machine needs only its own blocks of those.
    constexpr std::size_t max_remembered = 1024;
    if (asked_for_.size() > max_remembered) asked_for_.clear();
    if (!asked_for_.emplace(box.lower[time_axis], box.lower[depth_axis]).second) return;
    for (const ModelField& field : model_.fields) {
      bw::Box levels = field.values.box();
      for (const int axis : {time_axis, depth_axis}) {
        levels.lower[axis] = box.lower[axis];
        levels.upper[axis] = box.upper[axis];
      }
      for (const bw::StoredPart& part : axes().stored_parts(field.values, levels))
        field.values.prefetch_for_all(part.box);
    }
  }

 private:
  const bw::Variable& u() const { return model_.fields.front().values; }
  const bw::Variable& v() const { return model_.fields.back().values; }

  bw::Box cells_read(std::size_t field, const bw::Box& box) const {
    return in_tile_of(box, axes(), model_.cells_read(field, with_margin(box)));
  }

  bw::Box with_margin(const bw::Box& own) const {
    bw::Box box = own;
    for (const Axis axis : {y_axis, x_axis}) {
      box.lower[axis] = std::max<std::int64_t>(box.lower[axis] - margin_, 0);
      box.upper[axis] = std::min(box.upper[axis] + margin_, axes().shape()[axis]);
    }
    return in_tile_of(own, axes(), box);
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
