#pragma once

// The innermost loops are written with Highway, which compiles a file once for each instruction
// set. Every version gives the same bits, so the machines of a job may differ. Include this before
// Highway's headers.
//
// We use those headers alone and choose the version ourselves, because loading Highway's shared
// library takes 7 ms in every process.

#include <array>
#include <cstdint>

#define HWY_IS_DEBUG_BUILD 0  // Its assertions need the library.
// Later versions of Highway add targets for x86, so we name the ones that we use.
#define BW_UNUSED_X86_TARGETS \
  (((2LL << HWY_HIGHEST_TARGET_BIT_X86) - 1) & ~(HWY_SSE4 | HWY_AVX2 | HWY_AVX3))
#define HWY_DISABLED_TARGETS \
  (BW_UNUSED_X86_TARGETS | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)

namespace bw::detail {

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

}  // namespace bw::detail

// The version of a function for the instruction set in use. A version is missing if the compiler
// was told to assume a better one.
#define BW_DISPATCH(function)                                                                      \
  ([] {                                                                                            \
    using Pointer = decltype(&HWY_STATIC_DISPATCH(function));                                      \
    static constexpr std::array<Pointer, 4> versions{                                              \
        nullptr, HWY_CHOOSE_SSE4(function), HWY_CHOOSE_AVX2(function), HWY_CHOOSE_AVX3(function)}; \
    const Pointer version = versions[static_cast<int>(bw::detail::instruction_set)];               \
    return version != nullptr ? version : &HWY_STATIC_DISPATCH(function);                          \
  }())
