#pragma once

#include <blockwork/detail/simd.hpp>

namespace bw {

// Calls `test` with each instruction set that this processor has in use, the best last.
void for_each_instruction_set(auto test) {
  for (int set = 0; set <= static_cast<int>(detail::best_instruction_set()); ++set) {
    detail::instruction_set = static_cast<detail::InstructionSet>(set);
    test();
  }
}

}  // namespace bw
