#pragma once

// How every command reads its arguments.

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace arguments {

// Throws bw::BadInput. If the words ask for help, prints it and exits.
void parse(CLI::App& app, const std::vector<std::string>& words);

// Of all options but --help, without their dashes.
std::vector<std::string> long_names(CLI::App& app);

// Give one of these to the `transform` of every option that takes a number. Left to itself, CLI11
// reads "010" as 8 and "" as 0, and wraps "-1" around.
CLI::Validator whole_number(std::uint64_t least, std::uint64_t most, std::uint64_t step = 1);
CLI::Validator real_number(const std::string& kind, const std::function<bool(double)>& is_of_kind);

}  // namespace arguments
