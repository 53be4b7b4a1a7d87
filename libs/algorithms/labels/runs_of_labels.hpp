#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <limits>
#include <span>

namespace bw::labels {

// Throws BadInput.
[[noreturn]] void refuse_label(double value);

// From some size on, a floating-point number stands for several whole ones, and labels that were
// converted to it may have become one.
template <class T>
std::int64_t checked_label(T value) {
  constexpr int digits = std::min(std::numeric_limits<T>::digits, 63);
  if constexpr (!std::same_as<T, std::int64_t>) {
    if (value >= static_cast<T>(std::uint64_t{1} << digits) ||
        static_cast<T>(static_cast<std::int64_t>(value)) != value) {
      refuse_label(static_cast<double>(value));
    }
  }
  return static_cast<std::int64_t>(value);
}

// Calls `visit(begin, end, label)` for each run of cells that have the same label.
template <class T>
void for_each_run(std::span<const T> row, const auto& visit) {
  for (std::size_t end = 0; end < row.size();) {
    const std::size_t begin = end++;
    const T value = row[begin];
    if constexpr (std::is_signed_v<T>) {
      if (!(value >= 0)) continue;
    }
    while (end < row.size() && row[end] == value) ++end;
    visit(begin, end, checked_label(value));
  }
}

}  // namespace bw::labels
