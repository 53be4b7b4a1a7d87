#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <blockwork/io/attributes.hpp>
#include <blockwork/io/description.hpp>
#include <cmath>
#include <numbers>

namespace bw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Texts = std::map<std::string, std::string>;

VariableInfo variable(const std::string& name, const std::vector<std::string>& dimensions,
                      const Texts& texts = {}) {
  VariableInfo info{name, dimensions, std::vector<std::int64_t>(dimensions.size(), 3),
                    DataType::float64};
  for (const auto& [key, text] : texts) info.attributes[key] = text_attribute(text);
  return info;
}

VariableInfo axis(const std::string& name, const Texts& texts = {}) {
  return variable(name, {name}, texts);
}

std::vector<AxisRole> roles_of(const std::vector<std::string>& dimensions,
                               const std::vector<VariableInfo>& others = {}) {
  std::vector<AxisRole> roles;
  for (const auto& one : describe(variable("u", dimensions), others).axes)
    roles.push_back(one.role);
  return roles;
}

// Each run is a first value, a step and a count.
std::vector<double> runs(const std::vector<std::array<double, 3>>& parts) {
  std::vector<double> values;
  for (const auto& [first, step, count] : parts) {
    for (int i = 0; i < count; ++i) values.push_back(first + i * step);
  }
  return values;
}

TEST(Units, HaveTheirSizesInTheUsualSpellings) {
  const std::map<double, std::vector<std::string>> speeds{
      {1,
       {"m/s", "m s-1", "m.s-1", "m s**-1", "ms-1", "m s^{-1}", "meter second-1", "M/SEC",
        "metres per second", "meters/second", "m·s⁻¹", "[m/s]", "(m/s)", "meters_per_second",
        "m s -1", "m_s-1", "m s^(-1)", "mps", "m/s."}},
      {0.01, {"cm/s", "cm s-1", "cms-1", "centimeter/s", "centimeters/second"}},
      {0.001, {"mm/s", "mm s-1", "mms-1"}},
      {1852.0 / 3600, {"knots", "kt"}},
      {1000.0 / 86400, {"km/day", "km d-1"}},
      {1000.0 / 3600, {"km/h", "km hr-1"}}};
  for (const auto& [scale, spellings] : speeds) {
    for (const std::string& text : spellings) {
      EXPECT_EQ(scale_of(text, Quantity::speed), scale) << text;
    }
  }
  EXPECT_EQ(scale_of("Meters", Quantity::length), 1);
  EXPECT_EQ(scale_of("millimetre", Quantity::length), 0.001);
  EXPECT_EQ(scale_of("km", Quantity::length), 1000);
  EXPECT_EQ(scale_of("nautical miles", Quantity::length), 1852);
  EXPECT_EQ(scale_of("days", Quantity::duration), 86400);
  for (const char* text : {"degrees", "degree_E", "degrees_north", "degreesN", "deg",
                           "degrees-east", "degrees (north)", "degrees_longitude"}) {
    EXPECT_EQ(scale_of(text, Quantity::angle), 1) << text;
  }
  EXPECT_EQ(scale_of("radians", Quantity::angle), 180 / std::numbers::pi);
}

TEST(Units, OfAnythingElseAreUnknown) {
  for (const char* text :
       {"", "1", "m2 s-1", "m s-2", "s-1", "Pa", "N m-2", "degC", "degrees_K", "Mm", "m s",
        "kg m s-1", "10 m/s", "days since 2000-01-01", "furlongs", "(m/s)^2", "degrees_west"}) {
    EXPECT_EQ(parse_unit(text), std::nullopt) << text;
  }
  EXPECT_EQ(scale_of("m", Quantity::speed), std::nullopt);
}

