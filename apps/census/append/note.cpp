#include "census/append/note.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <blockwork/io/calendar.hpp>
#include <nlohmann/json.hpp>

namespace census {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Extent, snapshots, times)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Note, settings, velocities, grid, time_units, calendar,
                                   first_time, now)

namespace {

constexpr int note_format = 1;
constexpr std::size_t times_for_gaps = 10;  // which have the nine steps of bw::gaps_in_time

bool is_sound(const Extent& extent) {
  return extent.snapshots >= 0 && extent.snapshots <= INT32_MAX && extent.times.size() != 1;
}

bool fit_in(const std::vector<Run>& runs, std::int64_t snapshots) {
  return std::ranges::all_of(
      runs, [&](const Run& run) { return run.count > 0 && (snapshots -= run.count) >= 0; });
}

std::string without_blanks(const nlohmann::json& all) {
  std::string text;
  for (const char letter : all.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace))
    letter == ' ' ? text += "\\u0020" : text += letter;
  return text;
}

}  // namespace

Extent Extent::of(std::int64_t snapshots, std::span<const double> times, std::int64_t gap) {
  Extent extent{snapshots};
  if (times.empty()) return extent;
  const auto up_to_start = times.first(times.size() + 1 - extent.overlap(gap));
  const auto kept = up_to_start.last(std::min(up_to_start.size(), times_for_gaps));
  extent.times.assign(kept.begin(), kept.end());
  extent.times.push_back(times.back());
  return extent;
}

std::string Note::root_or(const std::string& edition) const {
  return root.empty() ? digest_of(edition) : root;
}

void Note::recount(const std::string& units) {
  if (units == time_units) return;
  const auto convert = [&](std::span<double> times) {
    bw::recount_times(times, time_units, units, calendar);
  };
  convert({&first_time, 1});
  convert(now.times);
  if (before) convert(before->times);
  for (Run& run : runs) {
    convert({&run.first, 1});
    convert({&run.step, 1});
  }
  time_units = units;
}

std::string Note::text() const {
  nlohmann::json all = *this;
  all["format"] = note_format;
  if (before) all.update({{"before", *before}, {"tracks", tracks}});
  if (!catalog.empty()) all["catalog"] = catalog;
  if (!origin.empty()) all["origin"] = origin;
  if (!earlier_origin.empty()) all["earlier_origin"] = earlier_origin;
  if (!input.empty()) all["input"] = input;
  if (!root.empty()) all["root"] = root;
  if (!dates.empty()) all["dates"] = dates;
  if (is_in_range) all["in_range"] = true;
  // A CSV in a bucket has room for a note of 1,500 bytes.
  constexpr std::int64_t max_bytes = 1480;
  constexpr std::int64_t max_past = 32;
  for (std::int64_t count = std::min(std::ssize(past), max_past); count > 0; --count) {
    all["past"] = std::vector(past.end() - count, past.end());
    if (std::ssize(without_blanks(all)) <= max_bytes) break;
    all.erase("past");
  }
  std::int64_t room = max_bytes - std::ssize(without_blanks(all));
  std::vector<nlohmann::json> last;
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    nlohmann::json one{run->first, run->step, run->count};
    room -= std::ssize(one.dump()) + 1;
    if (room < 0) break;
    last.insert(last.begin(), std::move(one));
  }
  if (!last.empty()) all["runs"] = last;
  return without_blanks(all);
}

Note Note::parse(const std::string& text, const std::string& path) try {
  const auto all = nlohmann::json::parse(text);
  if (all.at("format") != note_format) refuse_to_append(path, "a later release wrote it; use that");
  Note note = all.get<Note>();
  if (all.contains("before")) note.before = all.at("before").get<Extent>();
  note.catalog = all.value("catalog", "");
  note.origin = all.value("origin", "");
  note.is_in_range = all.value("in_range", false);
  note.earlier_origin = all.value("earlier_origin", "");
  note.input = all.value("input", "");
  note.root = all.value("root", "");
  note.past = all.value("past", note.past);
  note.dates = all.value("dates", "");
  for (const auto& run : all.value("runs", nlohmann::json::array()))
    note.runs.push_back({run.at(0), run.at(1), run.at(2)});
  if (is_sound(note.now) && fit_in(note.runs, note.now.snapshots) &&
      is_sound(note.before.value_or(Extent())))
    return note;
  refuse_to_append(path, "its note for --append is damaged; run without that on the whole record");
} catch (const nlohmann::json::exception&) {
  refuse_to_append(
      path,
      "it does not say how it was made, as is so for the first release's catalogs; run "
      "once on the whole record without --append");
}

// FNV-1a, which is short enough to be a part of the format's definition.
std::string digest_of(std::span<const std::int64_t> numbers) {
  std::uint64_t hash = 0xcbf2'9ce4'8422'2325;
  for (const std::uint64_t number : numbers) {
    for (int shift = 0; shift < 64; shift += 8)
      hash = (hash ^ (number >> shift & 0xff)) * 0x100'0000'01b3;
  }
  return fmt::format("{:016x}", hash);
}

std::string digest_of(std::string_view text) {
  return digest_of(std::vector<std::int64_t>(text.begin(), text.end()));
}

std::string name_in_past(const std::string& edition) { return digest_of(edition).substr(0, 8); }

// Coordinates count as floats, since files of one record may store them in either type.
std::string describe_grid(const Axes& axes) {
  const std::vector units{axes.y.metres, axes.x.metres};
  std::vector<std::int64_t> bits;
  for (const auto* values :
       {&axes.depth.values, &axes.y.values, &axes.x.values, &axes.middle_row, &units}) {
    for (const double value : *values) {
      bits.push_back(std::abs(value) < 1e30
                         ? std::bit_cast<std::uint32_t>(static_cast<float>(value) + 0.0F)
                         : 0);
    }
  }
  const bw::Coords shape = axes.shape();
  return fmt::format("{},{},{}:{}", shape[depth_axis], shape[y_axis], shape[x_axis],
                     digest_of(bits));
}

void refuse_to_append(const std::string& path, const std::string& why) {
  throw bw::BadInput(fmt::format("cannot append to {}: {}", path, why));
}

}  // namespace census
