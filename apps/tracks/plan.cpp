#include "tracks/plan.hpp"

#include <fmt/format.h>

#include <blockwork/io/units.hpp>

#include "tracks/dates.hpp"
#include "tracks/formats.hpp"
#include "tracks/rows.hpp"

namespace tracks {
namespace {

constexpr std::int64_t max_part_rows = 1 << 17;  // a chunk of a catalog
constexpr std::int64_t min_part_rows = 1 << 8;
constexpr std::int64_t min_rows_to_save_memory = 1 << 12;
constexpr std::int64_t max_parts_per_window = 256;  // more would only wait for the one writer

const Options& checked(const Options& options) {
  const auto check = [&](bool is_known, const char* name, const auto& value, const char* known) {
    if (is_known) return;
    throw bw::BadInput(fmt::format("{} is unknown: give {}", options.spelled(name, value), known));
  };
  const auto& [format, polarity, calendar, units] =
      std::tie(options.format, options.polarity, options.calendar, options.xy_units);
  check(format == "cf" || format == "py-eddy-tracker", "format", format, "cf or py-eddy-tracker");
  check(polarity.empty() || polarity == "cyclonic" || polarity == "anticyclonic", "polarity",
        polarity, "cyclonic or anticyclonic");
  check(time_of("2000-01-01", calendar).has_value(), "calendar", calendar,
        "a calendar of CF, such as noleap");
  check(units.empty() || bw::scale_of(units, bw::Quantity::length) ||
            bw::scale_of(units, bw::Quantity::angle) == 1.0,
        "xy_units", units, "degrees, or a unit of length such as km");
  return options;
}

bw::RaggedLayout layout_of(const Catalog& catalog, const Options& options) {
  bw::RaggedLayout layout =
      options.format == "cf" ? cf_layout(catalog) : py_eddy_tracker_layout(catalog, options);
  layout.attributes["source"] = bw::text_attribute("blockwork tracks");
  layout.record_words = catalog.columns().size();
  layout.key_word = at_track;
  layout.expected_rows = catalog.table().row_count();

  const auto place = options.polarity.empty() ? std::nullopt : catalog.place_of("polarity");
  if (!options.polarity.empty() && !(place && catalog.is_spherical())) {
    catalog.refuse("has no polarities: leave out " + options.spelled("polarity", options.polarity));
  }
  layout.finish = [write = layout.finish, width = std::ssize(catalog.columns()), place,
                   polarity = options.polarity == "cyclonic" ? 1 : -1,
                   min_length = options.min_length](std::span<const Word> records,
                                                    std::int64_t number, auto& rows, auto& groups) {
    if (std::ssize(records) / width < min_length || (place && records[*place] != polarity)) return;
    write(records, number, rows, groups);
  };
  return layout;
}

std::optional<bw::TableReader> open_links(const std::string& path) {
  if (path.empty()) return std::nullopt;
  bw::TableReader links(path);
  for (const char* name : {"id", "next", "overlap", "gap"}) {
    if (links.find(name) != nullptr) continue;
    throw bw::BadInput(fmt::format("{} is no table of links: it has no column '{}'", path, name));
  }
  return links;
}

}  // namespace

Plan::Plan(const Options& options, const bw::Resources& resources)
    : options_(checked(options)),
      catalog_(options),
      links_(open_links(options.links)),
      file_(bw::RaggedFile::make(options.output, layout_of(catalog_, options))),
      part_rows_(max_part_rows) {
  const std::int64_t rows = catalog_.table().row_count();
  const std::int64_t workers =
      std::min(std::int64_t{resources.machines} * resources.workers, max_parts_per_window);
  // A worker keeps room for three copies of its part. Together those get a quarter of the memory.
  // The rest is for the program, the cache of the input, pieces on their way, and the writer.
  const std::uint64_t room_bytes = resources.memory_bytes / 12 / resources.workers;
  while (part_rows_ > min_rows_to_save_memory && part_bytes() > room_bytes) part_rows_ /= 2;
  while (part_rows_ > min_part_rows && part_rows_ * workers > rows) part_rows_ /= 2;
  part_count_ = std::max<std::int64_t>((rows + part_rows_ - 1) / part_rows_, 1);
  parts_per_window_ = std::min(part_count_, workers);
}

std::vector<bw::TableReader> Plan::inputs() const {
  std::vector tables{catalog_.table()};
  if (links_) tables.push_back(*links_);
  return tables;
}

std::map<std::string, std::string> Plan::settings() const {
  std::map<std::string, std::string> all{{"min_length", std::to_string(options_.min_length)},
                                         {"bridges_gaps", links_ ? "yes" : "no"},
                                         {"format", options_.format},
                                         {"polarity", options_.polarity},
                                         {"calendar", options_.calendar},
                                         {"xy_units", options_.xy_units}};
  std::erase_if(all, [](const auto& setting) { return setting.second.empty(); });
  return all;
}

// A value is held as text or as a number, and then as a word. A row has about one link.
std::uint64_t Plan::part_bytes() const {
  return part_rows_ * (24 * catalog_.columns().size() + (links_ ? 4 * sizeof(Link) : 0));
}

void Plan::read(Part& part, const bw::Block& block) const {
  part.eddies = Eddies(catalog_.columns().size());
  if (block.bounds().cells() == 0) return;
  const bw::TableReader& table = catalog_.table();
  const std::int64_t first = block.bounds().lower[0] * part_rows_;
  const std::int64_t count = std::min(part_rows_, table.row_count() - first);
  const Word after = first == 0 ? -1 : value_at<Word>(table, "id", first - 1);
  part.eddies = catalog_.read(first, count, after);
  if (links_) part.bridges.read(*links_, part.eddies, after, first + count == table.row_count());
}

std::vector<Word> Plan::last_id(const Part& part, const bw::Block& block) const {
  if (block.bounds().cells() == 0) return {};
  // The last part takes the links that lead out of the catalog, and refuses them.
  return {block.bounds().upper[0] == part_count_ ? INT64_MAX : part.eddies[at_id].back()};
}

}  // namespace tracks
