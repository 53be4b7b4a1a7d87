#pragma once

#include <array>
#include <blockwork/detail/simd.hpp>
#include <cstdint>

namespace census {

using bw::detail::best_instruction_set;
using bw::detail::instruction_set;
using bw::detail::InstructionSet;

}  // namespace census

#define CENSUS_DISPATCH BW_DISPATCH
