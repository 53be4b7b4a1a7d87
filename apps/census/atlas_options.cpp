#include "census/atlas_options.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/errors.hpp>
#include <blockwork/output.hpp>
#include <filesystem>

namespace census {
namespace {

std::vector<std::string> split_at_commas(const std::string& list) {
  std::vector<std::string> words(1);
  for (const char letter : list) {
    if (letter == ',') {
      words.emplace_back();
    } else if (letter != ' ' || !words.back().empty()) {
      words.back() += letter;
    }
  }
  return words;
}

CLI::Validator list_of(const CLI::Validator& number) {
  const auto check = [number](const std::string& list) {
    for (const std::string& word : split_at_commas(list)) {
      if (std::string complaint = number(word); !complaint.empty()) return complaint;
    }
    return std::string();
  };
  return {check, ""};
}

std::string replaced(std::string text, const std::string& mark, const std::string& value) {
  for (std::size_t at = text.find(mark); at != std::string::npos; at = text.find(mark, at))
    text.replace(at, mark.size(), value);
  return text;
}

// Calls `visit(option, path)` for each path that is given.
void for_each_path(OutputPaths& paths, const auto& visit) {
  if (!paths.catalog.empty()) visit("the catalog", paths.catalog);
  if (paths.labels) visit("--labels", *paths.labels);
  if (paths.links) visit("--links", *paths.links);
  if (paths.map) visit("--map", *paths.map);
}

std::filesystem::path normal(const std::string& path) {
  return std::filesystem::weakly_canonical(std::filesystem::absolute(bw::behind_links(path))) / "";
}

}  // namespace

void AtlasOptions::describe(CLI::App& app, bw::ModelOptions& input) {
  using arguments::real_number;
  app.add_option("--sigma", sigma,
                 "a core has W below minus this many deviations. With several, as in 0.1,0.2, "
                 "put {sigma} in the name of each output")
      ->type_name("FLOAT,...")
      ->capture_default_str()
      ->check(
          list_of(real_number("a number from 0 up, such as 0.2", [](double c) { return c >= 0; })));
  app.add_option("--threshold", threshold,
                 "a core has W below this; replaces --sigma. Several need {threshold} likewise")
      ->type_name("FLOAT,...")
      ->check(list_of(
          real_number("a negative number, such as -2e-11", [](double w) { return w < 0; })));
  // These two are off because the catalog needs neither, and each costs time. Ask for them to study
  // splits and merges, or the water in eddies (journal/eddy-atlas.md has the costs).
  CLI::Option* table = app.add_option(
      "--links", links, "a table of the overlaps of eddies with later ones: all splits and merges");
  app.add_option("--measure", input.measure,
                 "adds a variable's mean, min and max in each eddy; may be repeated")
      ->allow_extra_args(false);
  app.add_option("--gap", gap, "snapshots that a link may skip, if an eddy has no nearer successor")
      ->capture_default_str()
      ->transform(arguments::whole_number(0, INT32_MAX))
      ->needs(table);
}

void AtlasOptions::set_criteria(Criteria& criteria) const {
  criteria.cutoffs.clear();
  for (const std::string& word : split_at_commas(threshold.value_or(sigma))) {
    const double value = std::strtod(word.c_str(), nullptr);
    if (std::ranges::count(criteria.cutoffs, value) > 0) {
      throw bw::BadInput(fmt::format("--{} has {} twice", threshold ? "threshold" : "sigma", word));
    }
    criteria.cutoffs.push_back(value);
  }
  if (threshold) {
    criteria.threshold = std::ranges::max(criteria.cutoffs);
  } else {
    criteria.sigma = std::ranges::min(criteria.cutoffs);
  }
  if (links) criteria.link_gap = gap;
}

std::vector<OutputPaths> AtlasOptions::paths_for(const OutputPaths& given) const {
  const std::string name = threshold ? "threshold" : "sigma";
  const std::string mark = "{" + name + "}";
  const std::vector<std::string> values = split_at_commas(threshold.value_or(sigma));
  std::vector<OutputPaths> all;
  std::map<std::filesystem::path, const char*> taken;  // by which option
  for (const std::string& value : values) {
    for_each_path(all.emplace_back(given), [&](const char* option, std::string& path) {
      if (values.size() > 1 && path.find(mark) == std::string::npos) {
        throw bw::BadInput(fmt::format(
            "--{} has several values, so {} needs a path for each: put {} in its name, '{}'", name,
            option, mark, path));
      }
      path = replaced(path, mark, value);
      if (const auto [other, is_new] = taken.emplace(normal(path), option); !is_new) {
        throw bw::BadInput(fmt::format("{} and {} need different paths", option, other->second));
      }
    });
  }
  return all;
}

std::map<std::string, std::string> atlas_settings(const Criteria& criteria,
                                                  const bw::ModelOptions& input) {
  const auto listed = [](const auto& all) { return fmt::format("{}", fmt::join(all, ",")); };
  std::map<std::string, std::string> settings;
  settings[criteria.threshold ? "threshold" : "sigma"] = listed(criteria.cutoffs);
  if (criteria.link_gap) settings["gap"] = std::to_string(*criteria.link_gap);
  if (!input.measure.empty()) settings["measure"] = listed(input.measure);
  return settings;
}

}  // namespace census
