#pragma once

// The census's innermost loops are written with Highway, which compiles a file once for each
// instruction set. Every version gives the same bits, so the machines of a job may differ.
//
// We use Highway's headers alone and choose the version ourselves, because loading its shared
// library takes 7 ms in every process.

#include <array>
#include <cstdint>

#define HWY_IS_DEBUG_BUILD 0  // Its assertions need the library.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_AVX3_DL | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)

namespace census {

// `baseline` is what the compiler assumes anyway: NEON on ARM, and no vectors on x86.
enum class InstructionSet : std::uint8_t { baseline, sse4, avx2, avx512 };

inline InstructionSet best_instruction_set() {
#ifdef __x86_64__
  __builtin_cpu_init();
  if (!__builtin_cpu_supports("sse4.2")) return InstructionSet::baseline;
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma") ||
      !__builtin_cpu_supports("bmi2")) {
    return InstructionSet::sse4;
  }
  const bool has_avx512 = __builtin_cpu_supports("avx512vl") &&
                          __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw");
  return has_avx512 ? InstructionSet::avx512 : InstructionSet::avx2;
#else
  return InstructionSet::baseline;
#endif
}

// The one in use. Only tests change it, and only to a lower one.
inline InstructionSet instruction_set = best_instruction_set();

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

// The version of a function for the instruction set in use. A version is missing if the compiler
// was told to assume a better one.
#define CENSUS_DISPATCH(function)                                                                  \
  ([] {                                                                                            \
    using Pointer = decltype(&HWY_STATIC_DISPATCH(function));                                      \
    static constexpr std::array<Pointer, 4> versions{                                              \
        nullptr, HWY_CHOOSE_SSE4(function), HWY_CHOOSE_AVX2(function), HWY_CHOOSE_AVX3(function)}; \
    const Pointer version = versions[static_cast<int>(census::instruction_set)];                   \
    return version != nullptr ? version : &HWY_STATIC_DISPATCH(function);                          \
  }())
