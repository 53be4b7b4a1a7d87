#include "census/input/file_source.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

#include "census/input/file_axes.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Gives the cells where they lie in the dataset's chunks, which it pins for one level at a time.
class FileReader : public Reader {
 public:
  FileReader(const Components<bw::Variable>& variables, const bw::Box& box, std::int64_t snapshot)
      : variables_(variables), slice_(box) {
    slice_.lower[time_axis] = snapshot;
    slice_.upper[time_axis] = snapshot + 1;
  }

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    if (level != level_) {
      slice_.lower[depth_axis] = level;
      slice_.upper[depth_axis] = level + 1;
      pieces_ = {variables_[0].view(slice_), variables_[1].view(slice_)};
      level_ = level;
    }
    return {read_component(0, rect), read_component(1, rect)};
  }

 private:
  // Copies only if the rectangle lies in several pieces.
  Plane read_component(int component, const Rect& rect) {
    const std::int64_t cell_bytes = pieces_[component][0].encoding->cell_bytes();
    const auto offset = [&](const Rect& part, const Rect& whole, std::int64_t stride) {
      return (part.first_row - whole.first_row) * stride +
             (part.first_column - whole.first_column) * cell_bytes;
    };
    std::vector<std::byte>& joined = joined_[component];
    const std::int64_t row_bytes = rect.columns * cell_bytes;
    for (const bw::Piece& piece : pieces_[component]) {
      const Rect whole = Rect::of(piece.box);
      const Rect part = rect.intersect(whole);
      if (part.cells() == 0) continue;
      const std::int64_t stride = piece.strides[y_axis];
      const Plane from{piece.first + offset(part, whole, stride), stride};
      if (part.cells() == rect.cells()) return from;
      joined.resize(std::max<std::size_t>(joined.size(), rect.rows * row_bytes));
      copy_rows(from, part.rows, part.columns * cell_bytes, &joined[offset(part, rect, row_bytes)],
                row_bytes);
    }
    return {joined.data(), row_bytes};
  }

  const Components<bw::Variable>& variables_;
  bw::Box slice_;
  std::int64_t level_ = -1;
  Components<std::vector<bw::Piece>> pieces_;
  Components<std::vector<std::byte>> joined_;
};

class FileSource : public Source {
 public:
  // `encodings` has those of each file, by its first snapshot.
  FileSource(Axes axes, Components<bw::Variable> variables,
             std::map<std::int64_t, Components<Encoding>> encodings)
      : axes_(std::move(axes)),
        variables_(std::move(variables)),
        encodings_(std::move(encodings)) {}

  const Axes& axes() const override { return axes_; }
  bw::Coords grain() const override {
    return variables_[0].is_compressed() ? variables_[0].chunk_shape() : Source::grain();
  }
  std::vector<std::int64_t> chunk_starts() const override {
    return variables_[0].chunk_boundaries(time_axis);
  }
  const Components<Encoding>& encodings(std::int64_t snapshot) const override {
    return std::prev(encodings_.upper_bound(snapshot))->second;
  }
  bw::Rereadable rereadable() const override {
    return variables_[0].rereadable() + variables_[1].rereadable();
  }

  std::unique_ptr<Reader> open(const bw::Box& box, std::int64_t snapshot) override {
    return std::make_unique<FileReader>(variables_, box, snapshot);
  }
  void prefetch(const bw::Box& box) override {
    for (const bw::Variable& variable : variables_) variable.prefetch(box);
  }
  void release(const bw::Box& box) override {
    for (const bw::Variable& variable : variables_) variable.release(box);
  }

  std::vector<float> guess_sea(std::span<const Line> lines, bool zero_is_land) override {
    const std::int64_t columns = axes_.shape()[x_axis];
    const bw::Box snapshot{{0, 0, 0, 0}, {1, axes_.shape()[depth_axis], 1, columns}};
    const bool by_size = variables_[0].slice(snapshot).is_compressed();
    if (!by_size && variables_[1].slice(snapshot).is_compressed()) return {};
    std::vector<float> sea;
    for (const auto [level, row] : lines) {
      const bw::Box line{{0, level, row, 0}, {1, level + 1, row + 1, columns}};
      by_size ? add_stored_sizes(line, sea) : add_sea(line, zero_is_land, sea);
    }
    return sea;
  }

 private:
  // Land takes next to no room once it is compressed, and a chunk's size is known without reading
  // it.
  void add_stored_sizes(const bw::Box& line, std::vector<float>& sea) const {
    const std::int64_t step = variables_[0].chunk_shape()[x_axis];
    for (bw::Coords cell = line.lower; cell[x_axis] < line.upper[x_axis]; cell[x_axis] += step) {
      sea.insert(sea.end(), std::min(step, line.upper[x_axis] - cell[x_axis]),
                 static_cast<float>(variables_[0].stored_bytes_per_cell(cell)));
    }
  }

  void add_sea(const bw::Box& line, bool zero_is_land, std::vector<float>& sea) const {
    const bw::Array<float> u = variables_[0].sample(line);
    const bw::Array<float> v = variables_[1].sample(line);
    for (std::size_t i = 0; i < u.values().size(); ++i) {
      sea.push_back(is_sea(u.values()[i], v.values()[i], zero_is_land) ? 1 : 0);
    }
  }

  Axes axes_;
  Components<bw::Variable> variables_;
  std::map<std::int64_t, Components<Encoding>> encodings_;
};

const bw::VariableInfo& find_velocity(const bw::DataFile& file, const std::string& name) {
  if (const bw::VariableInfo* variable = file.find(name)) return *variable;
  std::vector<std::string> names;
  for (const bw::VariableInfo& variable : file.variables()) names.push_back(variable.name);
  throw bw::BadInput(fmt::format("{}: has no variable '{}'; choose --u and --v from: {}",
                                 file.path(), name, fmt::join(names, ", ")));
}

bw::Variable with_all_axes(const bw::Variable& variable, const std::vector<Axis>& stored) {
  std::vector<int> axes(bw::max_axes, bw::Variable::new_axis);
  for (int i = 0; i < std::ssize(stored); ++i) axes[stored[i]] = i;
  return variable.with_axes(axes);
}

}  // namespace

std::unique_ptr<Source> open_files(const bw::Dataset& dataset,
                                   const Components<std::string>& names) {
  const std::string& first_path = dataset.files()[0].path();
  std::optional<Axes> axes;
  Components<std::vector<bw::Variable>> parts;
  std::map<std::int64_t, Components<Encoding>> encodings;
  for (const bw::DataFile& file : dataset.files()) {
    const bw::VariableInfo& u = find_velocity(file, names[0]);
    const FileAxes grid = read_axes(file, u, find_velocity(file, names[1]));
    if (!axes) refuse_if_curvilinear(file, u, grid.axes);
    for (const int c : {0, 1}) {
      parts[c].push_back(with_all_axes(file.variable(names[c]), grid.stored));
      if (grid.axes.snapshots == 0) continue;
      encodings[axes ? axes->snapshots : 0][c] = parts[c].back().encoding_at({0, 0, 0, 0});
    }
    if (axes) {
      join_axes(*axes, grid.axes, first_path, file.path());
    } else {
      axes = grid.axes;
    }
  }
  if (axes->snapshots == 0) {
    throw bw::BadInput(
        fmt::format("{}: holds no snapshots, as its time axis is empty", first_path));
  }
  return std::make_unique<FileSource>(
      std::move(*axes),
      Components<bw::Variable>{bw::Variable::join(parts[0], time_axis),
                               bw::Variable::join(parts[1], time_axis)},
      std::move(encodings));
}

}  // namespace census
