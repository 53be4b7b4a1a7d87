#pragma once

// How the CF conventions describe each axis.

#include <blockwork/io/attributes.hpp>

#include "census/geometry.hpp"

namespace census {

using Attributes = std::vector<std::pair<std::string, std::string>>;

// Without those that are empty.
inline bw::Attributes as_text(const Attributes& texts) {
  bw::Attributes attributes;
  for (const auto& [name, text] : texts) {
    if (!text.empty()) attributes[name] = bw::text_attribute(text);
  }
  return attributes;
}

inline Attributes time_attributes(const Axes& axes) {
  return {{"standard_name", "time"}, {"units", axes.time.units}, {"calendar", axes.calendar}};
}

inline Attributes horizontal_attributes(const Axes& axes, Axis axis) {
  const bool x = axis == x_axis;
  if (axes.spherical) {
    return {{"standard_name", x ? "longitude" : "latitude"},
            {"units", x ? "degrees_east" : "degrees_north"}};
  }
  return {{"standard_name", x ? "projection_x_coordinate" : "projection_y_coordinate"},
          {"units", (x ? axes.x : axes.y).units}};
}

inline Attributes depth_attributes(const Axes& axes) {
  return {{"standard_name", "depth"}, {"units", axes.depth.units}};
}

}  // namespace census
