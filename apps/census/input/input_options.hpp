#pragma once

#include <blockwork/grids/staggering.hpp>
#include <optional>
#include <string>

namespace census {

// Where u and v point.
enum class Orientation : std::uint8_t {
  grid,  // toward rising columns and rows
  east,  // and north; on a plane, along x and y
};

// How to read the input: the options of grids.md. What is left out is found from the files.
struct InputOptions {
  std::optional<std::string> u;
  std::optional<std::string> v;
  std::optional<std::string> x;
  std::optional<std::string> y;
  std::optional<std::string> mask;
  std::optional<std::string> ssh;
  std::optional<bw::Stagger> stagger;
  std::optional<Orientation> components;
  bool zero_is_land = false;

  // With any of these, even the input of census.md is read as a model's.
  bool describes_grid() const { return ssh || x || stagger || components || mask; }
};

}  // namespace census
