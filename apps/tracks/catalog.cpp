#include "tracks/catalog.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <blockwork/io/calendar.hpp>
#include <blockwork/io/units.hpp>
#include <cmath>
#include <numbers>

#include "tracks/dates.hpp"
#include "tracks/rows.hpp"

namespace tracks {
namespace {

using enum bw::DataType;

void set_if_absent(bw::Column& column, const std::string& attribute, const std::string& value) {
  if (!value.empty()) column.options.attributes.try_emplace(attribute, bw::text_attribute(value));
}

// Adds what a CSV does not say about the census's columns. Any other holds real numbers.
bw::Column completed(bw::Column column) {
  static const std::map<std::string, std::pair<bw::DataType, std::string>> known{
      {"id", {int64, ""}},         {"track", {int64, ""}},
      {"snapshot", {int64, ""}},   {"rotation", {int8, "1"}},
      {"polarity", {int8, ""}},    {"cells", {int64, "1"}},
      {"x", {float64, ""}},        {"y", {float64, ""}},
      {"area", {float64, "m2"}},   {"radius", {float64, "m"}},
      {"min_w", {float64, "s-2"}}, {"mean_vorticity", {float64, "s-1"}}};
  if (column.type == text) column.type = float64;
  if (const auto found = known.find(column.name); found != known.end()) {
    column.type = found->second.first;
    set_if_absent(column, "units", found->second.second);
  }
  return column;
}

bool is_real(const bw::Column& column) { return column.type == float64 || column.type == float32; }

}  // namespace

std::string text_of(const bw::Column& column, const std::string& attribute) {
  const auto found = column.options.attributes.find(attribute);
  return found == column.options.attributes.end() ? "" : found->second.text;
}

Catalog::Catalog(Options options)
    : options_(std::move(options)), table_(options_.catalog), columns_(2), sources_(2) {
  for (const char* name : {"track", "id", "snapshot", "x", "y"}) add_column(name);
  describe_time();
  for (const bw::Column& column : table_.columns()) {
    // pandas saves its index under this name in Parquet. In a CSV it has none, and is passed over
    // too.
    if (column.name.starts_with("__index_level_")) continue;
    if (std::ranges::count(sources_, column.name) == 0) add_column(column.name);
  }
  describe_positions();
  for (bw::Column& column : columns_) {
    if (!is_real(column))
      continue;  // Real numbers are read unpacked, with NaN for what is missing.
    for (const char* name : {"scale_factor", "add_offset", "_FillValue", "missing_value",
                             "_Unsigned", "valid_range", "valid_min", "valid_max"})
      column.options.attributes.erase(name);
  }
}

void Catalog::refuse(const std::string& reason) const {
  throw bw::BadInput(fmt::format("{} {}", table_.path(), reason));
}

std::optional<std::size_t> Catalog::place_of(const std::string& name) const {
  const auto found = std::ranges::find(sources_, name);
  if (found == sources_.end()) return std::nullopt;
  return found - sources_.begin();
}

void Catalog::add_column(const std::string& name) {
  const bw::Column* const stored = table_.find(name);
  if (stored == nullptr && table_.columns().size() == 1) {
    refuse(fmt::format("has the one column '{:.40}': save it with commas between its columns",
                       table_.columns()[0].name));
  }
  if (stored == nullptr)
    refuse(fmt::format("is no catalog of eddies: it has no column '{}'", name));
  sources_.push_back(name);
  bw::Column& column = columns_.emplace_back(completed(*stored));
  column.options.attributes.erase("coordinates");
  if (name != "polarity") return;
  column.options.attributes["flag_values"] = bw::number_attribute<std::int8_t>({-1, 0, 1});
  set_if_absent(column, "flag_meanings", "anticyclonic undefined cyclonic");
}

void Catalog::describe_time() {
  const bw::Column* stored = table_.find("time");
  if (stored == nullptr) stored = table_.find("date");
  if (stored == nullptr) return;
  sources_[at_time] = stored->name;
  bw::Column& time = columns_[at_time] = {"time", float64, stored->options};
  set_if_absent(time, "standard_name", "time");
  if (stored->name == "date" && stored->type != text) {  // the timestamps of Parquet
    set_if_absent(time, "calendar", "proleptic_gregorian");
  }
  const bool is_csv = table_.find("id")->type == text;  // Parquet names any other calendar
  if (is_csv) set_if_absent(time, "calendar", noted_calendar(table_.path()));
  set_if_absent(time, "calendar", options_.calendar);
  const std::string calendar = text_of(time, "calendar");
  const std::string& wanted = options_.calendar;
  if (!wanted.empty() && !bw::convert_times({}, units_of_dates, calendar, units_of_dates, wanted)) {
    refuse(fmt::format("has the calendar {}: leave out {}", calendar,
                       options_.spelled("calendar", wanted)));
  }
  if (!has_words(at_time)) return;
  set_if_absent(time, "units", units_of_dates);
  if (!calendar.empty()) return;
  // Another program that saves our Parquet again drops the calendar with the other attributes.
  const bool may_have_lost_it = is_csv || !table_.attributes().contains("source");
  set_if_absent(time, "calendar",
                may_have_lost_it ? calendar_of_dates(table_, stored->name, options_) : "standard");
}

void Catalog::describe_positions() {
  const std::string units = text_of(columns_[at_x], "units");
  const std::optional<std::size_t> polarity = place_of("polarity");
  std::optional<bool> has_polarity;  // which eddies have only on a sphere
  if (units.empty() && polarity && table_.row_count() > 0) {
    has_polarity =
        0 != (has_words(*polarity) ? parse(*polarity, value_at<std::string>(table_, "polarity", 0))
                                   : value_at<Word>(table_, "polarity", 0));
  }
  const std::string& stated = units.empty() ? options_.xy_units : units;
  if (stated.empty() && !polarity) {
    refuse(fmt::format("does not say what x and y are: give {}, or a unit of length",
                       options_.spelled("xy_units", "degrees")));
  }
  is_spherical_ = stated.empty() ? has_polarity.value_or(true)
                                 : bw::scale_of(stated, bw::Quantity::angle) == 1.0;
  if (has_polarity.value_or(is_spherical_) != is_spherical_ ||
      (!options_.xy_units.empty() && bw::parse_unit(stated) != bw::parse_unit(options_.xy_units))) {
    refuse("has x and y in other units: leave out " +
           options_.spelled("xy_units", options_.xy_units));
  }
  for (const Place place : {at_x, at_y}) {
    bw::Column& column = columns_[place];
    if (is_spherical_) {
      set_if_absent(column, "standard_name", place == at_x ? "longitude" : "latitude");
      set_if_absent(column, "units", place == at_x ? "degrees_east" : "degrees_north");
      continue;
    }
    set_if_absent(column, "standard_name", fmt::format("projection_{}_coordinate", column.name));
    set_if_absent(column, "units", options_.xy_units);
    measures_in_metres_ = !stated.empty();
    if (!measures_in_metres_) continue;
    const auto scale = bw::scale_of(text_of(column, "units"), bw::Quantity::length);
    if (!scale)
      refuse(fmt::format("has {} in unknown units, '{}'", column.name, text_of(column, "units")));
    scales_[place - at_x] = *scale;
  }
}

double Catalog::distance(double x, double y, double to_x, double to_y) const {
  if (!is_spherical_) return std::hypot((to_x - x) * scales_[0], (to_y - y) * scales_[1]);
  constexpr double earth_radius_metres = 6'371'000;
  constexpr double radians = std::numbers::pi / 180;
  const double north = std::sin((to_y - y) * (radians / 2));
  const double east = std::sin((to_x - x) * (radians / 2));
  const double haversine =
      north * north + std::cos(y * radians) * std::cos(to_y * radians) * east * east;
  return 2 * earth_radius_metres * std::asin(std::sqrt(std::min(haversine, 1.0)));
}

bool Catalog::has_words(std::size_t place) const {
  return (place == at_time || sources_[place] == "polarity") &&
         table_.find(sources_[place])->type == text;
}

Word Catalog::parse(std::size_t place, const std::string& text) const {
  if (place == at_time) {
    const std::string calendar = text_of(columns_[at_time], "calendar");
    if (const std::optional<double> time = time_of(text, calendar)) return word(*time);
    if (!time_of(text, "all_leap") && !time_of(text, "360_day")) {
      refuse(
          fmt::format("has the date '{:.40}', which is none in any calendar: save dates as in "
                      "2020-01-31T12:00:00",
                      text));
    }
    refuse(fmt::format("has the date '{:.40}', which the calendar {} lacks: name another, as in {}",
                       text, calendar, options_.spelled("calendar", "360_day")));
  }
  if (text == "cyclonic" || text == "1") return 1;
  if (text == "anticyclonic" || text == "-1") return -1;
  if (text.empty() || text == "0") return 0;
  refuse(fmt::format("has the unknown polarity '{:.40}'", text));
}

Eddies Catalog::read(std::int64_t first, std::int64_t count, Word after) const {
  Eddies eddies(columns_.size());
  std::map<std::size_t, std::vector<double>> reals;
  std::map<std::size_t, std::vector<std::string>> texts;
  std::vector<bw::WantedColumn> wanted;
  for (std::size_t place = has_times() ? at_time : at_track; place < columns_.size(); ++place) {
    auto& values = wanted.emplace_back(bw::WantedColumn{sources_[place], &eddies[place]}).values;
    if (has_words(place)) {
      values = &texts[place];
    } else if (is_real(columns_[place])) {
      values = &reals[place];
    }
    std::visit([&](auto* vector) { vector->reserve(count); }, values);
  }
  table_.read(first, count, wanted);
  for (auto& [place, values] : reals) {
    // xarray stores NaT as the least int64, with no attribute that says so.
    if (place == at_time) std::ranges::replace(values, -0x1p63, NAN);
    eddies[place].resize(count);
    std::ranges::transform(std::exchange(values, {}), eddies[place].begin(),
                           [](double value) { return word(value); });
  }
  for (const auto& [place, values] : texts) {
    for (std::size_t row = 0; row < values.size(); ++row) {
      const bool repeats = row > 0 && values[row] == values[row - 1];
      eddies[place].push_back(repeats ? eddies[place].back() : parse(place, values[row]));
    }
  }
  for (std::int64_t row = 0; row < count; after = eddies[at_id][row++]) {
    if (!has_times())
      eddies[at_time].push_back(word(static_cast<double>(eddies[at_snapshot][row])));
    if (eddies[at_id][row] > after) continue;
    refuse(fmt::format("must be sorted by id, with each eddy once, but row {} has {} after {}",
                       first + row + 1, eddies[at_id][row], after));
  }
  add_steps(eddies);
  return eddies;
}

// This only spares the writer work, so a track may lose its entry to another with the same hash.
void Catalog::add_steps(Eddies& eddies) const {
  constexpr int hash_bits = 17;
  const std::vector<Word>& tracks = eddies[at_track];
  const auto x = [&](std::size_t row) { return real(eddies[at_x][row]); };
  const auto y = [&](std::size_t row) { return real(eddies[at_y][row]); };
  std::vector<std::uint32_t> last_rows(1 << hash_bits);
  eddies[at_step].assign(tracks.size(), word(NAN));
  for (std::uint32_t row = 0; row < tracks.size(); ++row) {
    const std::uint64_t hash = static_cast<std::uint64_t>(tracks[row]) * 0x9E37'79B9'7F4A'7C15;
    const std::uint32_t last = std::exchange(last_rows[hash >> (64 - hash_bits)], row);
    if (last == row || tracks[last] != tracks[row]) continue;
    eddies[at_step][row] = word(distance(x(last), y(last), x(row), y(row)));
  }
}

}  // namespace tracks
