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
#include "io/variable_layout.hpp"

namespace engine {
namespace {

using Names = std::vector<std::string>;
using Numbers = std::vector<std::int64_t>;
using Header = bw::VariableInfo;

// For each axis: its role, the name of its coordinate or None, and that one's unit or None.
nb::list axes_of(const Header& field, std::span<const Header> others) {
  nb::list axes;
  for (const bw::AxisDescription& axis : bw::describe(field, others).axes) {
    const nb::object name = axis.coordinate ? nb::cast(axis.coordinate->name) : nb::none();
    axes.append(nb::make_tuple(axis.role, name, axis.unit));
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
  module.def("parse_unit", &bw::parse_unit);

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
      .def("is_angle", [](const Header& self) { return bw::angle_of(self).has_value(); })
      .def("surplus_axes", &bw::surplus_axes)
      .def("axes", [](const Header& self,
                      const std::vector<Header>& others) { return axes_of(self, others); })
      .def("axes_in_file_of", [](const Header& self, const bw::Variable& variable) {
        return axes_of(self, variable.layout().first_file->variables);
      });
  module.def("coordinate_of", coordinate_of);

  nb::class_<bw::AxisLayout>(module, "AxisLayout")
      .def(
          "__init__",
          [](bw::AxisLayout* self,
             const nb::ndarray<const double, nb::ndim<1>, nb::c_contig>& values,
             std::optional<double> period) {
            new (self) bw::AxisLayout(bw::layout_of({values.data(), values.size()}, period));
          },
          nb::arg("values"), nb::arg("period").none())
      .def_ro("positions", &bw::AxisLayout::positions)
      .def_ro("is_ordered", &bw::AxisLayout::is_ordered)
      .def_ro("repeated", &bw::AxisLayout::repeated)
      .def_ro("is_closed", &bw::AxisLayout::is_closed)
      .def_ro("holes", &bw::AxisLayout::holes)
      .def_ro("first", &bw::AxisLayout::first);
}

}  // namespace engine
