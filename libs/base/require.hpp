#pragma once

namespace bw {

// Prints the broken invariant and aborts. The job recovers from a dead process, but one that
// carried on might give a wrong answer.
[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);

}  // namespace bw

// Checked in release builds too.
#define BW_REQUIRE(condition) \
  (static_cast<bool>(condition) ? void() : ::bw::invariant_broken(#condition, __FILE__, __LINE__))
