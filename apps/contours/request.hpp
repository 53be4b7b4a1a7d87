#pragma once

// The command line of `blockwork contours`. Python gives the same words.

#include <blockwork/grids/model_grid.hpp>

#include "contours/settings.hpp"

namespace contours {

struct Request {
  // Throws bw::BadInput. If the words ask for help, it prints that and exits.
  static Request parse(const std::vector<std::string>& words);
  static std::vector<std::string> option_names();  // such as "min-length"

  // For the files' record, with the defaults filled in.
  std::map<std::string, std::string> named_settings() const;

  std::vector<std::string> files;
  std::optional<std::string> output;  // Both have "{polarity}" in them.
  std::optional<std::string> tracks;
  std::optional<std::string> map;
  std::string python;  // the interpreter to try first for the map, if any
  bw::ModelOptions input;
  bw::Selection selection;
  std::int64_t window_snapshots = 1;
  Settings settings;
};

}  // namespace contours
