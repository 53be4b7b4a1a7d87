#include "census/output/catalog_table.hpp"

#include <blockwork/io/calendar.hpp>

#include "census/output/cf_attributes.hpp"

namespace census {
namespace {

auto real(auto Eddy::*member) {
  return [member](const Row& row) -> double { return row.eddy.*member; };
}

auto depth_of(std::uint32_t Eddy::*level, const Axes& axes) {
  return [level, depths = axes.depth.values](const Row& row) { return depths[row.eddy.*level]; };
}

// Returns false if the dates are those of another calendar, which a timestamp would misstate.
bool add_timestamps(auto& table, const Axes& axes) {
  std::vector<std::int64_t> milliseconds;
  for (const std::string& date : axes.dates) {
    const std::optional<std::int64_t> seconds = bw::timestamp_of(date, axes.calendar);
    if (!seconds) return false;
    milliseconds.push_back(1000 * *seconds);
  }
  const auto date = [milliseconds](const Row& row) { return milliseconds[row.snapshot]; };
  table.column("date", date, {as_text({{"units", "milliseconds since 1970-01-01"}})});
  return true;
}

// CSV and Parquet have dates, if they are known. The others have times as the input gives them.
void add_time(auto& table, const std::string& path, const Axes& axes, bool has_dates_as_text) {
  const bool is_parquet = path.ends_with(".parquet");
  const bool has_dates = is_parquet || path.ends_with(".csv");
  if (has_dates && !axes.dates.empty()) {
    if (is_parquet && !has_dates_as_text && add_timestamps(table, axes)) return;
    bw::ColumnOptions options{as_text({{"calendar", axes.calendar}})};
    for (const std::string& date : axes.dates) options.labels.emplace(options.labels.size(), date);
    table.column("date", &Row::snapshot, options);
  } else if (!has_dates && !axes.time.values.empty()) {
    const auto time = [times = axes.time.values](const Row& row) { return times[row.snapshot]; };
    table.column("time", time, {as_text(time_attributes(axes))});
  }
}

void add_columns(auto& table, const std::string& path, const Axes& axes,
                 std::span<const MeasuredField> measured, std::int64_t first_snapshot,
                 bool has_dates_as_text) {
  const auto coordinate = [](const Attributes& attributes) {
    return bw::ColumnOptions{.attributes = as_text(attributes), .nine_digits = true};
  };
  const auto measure = [&](const char* meaning, const std::string& units) {
    const char* const coordinates = axes.time.values.empty() ? "depth y x" : "time depth y x";
    return coordinate({{"long_name", meaning}, {"units", units}, {"coordinates", coordinates}});
  };
  bw::ColumnOptions polarity = measure("polarity", "");
  polarity.attributes["flag_values"] = bw::number_attribute<std::int8_t>({-1, 0, 1});
  polarity.attributes["flag_meanings"] = bw::text_attribute("anticyclonic undefined cyclonic");
  polarity.labels = {{-1, "anticyclonic"}, {0, ""}, {1, "cyclonic"}};
  const auto polarity_of = [spherical = axes.spherical](const Row& row) {
    return static_cast<std::int8_t>(!spherical ? 0 : row.cyclonic() ? 1 : -1);
  };
  const auto rotation_of = [](const Row& row) {
    return static_cast<std::int8_t>(row.eddy.rotation);
  };
  const auto snapshot_of = [=](const Row& row) { return first_snapshot + row.snapshot; };
  const auto cells_of = [](const Row& row) { return row.eddy.cells; };

  table.column("id", &Row::id, measure("lowest C-order index into (time, depth, y, x)", ""));
  table.column("track", &Row::track, measure("id of the first eddy of the track", ""));
  table.column("snapshot", snapshot_of, measure("index along time", ""));
  table.column("rotation", rotation_of, measure("sign of the vorticity", "1"));
  table.column("polarity", polarity_of, polarity);
  table.column("cells", cells_of, measure("number of cells", "1"));
  table.column("x", real(&Eddy::x), coordinate(horizontal_attributes(axes, x_axis)));
  table.column("y", real(&Eddy::y), coordinate(horizontal_attributes(axes, y_axis)));
  table.column("depth", real(&Eddy::depth), coordinate(depth_attributes(axes)));
  table.column("top", depth_of(&Eddy::top_level, axes),
               measure("least depth coordinate", axes.depth.units));
  table.column("bottom", depth_of(&Eddy::bottom_level, axes),
               measure("greatest depth coordinate", axes.depth.units));
  table.column("area", real(&Eddy::area), measure("area of the widest level", "m2"));
  table.column(
      "radius", [](const Row& row) { return row.radius(); },
      measure("radius of a circle of the same area", "m"));
  table.column("min_w", real(&Eddy::min_w), measure("least Okubo-Weiss parameter", "s-2"));
  table.column("mean_vorticity", real(&Eddy::mean_vorticity),
               measure("weighted mean of the relative vorticity", "s-1"));
  add_time(table, path, axes, has_dates_as_text);
  for (std::size_t field = 0; field < measured.size(); ++field) {
    const std::string& name = measured[field].name;
    const auto add = [&](const char* suffix, const char* meaning, double Summary::*member) {
      table.column(
          name + suffix, [=](const Row& row) { return row.measured[field].*member; },
          measure((meaning + name).c_str(), measured[field].units));
    };
    add("_mean", "weighted mean of ", &Summary::mean);
    add("_min", "least ", &Summary::min);
    add("_max", "greatest ", &Summary::max);
  }
}

}  // namespace

bw::TableOutput<Row> declare_catalog(const std::string& path, const Axes& axes,
                                     std::span<const MeasuredField> measured,
                                     std::int64_t first_snapshot, bool has_dates_as_text) {
  bw::TableOutput<Row> table(path, "eddy",
                             as_text({{"Conventions", "CF-1.9"},
                                      {"featureType", "point"},
                                      {"title", "Eddy cores by the Okubo-Weiss criterion"},
                                      {"source", "blockwork census"}}));
  add_columns(table, table.output()->path(), axes, measured, first_snapshot, has_dates_as_text);
  return table;
}

CatalogInMemory declare_catalog(const Axes& axes, std::span<const MeasuredField> measured) {
  CatalogInMemory table;
  add_columns(table, ".csv", axes, measured, 0, /*has_dates_as_text=*/false);
  return table;
}

}  // namespace census
