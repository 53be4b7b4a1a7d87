#include "census/input/file_reader.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>

#include "census/kernel.hpp"

namespace census {
namespace {

class FileReader : public Reader {
 public:
  FileReader(const InputFile& file, Mappings& mappings, const bw::Box& box, std::int64_t snapshot,
             const Velocities& fetched)
      : file_(file), mappings_(mappings), box_(box), snapshot_(snapshot), fetched_(fetched) {}

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    if (level != level_) pieces_ = {find_pieces(0, level), find_pieces(1, level)};
    level_ = level;
    return {read_component(0, rect), read_component(1, rect)};
  }

  void verify() const override {
    if (FileStamp::of(file_.path) == file_.stamp) return;
    throw bw::BadInput(fmt::format("{}: changed while it was being read; run again", file_.path));
  }

 private:
  // The block's cells in one level of one chunk.
  struct Piece {
    Rect rect;
    Plane plane;
    std::shared_ptr<const std::byte> mapping;
  };

  std::vector<Piece> find_pieces(int component, std::int64_t level) {
    const Storage& storage = file_.variables[component].storage;
    const Rect own = Rect::of(box_);
    if (storage.kind != Storage::Kind::plain) {
      const std::int64_t row_bytes = own.columns * file_.encodings[component].cell_bytes();
      const std::int64_t rows_before = (level - box_.lower[depth_axis]) * own.rows;
      return {{own, {fetched_[component].data() + rows_before * row_bytes, row_bytes}}};
    }
    const std::int64_t rows = storage.chunk[y_axis];
    const std::int64_t columns = storage.chunk[x_axis];
    std::vector<Piece> pieces;
    for (std::int64_t j = own.first_row / rows; j * rows < box_.upper[y_axis]; ++j) {
      for (std::int64_t i = own.first_column / columns; i * columns < box_.upper[x_axis]; ++i) {
        pieces.push_back(
            map(storage, level, own.intersect({j * rows, i * columns, rows, columns})));
      }
    }
    return pieces;
  }

  // Maps the chunk's whole rows, which the blocks to the west and east share.
  Piece map(const Storage& storage, std::int64_t level, const Rect& rect) {
    const bw::Coords cell{snapshot_ - file_.first_snapshot, level, rect.first_row,
                          rect.first_column};
    std::int64_t chunk = 0;
    std::int64_t inside = 0;
    for (int axis = 0; axis < bw::max_axes; ++axis) {
      chunk = chunk * divide_up(file_.shape[axis], storage.chunk[axis]) +
              cell[axis] / storage.chunk[axis];
      inside += cell[axis] % storage.chunk[axis] * storage.strides[axis];
    }
    const std::int64_t cell_bytes = storage.strides[x_axis];
    const std::int64_t west = rect.first_column % storage.chunk[x_axis] * cell_bytes;
    const std::int64_t stride = storage.strides[y_axis];
    const std::int64_t bytes = (rect.rows - 1) * stride + storage.chunk[x_axis] * cell_bytes;
    auto mapping = mappings_.map(file_.path, storage.offsets[chunk] + inside - west, bytes,
                                 rect.cells() * cell_bytes);
    return {rect, {mapping.get() + west, stride}, std::move(mapping)};
  }

  // Copies only if the rectangle lies in several pieces.
  Plane read_component(int component, const Rect& rect) {
    const std::int64_t cell_bytes = file_.encodings[component].cell_bytes();
    const auto offset = [&](const Rect& part, const Rect& whole, std::int64_t stride) {
      return (part.first_row - whole.first_row) * stride +
             (part.first_column - whole.first_column) * cell_bytes;
    };
    std::vector<std::byte>& joined = joined_[component];
    const std::int64_t row_bytes = rect.columns * cell_bytes;
    for (const Piece& piece : pieces_[component]) {
      const Rect part = rect.intersect(piece.rect);
      if (part.cells() == 0) continue;
      const std::int64_t stride = piece.plane.stride_bytes;
      const Plane from{piece.plane.first + offset(part, piece.rect, stride), stride};
      if (part.cells() == rect.cells()) return from;
      joined.resize(std::max<std::size_t>(joined.size(), rect.rows * row_bytes));
      copy_rows(from, part.rows, part.columns * cell_bytes, &joined[offset(part, rect, row_bytes)],
                row_bytes);
    }
    return {joined.data(), row_bytes};
  }

  const InputFile& file_;
  Mappings& mappings_;
  bw::Box box_;
  std::int64_t snapshot_;
  const Velocities& fetched_;
  std::int64_t level_ = -1;
  Components<std::vector<Piece>> pieces_;
  Components<std::vector<std::byte>> joined_;
};

}  // namespace

std::unique_ptr<Reader> make_file_reader(const InputFile& file, Mappings& mappings,
                                         const bw::Box& box, std::int64_t snapshot,
                                         const Velocities& fetched) {
  return std::make_unique<FileReader>(file, mappings, box, snapshot, fetched);
}

}  // namespace census