TEST(Description, KnowsAxesByNameOrByAttributesInAnyOrder) {
  using enum AxisRole;
  EXPECT_THAT(roles_of({"time_counter", "deptht", "lon", "lat"}),
              ElementsAre(time, vertical, x, y));
  EXPECT_THAT(roles_of({"a", "b", "c", "d"},
                       {axis("a", {{"units", "degrees_E"}}), axis("b", {{"positive", "down"}}),
                        axis("c", {{"units", "days since 2000-01-01"}}),
                        axis("d", {{"standard_name", "projection_y_coordinate"}})}),
              ElementsAre(x, vertical, time, y));
  EXPECT_THAT(roles_of({"member", "face", "long_term", "latent"}),
              ElementsAre(other, tiles, unknown, unknown));
  EXPECT_THAT(roles_of({"lead_time", "time"}), ElementsAre(unknown, time));
  EXPECT_THAT(roles_of({"valid_time", "year"}), ElementsAre(time, unknown));
}

TEST(Description, TakesNoAxisForVerticalWithoutEvidence) {
  using enum AxisRole;
  EXPECT_THAT(
      roles_of({"run", "y"}, {axis("run", {{"units", "m"}}), axis("y", {{"positive", "up"}})}),
      ElementsAre(unknown, y));
}

TEST(Description, PrefersAnAuxiliaryCoordinateToABareIndex) {
  const std::vector others{axis("k", {{"axis", "Z"}}),
                           variable("drF", {"k"}, {{"units", "m"}}),
                           variable("Z", {"k"}, {{"units", "m"}, {"positive", "up"}}),
                           axis("j"),
                           variable("lat", {"j"}),
                           variable("lon", {"nlon"}),
                           axis("nlon")};
  const FieldDescription field = describe(variable("u", {"k", "j", "nlon"}), others);
  EXPECT_EQ(field.axes[0].coordinate->name, "Z");
  EXPECT_EQ(field.axes[1].coordinate->name, "lat");
  EXPECT_EQ(field.find(AxisRole::y), 1);
  EXPECT_EQ(field.axes[2].coordinate->name, "lon");
  EXPECT_TRUE(field.axes[2].is_longitude());
  EXPECT_FALSE(describe_axis("nlon", std::vector{axis("nlon")}).is_longitude());
  EXPECT_FALSE(describe_axis("lon", std::vector{axis("lon", {{"units", "km"}})}).is_longitude());
}

TEST(Description, TakesAnAxisWithBothLongitudesAndLatitudesForNeither) {
  EXPECT_THAT(roles_of({"site"}, {variable("lon", {"site"}), variable("lat", {"site"})}),
              ElementsAre(AxisRole::unknown));
}

TEST(Description, FindsScalarCoordinatesUnitsAndDirections) {
  const std::vector others{variable("time", {}, {{"units", "days since 2000-01-01"}}),
                           variable("depth", {}, {{"units", "m"}})};
  const FieldDescription field =
      describe(variable("u", {"lat", "lon"},
                        {{"coordinates", "time depth"},
                         {"units", "cm/s"},
                         {"standard_name", "surface_eastward_sea_water_velocity"}}),
               others);
  EXPECT_EQ(field.scalar_time, others.data());
  EXPECT_EQ(field.scalar_level, &others[1]);
  EXPECT_EQ(field.unit, (Unit{Quantity::speed, 0.01, 0.01, 1}));
  EXPECT_EQ(field.direction, Direction::east);
  const auto direction = [](const char* name) {
    return direction_of(variable("u", {}, {{"standard_name", name}}));
  };
  EXPECT_EQ(direction("sea_water_y_velocity"), Direction::y);
  EXPECT_EQ(direction("x_wind"), Direction::x);
  EXPECT_EQ(direction("surface_downward_northward_stress"), Direction::north);
  EXPECT_EQ(direction("sea_water_speed"), Direction::unknown);
}

TEST(Description, LeavesOutAsFewAxesOfLengthOneAsWillDo) {
  VariableInfo field = variable("u", {"isobath", "time", "run", "y", "x"});
  EXPECT_THAT(surplus_axes(field), IsEmpty());
  field.shape = {1, 1, 1, 1, 1};
  std::vector others{axis("isobath", {{"positive", "down"}})};
  others[0].shape = {1};
  EXPECT_THAT(surplus_axes(field, others), ElementsAre(2));
  const VariableInfo rest = variable("u", {"time", "run", "y", "x"}, {{"coordinates", "isobath"}});
  EXPECT_EQ(describe(rest, others).scalar_level, others.data());
}

