// Gathers what the map shows, in a size that does not grow with the input. map.py draws it.

#include "census/output/map.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "census/kernel.hpp"

namespace census {
namespace {

// More would not be seen, and would take matplotlib more than a few seconds.
constexpr std::int64_t max_cells = 500'000;
constexpr std::int64_t max_eddies = 200'000;
// No block knows which rows are the catalog's last, so those of the last snapshots are sent. Where
// eddies are as dense as in an ocean, that is several times `max_eddies`.
constexpr std::int64_t min_snapshots = 16;
constexpr std::int64_t min_surface_cells = 1 << 28;

using MappedEddy = std::array<double, 6>;  // track, snapshot, rotation, x, y and radius

constexpr const char* script =
#include "map.py.inc"
    ;

// Every so many rows and columns of the first level of the last snapshot.
struct Background {
  struct Cell {
    double x;
    double y;
    double speed;  // undefined on land
  };
  std::int64_t tiles = 1;
  std::int64_t rows = 0;  // of all tiles
  std::vector<Cell> cells{};
};

Background sample_background(Source& source, bool zero_is_land) {
  const Axes& axes = source.axes();
  const bw::Coords shape = axes.shape();
  const std::int64_t columns = shape[x_axis];
  const std::int64_t rows = axes.tile_map() != nullptr ? axes.tile_map()->rows() : shape[y_axis];
  Background background{.tiles = shape[y_axis] / rows};
  std::int64_t step = 1;
  while (background.tiles * divide_up(rows, step) * divide_up(columns, step) > max_cells &&
         step < std::max(rows, columns))
    ++step;

  const std::int64_t last = axes.snapshots - 1;
  std::vector<float> u(columns);
  std::vector<float> v(columns);
  for (std::int64_t first = 0; first < shape[y_axis]; first += rows) {
    const std::unique_ptr<Reader> reader =
        source.open({{last, 0, first, 0}, {last + 1, 1, first + rows, columns}}, last);
    for (std::int64_t j = first; j < first + rows; j += step, ++background.rows) {
      const Rect row{j, 0, 1, columns};
      unpack_rect(*reader, 0, row, zero_is_land, {u.data(), v.data()});
      const auto positions =
          axes.curvilinear ? axes.curvilinear->positions(row.box()) : bw::Array<bw::Position>();
      for (std::int64_t i = 0; i < columns; i += step) {
        const auto [x, y] = axes.curvilinear ? axes.curvilinear->coordinates_of(positions(j, i))
                                             : std::array{axes.x.values[i], axes.y.values[j]};
        background.cells.push_back({x, y, std::hypot(u[i], v[i])});
      }
    }
  }
  return background;
}

std::string draw_map(const Python& python, std::string_view eddies, Source& source,
                     bool zero_is_land, const std::string& comment) {
  const Axes& axes = source.axes();
  const Background background = sample_background(source, zero_is_land);
  const nlohmann::json about{{"tiles", background.tiles},
                             {"rows", background.rows},
                             {"columns", std::ssize(background.cells) / background.rows},
                             {"comment", comment},
                             {"spherical", axes.spherical},
                             {"curvilinear", axes.curvilinear.has_value()},
                             {"units", nlohmann::json::array({axes.x.units, axes.y.units})},
                             {"metres", {axes.x.metres, axes.y.metres}},
                             {"last_snapshot", axes.snapshots - 1},
                             {"date", axes.dates.empty() ? "" : axes.dates.back()}};
  return python.draw(
      script, about.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace),
      {std::as_bytes(std::span(background.cells)), std::as_bytes(std::span(eddies))});
}

}  // namespace

bw::detail::TailFile declare_map(const std::string& path, const Python& python, Source& source,
                                 bool zero_is_land) {
  const auto draw = [=, &source](std::string_view eddies, const bw::Attributes& provenance) {
    return draw_map(python, eddies, source, zero_is_land, provenance.at("blockwork").text);
  };
  return {path, max_eddies * sizeof(MappedEddy), draw};
}

// Local machines have ended by then, so the launcher has the memory of them all.
void check_room_for_map(const Axes& axes, const bw::Resources& resources) {
  constexpr std::int64_t bytes_of_programs = 150 << 20;  // the launcher, and matplotlib
  constexpr std::int64_t bytes_per_cell = 280;
  const bw::Coords shape = axes.shape();
  const std::int64_t cells = std::min(shape[y_axis] * shape[x_axis], max_cells);
  const std::int64_t needed_bytes = (bytes_of_programs + cells * bytes_per_cell) /
                                    (resources.over_network ? 1 : resources.machines);
  if (std::cmp_less_equal(needed_bytes, resources.memory_bytes)) return;
  throw bw::BadInput(fmt::format("--map needs --memory {}M or more on each machine, but has {}M",
                                 (needed_bytes >> 20) + 1, resources.memory_bytes >> 20));
}

bw::Bytes rows_for_map(std::span<const Row> rows, const Axes& axes) {
  const bw::Coords shape = axes.shape();
  const std::int64_t first_snapshot =
      axes.snapshots - std::max(min_snapshots, min_surface_cells / (shape[y_axis] * shape[x_axis]));
  std::vector<MappedEddy> mapped;
  for (const Row& row : rows) {
    if (row.snapshot < first_snapshot) continue;
    mapped.push_back({static_cast<double>(row.track), static_cast<double>(row.snapshot),
                      static_cast<double>(row.eddy.rotation), row.eddy.x, row.eddy.y,
                      row.radius()});
  }
  return bw::Bytes::copy_of(
      {reinterpret_cast<const char*>(mapped.data()), mapped.size() * sizeof(MappedEddy)});
}

}  // namespace census
