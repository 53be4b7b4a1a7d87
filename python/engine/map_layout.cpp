// The holes, the seam and the fold of a field's 2-D coordinates: see io/map_layout.hpp.

#include <nanobind/ndarray.h>
#include <nanobind/stl/array.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <blockwork/io/map_layout.hpp>

#include "engine.hpp"

namespace engine {
namespace {

using Header = bw::VariableInfo;

// `read(south, north, west, east)` gives the longitudes and the latitudes of that box.
bw::MapLayout layout_of_maps(std::int64_t rows, std::int64_t columns, const nb::callable& read) {
  using Map = nb::ndarray<const double, nb::ndim<2>, nb::c_contig, nb::device::cpu>;
  const auto copy = [&](const bw::Box& box, double* x, double* y) {
    const auto [xs, ys] =
        nb::cast<std::array<Map, 2>>(read(box.lower[0], box.upper[0], box.lower[1], box.upper[1]));
    if (std::cmp_not_equal(xs.size(), box.cells()) || xs.size() != ys.size())
      throw bw::BadInput("a coordinate has other shapes than it declares: correct its `chunks`");
    std::copy_n(xs.data(), xs.size(), x);
    std::copy_n(ys.data(), ys.size(), y);
  };
  return bw::layout_of({.rows = rows, .columns = columns, .read = copy});
}

}  // namespace

void bind_map_layout(nb::module_& module) {
  nb::class_<bw::Fold>(module, "Fold")
      .def_ro("row_sum", &bw::Fold::row_sum)
      .def_ro("column_sum", &bw::Fold::column_sum);
  nb::class_<bw::MapLayout>(module, "MapLayout")
      .def_ro("holes", &bw::MapLayout::holes)
      .def_ro("is_closed", &bw::MapLayout::is_closed)
      .def_ro("first_column", &bw::MapLayout::first_column)
      .def_ro("columns", &bw::MapLayout::columns)
      .def_prop_ro(
          "fold", [](const bw::MapLayout& self) { return self.fold; }, nb::rv_policy::copy)
      .def_ro("has_fold_as_edge", &bw::MapLayout::has_fold_as_edge);
  module.def("layout_of_maps", layout_of_maps);
  module.def("is_stated_scalar", bw::is_stated_scalar);
  // The names of each longitude and its latitude.
  module.def("maps_among", [](const Header& field, const std::vector<Header>& others) {
    nb::list pairs;
    for (const auto& [x, y] : bw::maps_of(field, others))
      pairs.append(nb::make_tuple(x->name, y->name));
    return pairs;
  });
  // Each longitude, its latitude, and their dimensions.
  module.def("maps_in_file_of", [](const bw::Variable& variable) {
    nb::list pairs;
    for (auto& [x, y] : bw::maps_of(variable)) {
      const std::vector<std::string> dimensions = x.dimensions();
      pairs.append(nb::make_tuple(std::move(x), std::move(y), dimensions));
    }
    return pairs;
  });
}

}  // namespace engine
