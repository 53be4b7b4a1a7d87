#pragma once

// The options with which one census gives more than one catalog's rows: links, measured variables,
// and several thresholds.

#include "arguments/arguments.hpp"
#include "census/criteria.hpp"
#include "census/geometry.hpp"

namespace census {

// Where the outputs go. As the user gives them, they may have {sigma} or {threshold} in them.
struct OutputPaths {
  std::string catalog;  // empty for one in memory
  std::optional<std::string> labels{};
  std::optional<std::string> links{};
  std::optional<std::string> map{};
};

struct AtlasOptions {
  // Both are lists with commas. A path gets each value as it is spelled here.
  std::string sigma = "0.2";
  std::optional<std::string> threshold;
  std::optional<std::string> links;
  std::int64_t gap = 0;

  void describe(CLI::App& app, bw::ModelOptions& input);

  // These two throw bw::BadInput. There are paths for each of Criteria::cutoffs.
  void set_criteria(Criteria& criteria) const;
  std::vector<OutputPaths> paths_for(const OutputPaths& given) const;
};

// Those of these options that decide the outputs, by their names.
std::map<std::string, std::string> atlas_settings(const Criteria& criteria,
                                                  const bw::ModelOptions& input);

}  // namespace census