TEST(AxisLayout, CountsTheColumnsBeyondOneTurn) {
  for (const auto& [run, repeated] :
       std::map<std::array<double, 3>, int>{{{0, 1, 360}, 0},
                                            {{0, 1, 361}, 1},
                                            {{180, -0.25, 1441}, 1},
                                            {{20, 1.0 / 3, 1201}, 121}}) {
    std::vector<double> values = runs({run});
    for (double& value : values) value = static_cast<float>(value);
    const AxisLayout layout = layout_of(values, 360);
    EXPECT_EQ(layout.positions, values);
    EXPECT_EQ(layout.repeated, repeated);
    EXPECT_TRUE(layout.is_closed);
    EXPECT_THAT(layout.holes, IsEmpty());
  }
  EXPECT_FALSE(layout_of(runs({{0, 1, 359}}), 360).is_closed);
  EXPECT_FALSE(layout_of(runs({{0, 1, 361}}), std::nullopt).is_closed);
}

TEST(AxisLayout, FollowsABoxAcrossTheSeamInEitherOrder) {
  const AxisLayout unsorted = layout_of(runs({{350, 1, 10}, {0, 1, 5}}), 360);
  EXPECT_EQ(unsorted.positions, runs({{350, 1, 15}}));
  EXPECT_FALSE(unsorted.is_closed);
  EXPECT_THAT(unsorted.holes, IsEmpty());
  EXPECT_EQ(layout_of(runs({{-176, -1, 5}, {179, -1, 5}}), 360).positions, runs({{-176, -1, 10}}));
  for (const auto& values : {runs({{0, 1, 5}, {350, 1, 10}}), runs({{359, -1, 5}, {9, -1, 10}})}) {
    const AxisLayout sorted = layout_of(values, 360);
    EXPECT_TRUE(sorted.is_closed);
    EXPECT_THAT(sorted.holes, ElementsAre(5));
    EXPECT_EQ(sorted.first, 5);
  }
  EXPECT_TRUE(layout_of(runs({{180, 1, 180}, {0, 1, 180}}), 360).is_closed);
  EXPECT_FALSE(layout_of(std::vector<double>{0, 2, 1, 3}, 360).is_ordered);
  EXPECT_FALSE(layout_of(std::vector<double>{0, NAN, 2}, 360).is_ordered);
}

TEST(AxisLayout, TellsHolesFromAChangeOfResolution) {
  const auto holes = [](const std::vector<double>& values) {
    return layout_of(values, std::nullopt).holes;
  };
  EXPECT_THAT(holes(runs({{-60, 1, 30}, {30, 1, 30}})), ElementsAre(30));
  EXPECT_THAT(holes(runs({{0, 1, 20}, {21, 1, 20}})), ElementsAre(20));
  EXPECT_THAT(holes(runs({{0, 1, 20}, {30, 1, 1}, {40, 1, 20}})), ElementsAre(20, 21));
  EXPECT_THAT(holes(runs({{0, 2, 10}, {20, 0.25, 200}, {70, 2, 10}})), IsEmpty());
  std::vector<double> stretched = runs({{0, 1, 100}});
  for (int i = 1; i < 12; ++i) stretched.push_back(stretched.back() + std::pow(1.3, i));
  EXPECT_THAT(holes(stretched), IsEmpty());
  std::vector<double> rounded = runs({{0, 1.0 / 12, 500}});
  for (double& value : rounded) value = std::round(value * 100) / 100;
  EXPECT_THAT(holes(rounded), IsEmpty());
  for (const double step : {1.0 / 8, 1.0 / 9}) {
    rounded = runs({{0, step, 100}});
    for (double& value : rounded) value = std::nearbyint(value * 10) / 10;
    EXPECT_THAT(holes(rounded), IsEmpty());
  }
}

}  // namespace
}  // namespace bw
