// Blocks emit a record for each eddy, and the writer gets those of one snapshot, or of one track,
// at a time. py-eddy-tracker refuses a file with any variable that it does not know.

#include "contours/atlas_file.hpp"

#include <cmath>
#include <cstring>

namespace contours {
namespace {

using bw::Word;
using enum bw::DataType;

// The words of a record. The eddy's floats follow these, two in each word.
enum : std::uint8_t { at_key, at_snapshot, at_overlap, at_floats };

bw::Column variable(const std::string& name, bw::DataType type, const std::string& long_name,
                    const std::string& units = "") {
  bw::Column column{name, type, {.attributes = {{"long_name", bw::text_attribute(long_name)}}}};
  if (!units.empty()) column.options.attributes["units"] = bw::text_attribute(units);
  if (name == "longitude" || name == "latitude")
    column.options.attributes["standard_name"] = bw::text_attribute(name);
  return column;
}

// The time, and then those of Scalar.
std::vector<bw::Column> scalar_columns(const Clock& clock) {
  std::vector<bw::Column> all{
      {"time", float64, {.attributes = clock.attributes}},
      variable("longitude", float32, "centre of the speed contour's circle", "degrees_east"),
      variable("latitude", float32, "centre of the speed contour's circle", "degrees_north"),
      variable("longitude_max", float32, "centre of the innermost contour's circle",
               "degrees_east"),
      variable("latitude_max", float32, "centre of the innermost contour's circle",
               "degrees_north"),
      variable("amplitude", float32, "height between the extremum and the effective contour", "m"),
      variable("speed_average", float32, "mean speed along the speed contour", "m/s"),
      variable("inner_contour_height", float32, "filtered height of the innermost contour", "m"),
      variable("num_contours", uint32, "contours from the effective one to the innermost")};
  for (const std::string kind : {"effective", "speed"}) {
    const std::string contour = " the " + kind + " contour";
    all.insert(
        all.end(),
        {variable(kind + "_radius", float32, "radius of the circle fitted to" + contour, "m"),
         variable(kind + "_area", float32, "area inside" + contour, "m^2"),
         variable(kind + "_contour_height", float32, "filtered height of" + contour, "m"),
         variable(kind + "_contour_shape_error", float32, "misfit of a circle to" + contour, "%"),
         variable("num_point_" + kind.substr(0, 1), uint32, "vertices of" + contour)});
  }
  return all;
}

std::vector<bw::Column> series_columns() {
  std::vector<bw::Column> all;
  for (const std::string kind : {"effective", "speed"}) {
    const std::string outline = "outline of the " + kind + " contour";
    all.push_back(variable(kind + "_contour_longitude", float32, outline, "degrees_east"));
    all.push_back(variable(kind + "_contour_latitude", float32, outline, "degrees_north"));
  }
  all.push_back(
      variable("uavg_profile", float32, "mean speeds, from the effective contour inward", "m/s"));
  return all;
}

bw::Attributes attributes_of(bool is_cyclonic, std::int64_t points) {
  return {
      {"source", bw::text_attribute("blockwork contours")},
      {"rotation_type", bw::number_attribute<std::int64_t>({is_cyclonic ? -1 : 1})},
      // These tell py-eddy-tracker, in its own names, which variables to expect.
      {"track_array_variables", bw::number_attribute({points})},
      {"array_variables",
       bw::text_attribute("contour_lon_e,contour_lat_e,contour_lon_s,contour_lat_s,uavg_profile")},
      {"track_extra_variables",
       bw::text_attribute("height_max_speed_contour,height_external_contour,"
                          "height_inner_contour,lon_max,lat_max")}};
}

Word word(double value) { return std::bit_cast<Word>(value); }

// Turns records into rows.
struct RowMaker {
  std::span<const Word> record(std::span<const Word> records, std::size_t index) const {
    return records.subspan(index * record_words, record_words);
  }

  std::vector<float> eddy_of(std::span<const Word> record) const {
    std::vector<float> eddy(eddy_floats);
    std::memcpy(eddy.data(), &record[at_floats], eddy_floats * sizeof(float));
    return eddy;
  }

  static void add_row(double time, std::span<const float> eddy,
                      std::initializer_list<Word> of_track, std::vector<Word>& rows) {
    rows.push_back(word(time));
    for (int i = 0; i < scalar_count; ++i) {
      const bool is_count = i == num_contours || i == num_point_e || i == num_point_s;
      rows.push_back(is_count ? std::lround(eddy[i]) : word(eddy[i]));
    }
    rows.insert(rows.end(), of_track);
    for (const float value : eddy.subspan(scalar_count)) rows.push_back(word(value));
  }

