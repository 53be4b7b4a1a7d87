#include "census/input/measured.hpp"

#include <fmt/format.h>

namespace census {
namespace {

// A variable of one level serves for all.
bw::Box stored_levels(const bw::Variable& variable, bw::Box box) {
  if (variable.shape()[depth_axis] == 1) {
    box.lower[depth_axis] = 0;
    box.upper[depth_axis] = 1;
  }
  return box;
}

template <class T>
bw::Values values_in(const bw::Bytes& cells, const bw::Box& box) {
  return {box, reinterpret_cast<const T*>(cells.data()), std::make_shared<bw::Bytes>(cells)};
}

template <class T>
bw::Values read_stored(const bw::Variable& variable, const Axes& axes, const bw::Box& slice,
                       const bw::Variable::CellFilter& is_sea) {
  const bw::Bytes cells(slice.cells() * sizeof(T));
  if (!axes.x.places.empty() || !axes.y.places.empty()) {  // there may be a hole
    std::fill_n(reinterpret_cast<T*>(cells.data()), slice.cells(), NAN);
  }
  const bw::Box wanted = stored_levels(variable, slice);
  for (const bw::StoredPart& part : axes.stored_parts(variable, wanted)) {
    bw::Box moved = wanted;  // to where the variable has this part
    for (bw::Coords* corner : {&moved.lower, &moved.upper}) {
      (*corner)[y_axis] -= part.row_shift;
      (*corner)[x_axis] -= part.column_shift;
    }
    variable.read_unpacked({moved, sizeof(T), cells.data()}, part.box, part.as_stored(is_sea));
  }
  return values_in<T>(cells, slice);
}

bw::Values read_velocity(Source& source, int component, const bw::Box& slice) {
  const std::size_t bytes = slice.cells() * sizeof(float);
  const Velocities both{bw::Bytes(bytes), bw::Bytes(bytes)};
  unpack_rect(*source.open(slice, slice.lower[time_axis]), slice.lower[depth_axis], Rect::of(slice),
              false,
              {reinterpret_cast<float*>(both[0].data()), reinterpret_cast<float*>(both[1].data())});
  return values_in<float>(both[component], slice);
}

}  // namespace

bw::Values read_measured(Source& source, const MeasuredField& field, const bw::Box& slice,
                         bool zero_is_land) {
  if (!field.values) return read_velocity(source, field.name == "u" ? 0 : 1, slice);
  std::vector<float> velocities;  // which show the land, and are read only if that is asked for
  const bw::Variable::CellFilter is_sea = [&](const bw::Coords& cell, double /*value*/) {
    const Rect rect = Rect::of(slice);
    if (velocities.empty()) {
      velocities.resize(2 * rect.cells());
      unpack_rect(*source.open(slice, slice.lower[time_axis]), slice.lower[depth_axis], rect,
                  zero_is_land, {velocities.data(), &velocities[rect.cells()]});
    }
    return !std::isnan(velocities[(cell[y_axis] - rect.first_row) * rect.columns + cell[x_axis] -
                                  rect.first_column]);
  };
  return field.values->fits_float()
             ? read_stored<float>(*field.values, source.axes(), slice, is_sea)
             : read_stored<double>(*field.values, source.axes(), slice, is_sea);
}

void prefetch_measured(const Source& source, const bw::Box& box) {
  for (const MeasuredField& field : source.measured) {
    if (!field.values) continue;
    const bw::Variable& values = *field.values;
    for (const bw::StoredPart& part :
         source.axes().stored_parts(values, stored_levels(values, box)))
      values.prefetch(part.box);
  }
}

std::vector<MeasuredField> measured_velocities(const std::vector<std::string>& names) {
  std::vector<MeasuredField> fields;
  for (const std::string& name : names) {
    if (name != "u" && name != "v") {
      throw bw::BadInput(
          fmt::format("a --synthetic ocean has no '{}' to --measure, but only u and v", name));
    }
    fields.push_back({name, "m s-1"});
  }
  return fields;
}

}  // namespace census
