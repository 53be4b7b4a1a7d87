#include "census/input/file_source.hpp"

#include <algorithm>

#include "census/input/lost_land.hpp"
#include "census/input/model_readers.hpp"
#include "census/input/model_rows.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Gives the cells where they lie in the dataset's chunks, which it pins for one level at a time.
class PlainReader : public Reader {
 public:
  PlainReader(const ModelGrid& model, const bw::Box& box, std::int64_t snapshot)
      : fields_(model.fields), slice_(box), watch_(model, box, snapshot) {
    slice_.lower[time_axis] = snapshot;
    slice_.upper[time_axis] = snapshot + 1;
  }

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    view(level);
    return {read_component(0, rect), read_component(1, rect)};
  }

  // As much as lies in one chunk of each component, and so needs no copy.
  Rect band(std::int64_t level, const Rect& rest) override {
    view(level);
    Rect band = rest;
    for (const std::vector<bw::ChunkView>& views : views_) {
      const bw::Coords corner{slice_.lower[time_axis], level, rest.first_row, rest.first_column};
      const auto has_corner = [&](const bw::ChunkView& view) { return view.box.contains(corner); };
      band = band.intersect(Rect::of(std::ranges::find_if(views, has_corner)->box));
    }
    return band;
  }

  void expect_row(std::int64_t row, PrefetchQueue& queue) const override {
    for (const std::vector<bw::ChunkView>& views : views_) {
      for (const bw::ChunkView& view : views) {
        const Rect rect = Rect::of(view.box);
        if (!rect.has_row(row)) continue;
        queue.add(view.first + (row - rect.first_row) * view.strides[y_axis],
                  rect.columns * view.strides[x_axis]);
      }
    }
  }

  void note(int component, std::int64_t level, const float* values, std::int64_t count) override {
    watch_.note(component, level, values, count);
  }
  void look_for_lost_land(Extremes& extremes) const override { watch_.check(extremes); }

 private:
  void view(std::int64_t level) {
    if (level == level_) return;
    slice_.lower[depth_axis] = level;
    slice_.upper[depth_axis] = level + 1;
    views_ = {fields_[0].values.view(slice_), fields_[1].values.view(slice_)};
    level_ = level;
  }

  // Copies only if the rectangle lies in several views.
  Plane read_component(int component, const Rect& rect) {
    const std::int64_t cell_bytes = views_[component][0].encoding->cell_bytes();
    const auto offset = [&](const Rect& part, const Rect& whole, std::int64_t stride) {
      return (part.first_row - whole.first_row) * stride +
             (part.first_column - whole.first_column) * cell_bytes;
    };
    std::vector<std::byte>& joined = joined_[component];
    const std::int64_t row_bytes = rect.columns * cell_bytes;
    for (const bw::ChunkView& view : views_[component]) {
      const Rect whole = Rect::of(view.box);
      const Rect part = rect.intersect(whole);
      if (part.cells() == 0) continue;
      const std::int64_t stride = view.strides[y_axis];
      const Plane from{view.first + offset(part, whole, stride), stride};
      if (part.cells() == rect.cells()) return from;
      joined.resize(std::max<std::size_t>(joined.size(), rect.rows * row_bytes));
      copy_rows(from, part.rows, part.columns * cell_bytes, &joined[offset(part, rect, row_bytes)],
                row_bytes);
    }
    return {joined.data(), row_bytes};
  }

  const std::vector<ModelField>& fields_;
  bw::Box slice_;
  LostLandWatch watch_;
  std::int64_t level_ = -1;
  Components<std::vector<bw::ChunkView>> views_;
  Components<std::vector<std::byte>> joined_;
};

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
  const Components<Encoding>& encodings(std::int64_t snapshot) const override {
    if (!model_.is_plain) return encodings_[{}];
    const Encoding& of_u = u().encoding_at({snapshot, 0, 0, 0});
    const Encoding& of_v = v().encoding_at({snapshot, 0, 0, 0});
    const auto [entry, is_new] = encodings_.try_emplace({&of_u, &of_v});
    if (is_new) entry->second = {of_u, of_v};
    return entry->second;
  }
  bool is_remote() const override { return u().is_remote(); }
  bw::Rereadable rereadable() const override { return model_.rereadable; }

  std::unique_ptr<Reader> open(const bw::Box& box, std::int64_t snapshot) override {
    if (model_.is_plain) return std::make_unique<PlainReader>(model_, box, snapshot);
    return geometry_ ? make_geostrophic_reader(model_, *geometry_, box, snapshot)
                     : make_velocity_reader(model_, box, snapshot);
  }

  void prefetch(const bw::Box& box) override {
    for (std::size_t c = 0; c < model_.fields.size(); ++c) {
      const bw::Variable& values = model_.fields[c].values;
      for (const bw::StoredPart& part : axes().stored_parts(values, model_.cells_read(c, box))) {
        values.prefetch(part.box);
      }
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
  const bw::Variable& u() const { return model_.fields.front().values; }
  const bw::Variable& v() const { return model_.fields.back().values; }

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
  // The pairs that have been asked for. All but a plain grid's readers give plain floats.
  mutable std::map<Components<const Encoding*>, Components<Encoding>> encodings_;
};

}  // namespace

std::unique_ptr<Source> make_file_source(ModelGrid model) {
  return std::make_unique<FileSource>(std::move(model));
}

}  // namespace census
