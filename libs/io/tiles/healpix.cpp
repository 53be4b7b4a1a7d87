#include "io/tiles/healpix.hpp"

#include <fmt/format.h>

#include <bit>
#include <blockwork/detail/tile_map.hpp>
#include <blockwork/io/description.hpp>
#include <cmath>
#include <numbers>

#include "io/reorder.hpp"

namespace bw::io {
namespace {

// The cells of an aligned square follow each other in the files, so such squares are read.
constexpr std::int64_t max_square_side = 64;

// The number whose even bits are those of `value`, which is below 2^32.
std::int64_t spread(std::int64_t value) {
  auto bits = static_cast<std::uint64_t>(value);
  bits = (bits | bits << 16) & 0x0000'FFFF'0000'FFFF;
  bits = (bits | bits << 8) & 0x00FF'00FF'00FF'00FF;
  bits = (bits | bits << 4) & 0x0F0F'0F0F'0F0F'0F0F;
  bits = (bits | bits << 2) & 0x3333'3333'3333'3333;
  return static_cast<std::int64_t>((bits | bits << 1) & 0x5555'5555'5555'5555);
}

// The longitude of a cell in degrees, and the sine of its latitude.
std::array<double, 2> place_of(std::int64_t n, std::int64_t row, std::int64_t i) {
  const std::int64_t tile = row / n;
  const std::int64_t j = row % n;
  const std::int64_t ring = (2 + tile / 4) * n - i - j - 1;
  const std::int64_t m = std::min({ring, n, 4 * n - ring});
  const auto ratio = [](std::int64_t a, std::int64_t b) {
    return static_cast<double>(a) / static_cast<double>(b);
  };
  const auto eighths = static_cast<double>(2 * (tile % 4) + (tile / 4 == 1 ? 0 : 1));
  return {45 * (eighths + ratio(i - j, m)),
          m == n ? ratio(4 * n - 2 * ring, 3 * n)
                 : (ring < 2 * n ? 1 : -1) * (1 - ratio(m * m, 3 * n * n))};
}

class Nested {
 public:
  Nested(Variable stored, std::int64_t side) : stored_(std::move(stored)), side_(side) {}

  std::vector<ChunkView> view(const Box& box) const {
    const std::int64_t cell_bytes = stored_.layout().segments[0].array->encoding().cell_bytes();
    const ChunkView out = view_of(Bytes(box.cells() * cell_bytes), box, cell_bytes);
    for_each_square(box, [&](const Box& part, const Box& stored, bool /*has_its_end*/) {
      for (const ChunkView& view : stored_.view(stored)) {
        cell_bytes == 4   ? gather<4>(view, part, out)
        : cell_bytes == 8 ? gather<8>(view, part, out)
        : cell_bytes == 2 ? gather<2>(view, part, out)
                          : gather<1>(view, part, out);
      }
    });
    return {out};
  }

  // A square is finished by the box that has its last cell.
  std::vector<Box> boxes_of(const Box& box, bool finished) const {
    std::vector<Box> boxes;
    for_each_square(box, [&](const Box& /*part*/, const Box& stored, bool has_its_end) {
      if (!finished || has_its_end) boxes.push_back(stored);
    });
    return boxes;
  }

 private:
  void for_each_square(const Box& box, const auto& visit) const {
    const int y = box.lower.size() - 2;
    const std::int64_t step = std::min(side_, max_square_side);
    if (box.cells() == 0) return;
    Box stored = stored_.box();
    for (int axis = 0; axis < y; ++axis) {
      stored.lower[axis] = box.lower[axis];
      stored.upper[axis] = box.upper[axis];
    }
    for (std::int64_t j = box.lower[y] / step * step; j < box.upper[y]; j += step) {
      for (std::int64_t i = box.lower[y + 1] / step * step; i < box.upper[y + 1]; i += step) {
        stored.lower[y] = healpix_index(side_, j, i);
        stored.upper[y] = stored.lower[y] + step * step;
        visit(box.intersect(detail::with_plane(box, {{j, i}, {j + step, i + step}})), stored,
              j + step <= box.upper[y] && i + step <= box.upper[y + 1]);
      }
    }
  }

  // Copies the cells of `part` that the view has.
  template <std::size_t CellBytes>
  void gather(const ChunkView& view, Box part, const ChunkView& out) const {
    const int y = part.lower.size() - 2;
    for (int axis = 0; axis < y; ++axis) {
      part.lower[axis] = view.box.lower[axis];
      part.upper[axis] = view.box.upper[axis];
    }
    const std::int64_t columns = part.shape()[y + 1];
    const std::int64_t count = view.box.shape()[y];
    const std::int64_t stride = view.strides[y];
    std::array<std::int64_t, max_square_side> along{};
    for (std::int64_t i = 0; i < columns; ++i) along[i] = spread(part.lower[y + 1] + i);
    for_each_row(part, [&](const Coords& first) {
      Coords plane = view.box.lower;
      for (int axis = 0; axis < y; ++axis) plane[axis] = first[axis];
      const std::byte* const from = view.at(plane);
      auto* const to = const_cast<std::byte*>(out.at(first));  // NOLINT(*-const-cast): it is ours
      const std::int64_t row = healpix_index(side_, first[y], 0) - view.box.lower[y];
      for (std::int64_t i = 0; i < columns; ++i) {
        if (const std::int64_t at = row + along[i]; at >= 0 && at < count)
          std::memcpy(to + i * CellBytes, from + at * stride, CellBytes);
      }
    });
  }

  Variable stored_;
  std::int64_t side_;
};

Supplier map_of(std::int64_t side, bool is_latitude) {
  const auto view = [=](const Box& box) {
    const Bytes cells(box.cells() * sizeof(double));
    auto* out = reinterpret_cast<double*>(cells.data());
    for (std::int64_t j = box.lower[0]; j < box.upper[0]; ++j) {
      for (std::int64_t i = box.lower[1]; i < box.upper[1]; ++i) {
        const auto [x, z] = place_of(side, j, i);
        *out++ = is_latitude ? std::asin(z) * (180 / std::numbers::pi) : x;
      }
    }
    return std::vector{view_of(cells, box, sizeof(double))};
  };
  return {.view = view};
}

// xarray keeps the indices when it sorts or picks cells.
void check_counts_cells(const DataFile& file, const VariableInfo& info) {
  constexpr std::int64_t cells_at_once = 1 << 20;
  const Variable indices = file.variable(info.name);
  for (std::int64_t cell = 0; cell < info.shape[0];) {
    const Array<double> some =
        indices.sample<double>({cell, std::min(cell + cells_at_once, info.shape[0])});
    for (const double index : some.values()) {
      if (index == static_cast<double>(cell++)) continue;
      refuse(file.path(), fmt::format("its '{}' does not count the cells of HEALPix from 0; sort "
                                      "the fields by it",
                                      info.name));
    }
  }
}

const VariableInfo* find_mapping(std::span<const DataFile> files, const DataFile& own) {
  const auto in = [](const DataFile& file) {
    const auto found = std::ranges::find(file.variables(), "healpix", [](const VariableInfo& one) {
      return one.text("grid_mapping_name");
    });
    return found == file.variables().end() ? nullptr : &*found;
  };
  const VariableInfo* mapping = in(own);
  for (auto file = files.begin(); mapping == nullptr && file != files.end(); ++file)
    mapping = in(*file);
  return mapping;
}

}  // namespace

std::optional<std::int64_t> healpix_side(std::span<const DataFile> files, const DataFile& file,
                                         const VariableInfo& field) {
  const VariableInfo* const mapping = find_mapping(files, file);
  if (mapping == nullptr || field.shape.empty()) return std::nullopt;
  // A field that was interpolated from HEALPix may still have the mapping beside it.
  const FieldDescription about = describe(field, file.variables());
  if (about.find(AxisRole::x) && about.find(AxisRole::y)) return std::nullopt;
  const std::int64_t cells = field.shape.back();
  const std::int64_t side = std::llround(std::sqrt(static_cast<double>(cells) / healpix_tiles));
  const bool is_whole =
      healpix_tiles * side * side == cells && std::has_single_bit<std::uint64_t>(side);
  if (!is_whole && about.axes.size() > 1 && about.axes.end()[-2].role == AxisRole::unknown)
    return std::nullopt;
  const double stated = mapping->number_or(
      "healpix_nside", std::exp2(mapping->number_or("refinement_level", std::log2(side))));
  if (!is_whole || stated != static_cast<double>(side)) {
    refuse(file.path(),
           fmt::format("'{}' has {} cells along its last axis, which are not all those "
                       "of its HEALPix grid; give the whole globe",
                       field.name, cells));
  }
  const std::string scheme = mapping->text("indexing_scheme");
  const std::string order = scheme.empty() ? mapping->text("healpix_order") : scheme;
  if (lowered(order).starts_with("nest")) return side;
  refuse(
      file.path(),
      fmt::format("'{}' is on HEALPix in the order '{}'; put it in nested order (healpy.reorder), "
                  "and set the indexing_scheme of '{}' to nested",
                  field.name, order, mapping->name));
}

std::vector<Position> healpix_positions(std::int64_t side, const Box& box) {
  std::vector<Position> positions;
  positions.reserve(box.cells());
  for (std::int64_t j = box.lower[0]; j < box.upper[0]; ++j) {
    for (std::int64_t i = box.lower[1]; i < box.upper[1]; ++i) {
      const auto [x, z] = place_of(side, j, i);
      const double h = std::sqrt(1 - z * z);
      positions.push_back({h * sin_degrees(x + 90), h * sin_degrees(x), z});
    }
  }
  return positions;
}

TiledFiles stack_healpix(std::span<const DataFile> files, std::int64_t side) {
  const auto on_tiles = [&](VariableInfo info) {
    info.dimensions.back() = "j";
    info.dimensions.emplace_back("i");
    info.shape.back() = healpix_tiles * side;
    info.shape.push_back(side);
    return info;
  };
  TiledFiles tiled{.tiles = healpix_tiles};
  for (const DataFile& file : files) {
    RestatedFile restated(file);
    for (std::size_t at = 0; const VariableInfo& info : file.variables()) {
      const bool is_readable = file.index().storage[at++].unreadable.empty();
      if (info.shape.empty() || info.shape.size() >= max_axes ||
          info.shape.back() != healpix_tiles * side * side) {
        restated.keep(info);
      } else if (!is_readable) {
        restated.restate(info, on_tiles(info), {});
      } else if (info.dimensions == std::vector{info.name} ||
                 info.text("standard_name") == "healpix_index") {
        check_counts_cells(file, info);
      } else {
        const Variable stored = file.variable(info.name);
        const auto nested = std::make_shared<const Nested>(stored, side);
        Supplier supplier = supplier_from(stored, std::bind_front(&Nested::boxes_of, nested));
        supplier.view = std::bind_front(&Nested::view, nested);
        // A chunk is about square, or else has several whole tiles.
        const Coords own = stored.chunk_shape();
        std::vector<std::int64_t> chunk(own.begin(), own.end());
        const std::int64_t columns =
            std::min(side, std::int64_t{1} << std::bit_width<std::uint64_t>(chunk.back()) / 2);
        chunk.back() = divide_up(chunk.back(), columns);
        chunk.push_back(columns);
        restated.restate(info, on_tiles(info), std::move(supplier),
                         stored.is_compressed() ? std::optional(Coords(chunk)) : std::nullopt);
      }
    }
    for (int map = 0; tiled.files.empty() && map < 2; ++map) {
      const Attribute units{DataType::text, map == 0 ? "degrees_east" : "degrees_north"};
      restated.add(on_tiles({healpix_maps[map], {""}, {0}, {}, {{"units", units}}}),
                   map_of(side, map == 1));
    }
    tiled.files.push_back(std::move(restated).finish());
  }
  return tiled;
}

}  // namespace bw::io

std::int64_t bw::healpix_index(std::int64_t side, std::int64_t row, std::int64_t column) {
  return row / side * side * side + 2 * io::spread(row % side) + io::spread(column);
}
