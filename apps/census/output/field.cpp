#include <algorithm>

#include "census/kernel.hpp"
#include "census/output/cf_attributes.hpp"
#include "census/output/in_order.hpp"
#include "census/output/writers.hpp"

namespace census {
namespace {

// Some rows of one snapshot, through all levels.
struct Band {
  bw::Box box;
  Velocities cells;
};

// Writes all but the values of u and v, and returns their variables.
Components<int> define_field(NetcdfFile& file, const Axes& axes, std::int64_t first,
                             std::int64_t end) {
  file.describe(NC_GLOBAL, {{"Conventions", "CF-1.9"}, {"source", "blockwork synth"}});
  std::vector<int> dimensions;
  const auto add_axis = [&](const char* name, std::span<const double> values,
                            const Attributes& about) {
    dimensions.push_back(file.add_dimension(name, values.size()));
    const int variable = file.add_variable(name, NC_DOUBLE, {dimensions.back()}, about);
    file.check(nc_put_var_double(file.id(), variable, values.data()));
  };
  add_axis("time", std::span(axes.time.values).subspan(first, end - first), time_attributes(axes));
  add_axis("depth", axes.depth.values, depth_attributes(axes));
  add_axis("y", axes.y.values, horizontal_attributes(axes, y_axis));
  add_axis("x", axes.x.values, horizontal_attributes(axes, x_axis));
  const auto add_component = [&](const char* name, const char* meaning) {
    const int variable = file.add_variable(name, NC_FLOAT, dimensions,
                                           {{"standard_name", meaning}, {"units", "m s-1"}});
    file.check(nc_put_att_float(file.id(), variable, "_FillValue", NC_FLOAT, 1, &undefined));
    return variable;
  };
  return {add_component("u", "eastward_sea_water_velocity"),
          add_component("v", "northward_sea_water_velocity")};
}

}  // namespace

void write_field(Source& source, std::int64_t first, std::int64_t end, const std::string& path) {
  NetcdfFile file(path, NetcdfFile::Mode::create);
  const Components<int> variables = define_field(file, source.axes(), first, end);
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
      bands.add([&source, box, t] {
        return Band{box, copy_rects(*source.open(box, t, {}), source.encodings(t), box,
                                    std::array{Rect::of(box)})[0]};
      });
    }
  }
  bands.finish();
  file.close();
}

}  // namespace census
