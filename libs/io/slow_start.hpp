#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdio>

namespace bw::io {

// Tells standard error once a second how far the opening of many files has got, since no job shows
// its progress yet.
class SlowStart {
 public:
  template <class... Values>
  void show(fmt::format_string<Values...> text, Values&&... values) {
    const auto now = std::chrono::steady_clock::now();
    if (now - shown_at_ < std::chrono::seconds(1)) return;
    shown_at_ = now;
    const std::string line = fmt::format(text, std::forward<Values>(values)...);
    std::fprintf(stderr, "blockwork: %s\n", line.c_str());
  }

 private:
  std::chrono::steady_clock::time_point shown_at_ = std::chrono::steady_clock::now();
};

}  // namespace bw::io
