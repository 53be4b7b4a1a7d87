#include <algorithm>
#include <cmath>

#include "census/kernel.hpp"
#include "census/output/cf_attributes.hpp"
#include "census/output/in_order.hpp"
#include "census/output/netcdf_file.hpp"
#include "census/output/writers.hpp"

namespace census {
namespace {

// Some rows of one snapshot, through all levels.
struct Band {
  bw::Box box;
  Velocities cells;
};

// Tilts the globe, so that the rows go around a pole at 75 degrees north. An ocean that is tilted
// with its grid keeps its components along the grid.
void write_displaced_coordinates(NetcdfFile& file, const Axes& axes,
                                 const std::vector<int>& dimensions) {
  const Components<int> variables{
      file.add_variable("geolon", NC_DOUBLE, dimensions, horizontal_attributes(axes, x_axis)),
      file.add_variable("geolat", NC_DOUBLE, dimensions, horizontal_attributes(axes, y_axis))};
  constexpr double degree = std::numbers::pi / 180;
  constexpr double tilt = 15 * degree;
  const std::size_t columns = axes.x.values.size();
  Components<std::vector<double>> row{std::vector<double>(columns), std::vector<double>(columns)};
  for (std::size_t j = 0; j < axes.y.values.size(); ++j) {
    const double y = axes.y.values[j] * degree;
    for (std::size_t i = 0; i < columns; ++i) {
      const double x = axes.x.values[i] * degree;
      const double ahead = std::cos(y) * std::cos(x);
      row[0][i] = std::atan2(std::cos(y) * std::sin(x),
                             ahead * std::cos(tilt) - std::sin(y) * std::sin(tilt)) /
                  degree;
      row[1][i] = std::asin(ahead * std::sin(tilt) + std::sin(y) * std::cos(tilt)) / degree;
    }
    const std::array<std::size_t, 2> start{j, 0};
    const std::array<std::size_t, 2> count{1, columns};
    for (const int c : {0, 1}) {
      file.check(nc_put_vara(file.id(), variables[c], start.data(), count.data(), row[c].data()));
    }
  }
}

Velocities room_for(const bw::Box& box) {
  return {bw::Bytes(box.cells() * sizeof(float)), bw::Bytes(box.cells() * sizeof(float))};
}

Velocities read_cells(Source& source, const bw::Box& box) {
  const std::int64_t t = box.lower[time_axis];
  Velocities cells = room_for(box);
  copy_rects(*source.open(box, t), box,
             std::array{RectCopy{Rect::of(box), {cells[0].data(), cells[1].data()}}});
  return cells;
}

// Each cell's eastern and northern faces, for whole rows. A face beside land is missing.
Velocities read_faces(Source& source, const bw::Box& box) {
  bw::Box wide = box;
  wide.upper[y_axis] = std::min(box.upper[y_axis] + 1, source.axes().shape()[y_axis]);
  const Velocities cells = read_cells(source, wide);
  Velocities faces = room_for(box);
  auto* u = reinterpret_cast<float*>(faces[0].data());
  auto* v = reinterpret_cast<float*>(faces[1].data());
  const std::int64_t rows = wide.shape()[y_axis];
  const std::int64_t columns = box.shape()[x_axis];
  for (std::int64_t k = 0; k < box.shape()[depth_axis]; ++k) {
    for (std::int64_t j = 0; j < box.shape()[y_axis]; ++j) {
      const float* east =
          reinterpret_cast<const float*>(cells[0].data()) + (k * rows + j) * columns;
      const float* north =
          reinterpret_cast<const float*>(cells[1].data()) + (k * rows + j) * columns;
      for (std::int64_t i = 0; i < columns; ++i) {
        *u++ = (east[i] + east[i + 1 < columns ? i + 1 : 0]) * 0.5F;
        *v++ = j + 1 < rows ? (north[i] + north[i + columns]) * 0.5F : undefined;
      }
    }
  }
  return faces;
}

// Writes all but the values of u and v, and returns their variables.
Components<int> define_field(NetcdfFile& file, const Axes& axes, SynthGrid grid, std::int64_t first,
                             std::int64_t end) {
  file.describe(NC_GLOBAL, {{"Conventions", "CF-1.9"}, {"source", synth_source}});
  std::vector<int> dimensions;
  const auto add_axis = [&](const char* name, std::span<const double> values,
                            const Attributes& about) {
    dimensions.push_back(file.add_dimension(name, values.size()));
    const int variable = file.add_variable(name, NC_DOUBLE, {dimensions.back()}, about);
    file.check(nc_put_var_double(file.id(), variable, values.data()));
  };
  add_axis("time", std::span(axes.time.values).subspan(first, end - first), time_attributes(axes));
  add_axis("depth", axes.depth.values, depth_attributes(axes));
  const auto add_component = [&](const char* name, const char* meaning, int y, int x) {
    const int variable = file.add_variable(name, NC_FLOAT, {dimensions[0], dimensions[1], y, x},
                                           {{"standard_name", meaning}, {"units", "m s-1"}});
    file.check(nc_put_att_float(file.id(), variable, "_FillValue", NC_FLOAT, 1, &undefined));
    return variable;
  };
  if (grid == SynthGrid::rectilinear) {
    add_axis("y", axes.y.values, horizontal_attributes(axes, y_axis));
    add_axis("x", axes.x.values, horizontal_attributes(axes, x_axis));
    return {add_component("u", "eastward_sea_water_velocity", dimensions[2], dimensions[3]),
            add_component("v", "northward_sea_water_velocity", dimensions[2], dimensions[3])};
  }
  const int y = file.add_dimension("yh", axes.y.values.size());
  const int x = file.add_dimension("xh", axes.x.values.size());
  const int y_face = file.add_dimension("yq", axes.y.values.size());
  const int x_face = file.add_dimension("xq", axes.x.values.size());
  write_displaced_coordinates(file, axes, {y, x});
  return {add_component("u", "sea_water_x_velocity", y, x_face),
          add_component("v", "sea_water_y_velocity", y_face, x)};
}

}  // namespace

void write_field(Source& source, SynthGrid grid, std::int64_t first, std::int64_t end,
                 const std::string& path) {
  NetcdfFile file(path);
  const Components<int> variables = define_field(file, source.axes(), grid, first, end);
  InOrder<Band> bands([&](const Band& band) {
    std::array<std::size_t, bw::max_axes> start{};
    std::array<std::size_t, bw::max_axes> count{};
    std::ranges::copy(band.box.lower, start.begin());
    std::ranges::copy(band.box.shape(), count.begin());
    start[time_axis] -= first;
    for (const int c : {0, 1}) {
      file.check(
          nc_put_vara(file.id(), variables[c], start.data(), count.data(), band.cells[c].data()));
    }
  });
  const bw::Coords shape = source.axes().shape();
  constexpr std::int64_t band_cells = 1 << 21;
  const std::int64_t rows = divide_up(band_cells, shape[depth_axis] * shape[x_axis]);
  for (std::int64_t t = first; t < end; ++t) {
    for (std::int64_t j = 0; j < shape[y_axis]; j += rows) {
      const bw::Box box{
          {t, 0, j, 0},
          {t + 1, shape[depth_axis], std::min(j + rows, shape[y_axis]), shape[x_axis]}};
      bands.add([&source, box, grid] {
        return Band{box, (grid == SynthGrid::rectilinear ? read_cells : read_faces)(source, box)};
      });
    }
  }
  bands.finish();
  file.close();
}

}  // namespace census
