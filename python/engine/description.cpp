// The description of a field: see io/description.hpp.

#include <nanobind/ndarray.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <blockwork/io/attributes.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/description.hpp>

#include "engine.hpp"
#include "io/file_index.hpp"
#include "io/variable_layout.hpp"

namespace engine {
namespace {

using Names = std::vector<std::string>;
using Numbers = std::vector<std::int64_t>;
using Header = bw::VariableInfo;

// For each axis: its description, and the name of its coordinate or None.
nb::list axes_of(const Header& field, std::span<const Header> others) {
  nb::list axes;
  for (bw::AxisDescription& axis : bw::describe(field, others).axes) {
    const Header* coordinate = std::exchange(axis.coordinate, nullptr);
    axes.append(
        nb::make_tuple(std::move(axis), coordinate ? nb::cast(coordinate->name) : nb::none()));
  }
  return axes;
}

// The part of a coordinate in the variable's first file that lies along this view's axis.
std::optional<bw::Variable> coordinate_of(const bw::Variable& variable, int axis,
                                          const std::string& name) {
  const bw::io::Segment& first = variable.layout().segments[0];
  const std::int64_t stored = first.axes[axis];
  if (stored == bw::Variable::new_axis || first.box.shape()[axis] != variable.shape()[axis]) {
    return std::nullopt;
  }
  const std::int64_t start = first.origin[static_cast<int>(stored)];
  return bw::DataFile(variable.layout().first_file)
      .variable(name)
      .slice({bw::Coords{start}, bw::Coords{start + variable.shape()[axis]}});
}

void bind_enums(nb::module_& module) {
  nb::enum_<bw::AxisRole>(module, "AxisRole")
      .value("unknown", bw::AxisRole::unknown)
      .value("time", bw::AxisRole::time)
      .value("vertical", bw::AxisRole::vertical)
      .value("y", bw::AxisRole::y)
      .value("x", bw::AxisRole::x)
      .value("tiles", bw::AxisRole::tiles)
      .value("other", bw::AxisRole::other);
  nb::enum_<bw::Quantity>(module, "Quantity")
      .value("length", bw::Quantity::length)
      .value("duration", bw::Quantity::duration)
      .value("speed", bw::Quantity::speed)
      .value("angle", bw::Quantity::angle);
  nb::enum_<bw::Direction>(module, "Direction")
      .value("unknown", bw::Direction::unknown)
      .value("east", bw::Direction::east)
      .value("north", bw::Direction::north)
      .value("up", bw::Direction::up)
      .value("x", bw::Direction::x)
      .value("y", bw::Direction::y);
}

}  // namespace

void bind_description(nb::module_& module) {
  bind_enums(module);
  nb::class_<bw::Unit>(module, "Unit")
      .def_ro("quantity", &bw::Unit::quantity)
      .def_ro("scale", &bw::Unit::scale)
      .def_ro("metres", &bw::Unit::metres)
      .def_ro("seconds", &bw::Unit::seconds);
  module.def("parse_unit", &bw::parse_unit).def("same_units", &bw::same_units);

  nb::class_<Header>(module, "Header")
      .def("__init__",
           [](Header* self, const std::string& name, const Names& dimensions, const Numbers& shape,
              bool holds_numbers, const std::map<std::string, std::string>& texts) {
             new (self) Header{name, dimensions, shape,
                               holds_numbers ? bw::DataType::float64 : bw::DataType::text};
             for (const auto& [key, text] : texts) self->attributes[key] = bw::text_attribute(text);
           })
      .def("written_units", &bw::written_units)
      .def("direction", &bw::direction_of)
      .def("role", &bw::role_of)
      .def("angle",
           [](const bw::VariableInfo& self) {
             const std::optional<bw::Angle> angle = bw::angle_of(self);
             return !angle ? "" : angle == bw::Angle::longitude ? "longitude" : "latitude";
           })
      .def("surplus_axes",
           [](const Header& self, const std::vector<Header>& others) {
             return bw::surplus_axes(self, others);
           })
      .def("axes", [](const Header& self,
                      const std::vector<Header>& others) { return axes_of(self, others); })
      .def("axes_in_file_of", [](const Header& self, const bw::Variable& variable) {
        return axes_of(self, variable.layout().first_file->variables);
      });
  module.def("coordinate_of", coordinate_of);

  using Values = nb::ndarray<const double, nb::ndim<1>, nb::c_contig>;
  nb::class_<bw::AxisDescription>(module, "AxisDescription")
      .def_ro("role", &bw::AxisDescription::role)
      .def_ro("unit", &bw::AxisDescription::unit)
      .def("is_longitude", &bw::AxisDescription::is_longitude)
      .def("layout", [](const bw::AxisDescription& self, const Values& values) {
        return bw::layout_of({values.data(), values.size()}, self);
      });
  nb::class_<bw::AxisLayout>(module, "AxisLayout")
      .def_ro("positions", &bw::AxisLayout::positions)
      .def_ro("repeated", &bw::AxisLayout::repeated)
      .def_ro("holes", &bw::AxisLayout::holes)
      .def_ro("first", &bw::AxisLayout::first);
}

}  // namespace engine
