#pragma once

#include <array>
#include <blockwork/detail/simd.hpp>
#include <cstdint>

namespace census {

using bw::detail::best_instruction_set;
using bw::detail::instruction_set;
using bw::detail::InstructionSet;

// For each set of lanes in a vector, a list of them that is as long as the vector.
template <int Lanes>
constexpr std::array<std::int32_t, Lanes << Lanes> lane_orders() {
  std::array<std::int32_t, Lanes << Lanes> orders{};
  for (int bits = 0; bits < 1 << Lanes; ++bits) {
    for (int lane = 0, count = 0; lane < Lanes; ++lane) {
      if ((bits >> lane & 1) != 0) orders[bits * Lanes + count++] = lane;
    }
  }
  return orders;
}

}  // namespace census

#define CENSUS_DISPATCH BW_DISPATCH
