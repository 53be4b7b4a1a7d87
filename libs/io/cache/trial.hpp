#pragma once

#include <cstdlib>
#include <string_view>

namespace bw::io {

// Whether BLOCKWORK_TRIAL names this rival. See journal/chunk-cache.md.
inline bool is_on_trial(std::string_view word) {
  static const char* const words = std::getenv("BLOCKWORK_TRIAL");
  return words != nullptr && std::string_view(words).find(word) != std::string_view::npos;
}

}  // namespace bw::io