  void add_snapshot(std::span<const Word> records, std::vector<Word>& rows) const {
    for (std::size_t i = 0; i < records.size() / record_words; ++i)
      add_row(clock.times[records[at_snapshot]], eddy_of(record(records, i)), {}, rows);
  }

  // It has no contours, and its longitudes go on from those of the eddy before.
  std::vector<float> between(std::span<const float> before, std::span<const float> after,
                             double share) const {
    std::vector<float> eddy(eddy_floats, NAN);
    const double turns = 360 * std::round((before[longitude] - after[longitude]) / 360);
    for (int i = 0; i < scalar_count; ++i) {
      const double end = after[i] + (i == longitude || i == longitude_max ? turns : 0);
      eddy[i] = static_cast<float>(std::lerp(double{before[i]}, end, share));
    }
    return eddy;
  }

  void add_track(std::span<const Word> records, std::int64_t number,
                 std::vector<Word>& rows) const {
    const std::size_t count = records.size() / record_words;
    const std::int64_t birth = clock.ticks[records[at_snapshot]];
    if (clock.ticks[record(records, count - 1)[at_snapshot]] - birth + 1 < min_length) return;
    for (std::size_t i = 0; i < count; ++i) {
      const auto now = record(records, i);
      const auto next = record(records, std::min(i + 1, count - 1));
      const std::vector<float> eddy = eddy_of(now);
      const double time = clock.times[now[at_snapshot]];
      const std::int64_t age = clock.ticks[now[at_snapshot]] - birth;
      const Word cost = word(i + 1 < count ? 1 - std::bit_cast<double>(next[at_overlap]) : NAN);
      add_row(time, eddy, {number, age, 0, cost}, rows);
      const std::int64_t steps = clock.ticks[next[at_snapshot]] - birth - age;
      for (std::int64_t step = 1; step < steps; ++step) {
        const double elapsed = (clock.times[next[at_snapshot]] - time) * static_cast<double>(step);
        add_row(
            time + elapsed / static_cast<double>(steps),
            between(eddy, eddy_of(next), static_cast<double>(step) / static_cast<double>(steps)),
            {number, age + step, 1, word(NAN)}, rows);
      }
    }
  }

  Clock clock;
  std::size_t eddy_floats = 0;
  std::size_t record_words = 0;
  std::int64_t min_length = 0;
};

}  // namespace

AtlasFile::AtlasFile(const std::string& path, Kind kind, bool is_cyclonic, const Settings& settings,
                     const Clock& clock, std::int64_t expected_rows)
    : kind_(kind) {
  const std::size_t floats = Eddies{settings.points}.width();
  record_words_ = at_floats + (floats + 1) / 2;
  bw::RaggedLayout layout{.attributes = attributes_of(is_cyclonic, settings.points),
                          .rows = {"obs", scalar_columns(clock)},
                          .samples = {{"NbSample", series_columns()}, settings.points},
                          .record_words = record_words_,
                          .key_word = at_key,
                          .expected_rows = expected_rows};
  if (kind == Kind::tracks) {
    layout.rows.columns.insert(
        layout.rows.columns.end(),
        {variable("track", uint32, "number of the track, from 0"),
         variable("observation_number", uint32, "snapshots since the track's birth"),
         variable("observation_flag", int8, "1 if interpolated, 0 if detected"),
         variable("cost_association", float32, "1 minus the overlap with the track's next eddy")});
  }
  layout.finish = [kind, maker = RowMaker{clock, floats, record_words_, settings.min_length}](
                      std::span<const Word> records, std::int64_t number, std::vector<Word>& rows,
                      std::vector<Word>& /*groups*/) {
    kind == Kind::tracks ? maker.add_track(records, number, rows)
                         : maker.add_snapshot(records, rows);
  };
  file_ = bw::RaggedFile::make(path, std::move(layout));
}

void AtlasFile::encode(std::span<const Sighting> sightings, const bw::EmitPiece& emit) const {
  std::vector<std::vector<Word>> words(record_words_);
  std::vector<Word> record(record_words_);
  for (const auto& [snapshot, eddies, members] : sightings) {
    for (std::int64_t i = 0; i < eddies.count(); ++i) {
      record[at_key] = kind_ == Kind::tracks ? members[i].track : snapshot;
      record[at_snapshot] = snapshot;
      record[at_overlap] = kind_ == Kind::tracks ? word(members[i].overlap) : 0;
      std::memcpy(&record[at_floats], eddies.row(i).data(), eddies.row(i).size_bytes());
      for (std::size_t k = 0; k < record_words_; ++k) words[k].push_back(record[k]);
    }
  }
  file_->encode(words, emit);
}

}  // namespace contours
