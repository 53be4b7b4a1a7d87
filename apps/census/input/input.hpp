#pragma once

#include <blockwork/detail/named_file.hpp>

#include "census/input/source.hpp"

namespace census {

struct Input {
  std::unique_ptr<Source> source;
  // Whether the census has still to apply --zero-is-land. A model's zeros are its own, and must be
  // found before its velocities are turned.
  bool zero_is_land = false;
  // Lines for the user: what the grid was taken to be, and any warnings.
  std::vector<std::string> announcements{};
  std::string velocities{};  // which variables they are and how they are read, to compare two runs
};

// Which are read before the job runs. With only a few, it needs a bw::detail::SecondPlan.
enum class Headers : std::uint8_t { all, few };

// NetCDF files or Zarr stores, by the rules of census.md and grids.md. Reads no velocities.
// Throws bw::BadInput, with the reason and the remedy.
Input open_input(const std::vector<std::string>& paths, const bw::ModelOptions& options,
                 Headers headers = Headers::all, const bw::Selection& selection = {},
                 bw::detail::Urls urls = bw::detail::Urls::patterns);
Input open_dataset(const bw::Dataset& dataset, const bw::ModelOptions& options,
                   const bw::Selection& selection);

}  // namespace census
