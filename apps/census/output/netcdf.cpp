#include <algorithm>

#include "census/input/netcdf_file.hpp"
#include "census/kernel.hpp"
#include "census/output/in_order.hpp"
#include "census/output/writers.hpp"

namespace census {
namespace {

using Attributes = NetcdfFile::Attributes;

struct Band {
  bw::Box box;
  Velocities cells;
};

Attributes time_attributes(const Axes& axes) {
  return {{"standard_name", "time"}, {"units", axes.time.units}, {"calendar", axes.calendar}};
}

Attributes horizontal_attributes(const Axes& axes, Axis axis) {
  const bool x = axis == x_axis;
  if (axes.spherical) {
    return {{"standard_name", x ? "longitude" : "latitude"},
            {"units", x ? "degrees_east" : "degrees_north"}};
  }
  return {{"standard_name", x ? "projection_x_coordinate" : "projection_y_coordinate"},
          {"units", (x ? axes.x : axes.y).units}};
}

Attributes depth_attributes(const Axes& axes) {
  return {{"standard_name", "depth"}, {"units", axes.depth.units}};
}

// The variables of a catalog, each with the function that gives its value for a row.
class Table {
 public:
  Table(NetcdfFile& file, std::size_t rows)
      : file_(file), dimension_(file.add_dimension("eddy", rows)) {}

  template <class Get>
  int add(const char* name, nc_type type, const Attributes& attributes, Get get) {
    const int variable = file_.add_variable(name, type, {dimension_}, attributes);
    columns_.emplace_back([this, variable, get](std::span<const Row> rows) {
      using Value = std::invoke_result_t<Get, const Row&>;
      std::vector<std::conditional_t<std::is_integral_v<Value>, long long, double>> values;
      values.reserve(rows.size());
      for (const Row& row : rows) values.push_back(get(row));
      const std::size_t count = rows.size();
      if constexpr (std::is_integral_v<Value>) {
        return nc_put_vara_longlong(file_.id(), variable, &written_, &count, values.data());
      } else {
        const int status =
            nc_put_vara_double(file_.id(), variable, &written_, &count, values.data());
        return status == NC_ERANGE ? NC_NOERR : status;
      }
    });
    return variable;
  }

  void write(std::span<const Row> rows) {
    if (rows.empty()) return;
    for (const auto& column : columns_) file_.check(column(rows));
    written_ += rows.size();
  }

 private:
  NetcdfFile& file_;
  int dimension_;
  std::vector<std::function<int(std::span<const Row>)>> columns_;
  std::size_t written_ = 0;
};

auto field(auto Eddy::*member) {
  return [member](const Row& row) { return row.eddy.*member; };
}

// Returns their names.
std::string add_coordinates(Table& table, const Axes& axes) {
  table.add("x", NC_DOUBLE, horizontal_attributes(axes, x_axis), field(&Eddy::x));
  table.add("y", NC_DOUBLE, horizontal_attributes(axes, y_axis), field(&Eddy::y));
  table.add("depth", NC_DOUBLE, depth_attributes(axes), field(&Eddy::depth));
  if (axes.time.values.empty()) return "depth y x";
  table.add("time", NC_DOUBLE, time_attributes(axes),
            [&](const Row& row) { return axes.time.values[row.snapshot]; });
  return "time depth y x";
}

}  // namespace

void write_netcdf(const Catalog& catalog, const Axes& axes, const std::string& path) {
  NetcdfFile file(path, NetcdfFile::Mode::create);
  file.describe(NC_GLOBAL, {{"Conventions", "CF-1.9"},
                            {"featureType", "point"},
                            {"title", "Eddy cores by the Okubo-Weiss criterion"},
                            {"source", "blockwork census"}});
  Table table(file, catalog.size());
  const std::string coordinates = add_coordinates(table, axes);
  const auto add = [&](const char* name, nc_type type, const char* meaning,
                       const std::string& units, auto get) {
    return table.add(name, type,
                     {{"long_name", meaning}, {"units", units}, {"coordinates", coordinates}}, get);
  };
  const std::vector<double>& depths = axes.depth.values;
  add("id", NC_INT64, "lowest C-order index into (time, depth, y, x)", "",
      [](const Row& row) { return row.id; });
  add("track", NC_INT64, "id of the first eddy of the track", "",
      [](const Row& row) { return row.track; });
  add("snapshot", NC_INT64, "index along time", "", [](const Row& row) { return row.snapshot; });
  add("rotation", NC_BYTE, "sign of the vorticity", "1", field(&Eddy::rotation));
  const int polarity = add("polarity", NC_BYTE, "polarity", "", [&](const Row& row) {
    return axes.spherical ? (row.cyclonic() ? 1 : -1) : 0;
  });
  constexpr std::array<signed char, 3> flags{-1, 0, 1};
  file.check(nc_put_att_schar(file.id(), polarity, "flag_values", NC_BYTE, 3, flags.data()));
  file.describe(polarity, {{"flag_meanings", "anticyclonic undefined cyclonic"}});
  add("cells", NC_INT64, "number of cells", "1", field(&Eddy::cells));
  add("top", NC_DOUBLE, "least depth coordinate", axes.depth.units,
      [&](const Row& row) { return depths[row.eddy.top_level]; });
  add("bottom", NC_DOUBLE, "greatest depth coordinate", axes.depth.units,
      [&](const Row& row) { return depths[row.eddy.bottom_level]; });
  add("area", NC_DOUBLE, "area of the widest level", "m2", field(&Eddy::area));
  add("radius", NC_DOUBLE, "radius of a circle of the same area", "m",
      [](const Row& row) { return row.radius(); });
  add("min_w", NC_DOUBLE, "least Okubo-Weiss parameter", "s-2", field(&Eddy::min_w));
  add("mean_vorticity", NC_DOUBLE, "weighted mean of the relative vorticity", "s-1",
      field(&Eddy::mean_vorticity));
  catalog.read(axes, [&](std::span<const Row> rows) { table.write(rows); });
  file.close();
}

void write_field(Source& source, std::int64_t first, std::int64_t end, const std::string& path) {
  const Axes& axes = source.axes();
  NetcdfFile file(path, NetcdfFile::Mode::create);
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
  const Components<int> variables{add_component("u", "eastward_sea_water_velocity"),
                                  add_component("v", "northward_sea_water_velocity")};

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
  const bw::Coords shape = axes.shape();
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
