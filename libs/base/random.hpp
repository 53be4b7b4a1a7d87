#pragma once

#include <sys/random.h>

#include <cstdint>

#include "base/require.hpp"

namespace bw {

// Comes from the system, so forked processes get different numbers.
inline std::uint64_t random_number() {
  std::uint64_t number = 0;
  BW_REQUIRE(::getrandom(&number, sizeof number, 0) == sizeof number);
  return number;
}

}  // namespace bw
