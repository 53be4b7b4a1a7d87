#pragma once

// A part of a model's record, for find_model_grid. See "Selecting" in docs/spec/census.md.

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace bw {

struct ModelAxes;

struct Selection {
  // Coordinates or dates. Both ends are included, and one that is empty is open.
  struct Range {
    std::string from;
    std::string to;
  };

  // Of a text such as "time=2019-02:2019-06-15,depth=:200,y=-50:-30". Throws BadInput.
  static Selection parse(const std::string& text);

  std::array<std::optional<Range>, 4> ranges{};  // along time, depth, y and x

  // If set, it is given the times in their range, and returns how many more snapshots to leave out
  // at the start. It may restate the times and their gaps, as those of a longer record.
  std::function<std::int64_t(ModelAxes&)> snapshots_to_skip{};
};

}  // namespace bw
