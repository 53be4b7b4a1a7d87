#pragma once

#include <algorithm>
#include <cstdint>

namespace bw {

// Splits the columns from `first` up to `end`, which may reach outside a grid of `width` columns,
// at the grid's edges. Calls `visit(column, inside, count)` for each stretch, where `inside` is the
// grid's own column for `column`. Those outside wrap if it is periodic, and are skipped otherwise.
void for_each_stretch(std::int64_t first, std::int64_t end, std::int64_t width, bool periodic,
                      const auto& visit) {
  if (!periodic) {
    first = std::max<std::int64_t>(first, 0);
    end = std::min(end, width);
  }
  while (first < end) {
    const std::int64_t inside = (first % width + width) % width;
    const std::int64_t count = std::min(end - first, width - inside);
    visit(first, inside, count);
    first += count;
  }
}

}  // namespace bw
