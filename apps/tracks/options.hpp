#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

namespace tracks {

// What the user asks for. An empty text is an option that was not given.
struct Options {
  std::string catalog;
  std::string output;
  std::string links;
  std::int64_t min_length = 1;
  std::string format = "cf";
  std::string polarity;
  std::string calendar;  // these two say what a CSV cannot
  std::string xy_units;
  bool is_from_python = false;

  // An option with its value, as this user would write it.
  std::string spelled(std::string keyword, const std::string& value) const {
    if (is_from_python) return keyword + "=\"" + value + '"';
    std::ranges::replace(keyword, '_', '-');
    return "--" + keyword + ' ' + value;
  }
};

}  // namespace tracks
