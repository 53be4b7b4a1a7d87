// An atlas for py-eddy-tracker, which refuses a file with any variable that it does not know.

#include <blockwork/io/calendar.hpp>
#include <blockwork/io/units.hpp>
#include <cmath>

#include "tracks/dates.hpp"
#include "tracks/formats.hpp"

namespace tracks {
namespace {

using enum bw::DataType;

constexpr const char* time_units = "days since 1950-01-01 00:00:00";
constexpr double day_seconds = 86'400;

// Turns the catalog's times into days, or else counts snapshots.
struct Clock {
  explicit Clock(const bw::Column& time) {
    const std::string units = text_of(time, "units");
    const std::string calendar = text_of(time, "calendar");
    unit_seconds = seconds_per_unit(units, calendar);
    const bool has_dates =
        unit_seconds && bw::convert_times({&origin, 1}, units, calendar, time_units, calendar);
    // With other units than its own, py-eddy-tracker would try to convert them.
    column =
        has_dates
            ? variable("time", float64,
                       {{"standard_name", "time"}, {"units", time_units}, {"calendar", calendar}})
            : variable("time", float64, {{"long_name", unit_seconds ? "days" : "snapshot"}});
  }

  double operator()(std::span<const Word> eddy) const {
    return unit_seconds ? origin + real(eddy[at_time]) * *unit_seconds / day_seconds
                        : static_cast<double>(eddy[at_snapshot]);
  }

  std::optional<double> unit_seconds;
  double origin = 0;
  bw::Column column;
};

std::vector<bw::Column> columns_with(const bw::Column& time) {
  return {
      time,
      variable("longitude", float64, {{"standard_name", "longitude"}, {"units", "degrees_east"}}),
      variable("latitude", float64, {{"standard_name", "latitude"}, {"units", "degrees_north"}}),
      variable("effective_radius", float64, {{"long_name", "radius of the core"}, {"units", "m"}}),
      variable("effective_area", float64, {{"long_name", "area of the core"}, {"units", "m^2"}}),
      variable("track", uint32, {{"long_name", "number of the track, from 0"}}),
      variable("observation_number", uint32, {{"long_name", "snapshots since the track's birth"}}),
      variable("observation_flag", int8, {{"long_name", "1 if interpolated, 0 if detected"}}),
      variable("cyclonic_type", int8, {{"long_name", "-1 if cyclonic, 1 if anticyclonic"}})};
}

// The factor that turns a column into metres, or into square metres. The census writes those.
double scale_to_metres(const Catalog& catalog, std::size_t place, bool is_area) {
  const bw::Column& column = catalog.columns()[place];
  const std::string units = text_of(column, "units");
  if (units.empty()) return 1;
  std::string length = is_area ? "" : units;
  for (const std::string_view square : {"2", "²", "^2", "**2"}) {
    if (is_area && units.ends_with(square)) length = units.substr(0, units.size() - square.size());
  }
  if (const auto scale = bw::scale_of(length, bw::Quantity::length))
    return is_area ? *scale * *scale : *scale;
  catalog.refuse("has " + column.name + " in unknown units, '" + units + "': convert it to " +
                 (is_area ? "m2" : "m"));
}

}  // namespace

bw::RaggedLayout py_eddy_tracker_layout(const Catalog& catalog, const Options& options) {
  const auto refuse_for_lack_of = [&](const std::string& what) {
    catalog.refuse("has no " + what + ", which py-eddy-tracker needs: leave out " +
                   options.spelled("format", options.format));
  };
  if (!catalog.is_spherical()) refuse_for_lack_of("longitudes and latitudes");
  const auto place_of = [&](const std::string& name) {
    const std::optional<std::size_t> place = catalog.place_of(name);
    if (!place) refuse_for_lack_of("column '" + name + "'");
    return place.value_or(0);
  };
  const Clock clock(catalog.columns()[at_time]);
  const auto finish = [catalog, clock, radius = place_of("radius"), area = place_of("area"),
                       polarity = place_of("polarity"),
                       metres = scale_to_metres(catalog, place_of("radius"), /*is_area=*/false),
                       square_metres =
                           scale_to_metres(catalog, place_of("area"), /*is_area=*/true)](
                          std::span<const Word> records, std::int64_t number,
                          std::vector<Word>& rows, std::vector<Word>& /*groups*/) {
    const Track track(records, catalog);
    const Word birth = track[0][at_snapshot];
    std::array<double, 5> before{};
    for (std::size_t i = 0; i < track.length(); ++i) {
      const auto eddy = track[i];
      std::array now{clock(eddy), real(eddy[at_x]), real(eddy[at_y]), metres * real(eddy[radius]),
                     square_metres * real(eddy[area])};
      if (i > 0) now[1] -= 360 * std::round((now[1] - before[1]) / 360);
      // It takes a track's number of rows for its lifetime, so missed snapshots get rows too.
      const Word steps = i == 0 ? 1 : eddy[at_snapshot] - track[i - 1][at_snapshot];
      for (Word left = std::max<Word>(steps - 1, 0); left >= 0; --left) {
        const double back = static_cast<double>(left) / static_cast<double>(steps);
        for (std::size_t k = 0; k < now.size(); ++k) {
          rows.push_back(word(left == 0 ? now[k] : std::lerp(now[k], before[k], back)));
        }
        rows.insert(rows.end(),
                    {number, eddy[at_snapshot] - left - birth, left > 0 ? 1 : 0, -eddy[polarity]});
      }
      before = now;
    }
  };
  return {.rows = {"obs", columns_with(clock.column)}, .finish = finish};
}

}  // namespace tracks
