// Curvilinear and staggered grids. An array comes with the row and column of its first cell, and
// has three axes: all that came before y and x are one.

#include <nanobind/ndarray.h>
#include <nanobind/stl/array.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <blockwork/grids/model_grid.hpp>

#include "engine.hpp"
#include "grids/field_names.hpp"

namespace engine {
namespace {

using Pair = std::array<std::int64_t, 2>;
using Map = nb::ndarray<const double, nb::ndim<2>, nb::c_contig, nb::device::cpu>;
using Field = nb::ndarray<const float, nb::ndim<3>, nb::c_contig, nb::device::cpu>;
using Grid = bw::CurvilinearGrid;

bw::Box box_of(std::size_t planes, const Pair& lower, const Pair& shape) {
  return {{0, lower[0], lower[1]},
          {static_cast<std::int64_t>(planes), lower[0] + shape[0], lower[1] + shape[1]}};
}

bw::Array<float> copy_of(const Field& field, const Pair& lower) {
  bw::Array<float> array(
      box_of(field.shape(0), lower, {field.shape_ptr()[1], field.shape_ptr()[2]}));
  std::copy_n(field.data(), field.size(), array.values().data());
  return array;
}

template <class T>
nb::object to_numpy(bw::Array<T> array) {
  auto* held = new bw::Array<T>(std::move(array));
  const nb::capsule owner(held, [](void* p) noexcept { delete static_cast<bw::Array<T>*>(p); });
  const bw::Coords cells = held->box().shape();
  const std::vector<std::size_t> shape(cells.begin(), cells.end());
  return nb::cast(
      nb::ndarray<nb::numpy, T>(held->values().data(), shape.size(), shape.data(), owner));
}

template <class T>
nb::tuple to_numpy(std::array<bw::Array<T>, 2> pair) {
  return nb::make_tuple(to_numpy(std::move(pair[0])), to_numpy(std::move(pair[1])));
}

void make_grid(Grid* self, const Map& x, const Map& y,
               const std::optional<std::array<double, 2>>& metres, bw::Stagger stagger,
               std::int64_t columns) {
  bw::Coordinates2D points = bw::Coordinates2D::in_memory(x.shape_ptr()[0], x.shape_ptr()[1],
                                                          {x.data(), x.data() + x.size()},
                                                          {y.data(), y.data() + y.size()});
  points.metres = metres;
  new (self) Grid(std::move(points), stagger, columns);
}

void bind_model(nb::module_& module) {
  using Options = bw::ModelOptions;
  using Model = bw::ModelGrid;
  using Corner = std::vector<std::int64_t>;
  nb::enum_<bw::Orientation>(module, "Orientation")
      .value("grid", bw::Orientation::grid)
      .value("east", bw::Orientation::east)
      .value("falling_rows", bw::Orientation::falling_rows)
      .value("falling_columns", bw::Orientation::falling_columns);
  nb::enum_<bw::LeadingAxis>(module, "LeadingAxis")
      .value("time", bw::LeadingAxis::time)
      .value("depth", bw::LeadingAxis::depth);
  nb::class_<Options>(module, "ModelOptions")
      .def(nb::init<>())
      .def_rw("u", &Options::u)
      .def_rw("v", &Options::v)
      .def_rw("x", &Options::x)
      .def_rw("y", &Options::y)
      .def_rw("mask", &Options::mask)
      .def_rw("ssh", &Options::ssh)
      .def_rw("stagger", &Options::stagger)
      .def_rw("components", &Options::components)
      .def_rw("leading", &Options::leading)
      .def_rw("units", &Options::units)
      .def_rw("land_is_marked", &Options::land_is_marked)
      .def_rw("ignore_dates", &Options::ignore_dates)
      .def_rw("zero_is_land", &Options::zero_is_land);
  module.def("velocity_names", bw::grids::velocity_names);
  module.def("find_model_grid", [](const bw::Dataset& dataset, const bw::ModelOptions& options) {
    const nb::gil_scoped_release reading;  // A supplier may be called on another thread.
    return bw::find_model_grid(dataset, options);
  });
  nb::class_<Model>(module, "ModelGrid")
      .def_ro("summary", &Model::summary)
      .def_ro("warnings", &Model::warnings)
      .def_ro("stagger", &Model::stagger)
      .def_ro("components", &Model::components)
      .def("shape",
           [](const Model& self) {
             const bw::Coords shape = self.axes.shape();
             return Corner(shape.begin(), shape.end());
           })
      .def("field_names",
           [](const Model& self) {
             std::vector<std::string> names;
             for (const bw::ModelField& field : self.fields) names.push_back(field.name);
             return names;
           })
      .def("dimensions",
           [](const Model& self, std::size_t field) {
             return self.fields.at(field).values.dimensions();
           })
      .def("coordinate_names", [](const Model& self) { return self.coordinate_names; })
      .def("periodic", [](const Model& self) { return self.axes.periodic(); })
      .def("tiles", [](const Model& self) { return self.axes.tiles(); })
      .def("is_healpix", [](const Model& self) { return self.axes.is_healpix; })
      .def("dates", [](const Model& self) { return self.axes.dates; })
      .def("depth", [](const Model& self) { return self.axes.depth.values; })
      .def("y", [](const Model& self) { return self.axes.y.values; })
      .def("x", [](const Model& self) { return self.axes.x.values; })
      .def("curvilinear", [](const Model& self) { return self.axes.curvilinear; })
      .def("velocities", [](const Model& self, const Corner& lower, const Corner& upper) {
        return to_numpy(self.velocities({bw::Coords(lower), bw::Coords(upper)}));
      });
}

}  // namespace

void bind_model_grids(nb::module_& module) {
  bind_model(module);
  nb::enum_<bw::Stagger>(module, "Stagger")
      .value("none", bw::Stagger::none)
      .value("after", bw::Stagger::after)
      .value("before", bw::Stagger::before);
  module.def("faces_to_cells", [](const Field& u, const Field& v, bw::Stagger stagger,
                                  const Pair& lower, const Pair& shape) {
    return to_numpy(bw::faces_to_cells(copy_of(u, lower), copy_of(v, lower), stagger,
                                       box_of(u.shape(0), lower, shape)));
  });
  nb::class_<Grid>(module, "CurvilinearGrid")
      .def("__init__", make_grid, nb::arg(), nb::arg(), nb::arg().none(), nb::arg(), nb::arg())
      .def("rows", &Grid::rows)
      .def("columns", &Grid::columns)
      .def("first_column", &Grid::first_column)
      .def("periodic", &Grid::periodic)
      .def("turn",
           [](const Grid& self, const Field& u, const Field& v, const Pair& lower) {
             std::array turned{copy_of(u, lower), copy_of(v, lower)};
             self.turn(turned[0], turned[1]);
             return to_numpy(std::move(turned));
           })
      .def("gradient",
           [](const Grid& self, const Field& field, const Pair& lower) {
             return to_numpy(self.gradient(copy_of(field, lower)));
           })
      .def("areas", [](const Grid& self, const Pair& lower,
                       const Pair& shape) { return to_numpy(self.areas(box_of(1, lower, shape))); })
      .def("coordinates", [](const Grid& self, const Pair& lower, const Pair& shape) {
        return to_numpy(self.coordinates(box_of(1, lower, shape)));
      });
}

}  // namespace engine
