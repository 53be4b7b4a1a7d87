#pragma once

#include <CLI/CLI.hpp>
#include <blockwork/grids/model_grid.hpp>

namespace census {

// Adds the options of docs/spec/grids.md.
void add_input_options(CLI::App& app, bw::ModelOptions& input);

}  // namespace census
