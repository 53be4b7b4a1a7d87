#pragma once

// The one table of units. Link with Blockwork::io.

#include <blockwork/io/variable.hpp>
#include <optional>
#include <string>

namespace bw {

enum class Quantity : std::uint8_t { length, duration, speed, angle };

struct Unit {
  Quantity quantity{};
  // The size of one unit in metres, seconds, metres a second, or degrees. It is exactly 1 for
  // those, and exactly 0.01 for centimetres and centimetres a second.
  double scale = 1;
  // Of a speed, whose scale is the first over the second. A month and a year are those of UDUNITS.
  double metres = 1;
  double seconds = 1;

  friend bool operator==(const Unit&, const Unit&) = default;
};

// Reads the usual spellings, such as "cm s-1", "centimeter/second", "knots" and "degrees_E".
// Nothing if the text is empty or names anything else. The caller then refuses, and never assumes.
std::optional<Unit> parse_unit(const std::string& text);

// The same, as a factor to the base unit. Nothing if it is a unit of another quantity.
std::optional<double> scale_of(const std::string& text, Quantity quantity);

// Its attribute `units`, or else `Unit`, without the blanks around it.
std::string written_units(const VariableInfo& variable);

// Whether two spellings name the same units, as "m/s" and "meter second-1" do.
bool same_units(const std::string& a, const std::string& b);

}  // namespace bw
