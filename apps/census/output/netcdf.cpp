#include "census/output/cf_attributes.hpp"
#include "census/output/writers.hpp"

namespace census {
namespace {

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

// Adds the variables that place an eddy, and returns their names.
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

}  // namespace census
