// Trajectories by the CF conventions, as a contiguous ragged array.

#include <cmath>

#include "tracks/dates.hpp"
#include "tracks/formats.hpp"

namespace tracks {
namespace {

using enum bw::DataType;

Place first_written(const Catalog& catalog) { return catalog.has_times() ? at_time : at_track; }

std::vector<bw::Column> columns_of_eddies(const Catalog& catalog) {
  std::vector columns(catalog.columns().begin() + first_written(catalog), catalog.columns().end());
  const std::string coordinates = std::string(catalog.has_times() ? "time" : "snapshot") +
                                  (catalog.place_of("depth") ? " depth y x" : " y x");
  const std::string padded = ' ' + coordinates + ' ';
  for (bw::Column& column : columns) {
    if (padded.find(' ' + column.name + ' ') != std::string::npos) continue;
    column.options.attributes["coordinates"] = bw::text_attribute(coordinates);
  }
  return columns;
}

std::vector<bw::Column> columns_of_tracks(const Catalog& catalog, bool has_seconds) {
  const bw::Column& time = catalog.columns()[at_time];
  const auto moment = [&](const char* name, const std::string& of_which) {
    return variable(name, float64,
                    {{"long_name", (catalog.has_times() ? "time" : "snapshot") + of_which},
                     {"units", text_of(time, "units")},
                     {"calendar", text_of(time, "calendar")}});
  };
  const bool has_metres = catalog.measures_in_metres();
  const std::string remark = has_metres ? "" : ", in the units of x and y";
  const std::string speed = has_seconds ? "distance per second" : "distance per snapshot";
  const char* const speed_units = has_seconds ? "m s-1" : "m";
  return {variable("trajectory", int64,
                   {{"long_name", "id of the first eddy"}, {"cf_role", "trajectory_id"}}),
          variable("length", int64,
                   {{"long_name", "number of eddies in the track"}, {"sample_dimension", "obs"}}),
          moment("birth", " of the first eddy"),
          moment("death", " of the last eddy"),
          variable("distance", float64,
                   {{"long_name", "distance along the track" + remark},
                    {"units", has_metres ? "m" : ""}}),
          variable("mean_speed", float64,
                   {{"long_name", speed + remark}, {"units", has_metres ? speed_units : ""}})};
}

double distance_along(const Track& track, const Catalog& catalog) {
  double sum = 0;
  for (std::size_t i = 1; i < track.length(); ++i) {
    const auto from = track[i - 1];
    const auto to = track[i];
    const double step = real(to[at_step]);
    sum += std::isnan(step) ? catalog.distance(real(from[at_x]), real(from[at_y]), real(to[at_x]),
                                               real(to[at_y]))
                            : step;
  }
  return sum;
}

// In the units of time. It is NaN unless the times only rise or only fall.
double duration_of(const Track& track) {
  const double whole = real(track[track.length() - 1][at_time]) - real(track[0][at_time]);
  for (std::size_t i = 1; i < track.length(); ++i) {
    if (!((real(track[i][at_time]) - real(track[i - 1][at_time])) * whole > 0)) return NAN;
  }
  return std::abs(whole);
}

}  // namespace

bw::RaggedLayout cf_layout(const Catalog& catalog) {
  const bw::Column& time = catalog.columns()[at_time];
  const auto seconds = seconds_per_unit(text_of(time, "units"), text_of(time, "calendar"));
  const auto finish = [catalog, seconds](std::span<const Word> records, std::int64_t /*number*/,
                                         std::vector<Word>& rows, std::vector<Word>& groups) {
    const Track track(records, catalog);
    const Place skipped = first_written(catalog);
    for (std::size_t i = 0; i < track.length(); ++i) {
      rows.insert(rows.end(), track[i].begin() + skipped, track[i].end());
    }
    const auto first = track[0];
    const auto last = track[track.length() - 1];
    const double distance = distance_along(track, catalog);
    const double duration = seconds ? duration_of(track) * *seconds
                                    : static_cast<double>(last[at_snapshot] - first[at_snapshot]);
    groups.insert(groups.end(),
                  {first[at_track], static_cast<Word>(track.length()), first[at_time],
                   last[at_time], word(distance), word(duration > 0 ? distance / duration : NAN)});
  };
  return {.attributes = {{"Conventions", bw::text_attribute("CF-1.9")},
                         {"featureType", bw::text_attribute("trajectory")},
                         {"title", bw::text_attribute("Tracks of eddy cores")}},
          .rows = {"obs", columns_of_eddies(catalog)},
          .groups = {"trajectory", columns_of_tracks(catalog, seconds.has_value())},
          .finish = finish};
}

}  // namespace tracks
