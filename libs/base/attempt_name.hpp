#pragma once

#include <string_view>

namespace bw {

// Whether a writer chose this name of an attempt: it ends with a random word of 16 hex digits.
// A colleague can give any folder of the user's the name of a staging area, "attempt-2" and all.
inline bool is_writers_attempt(std::string_view name) {
  constexpr std::string_view fenced = ".fenced";
  if (name.ends_with(fenced)) name.remove_suffix(fenced.size());
  const std::string_view word = name.substr(name.rfind('-') + 1);
  return word.size() == 16 && word.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace bw
