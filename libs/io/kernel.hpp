#pragma once

#include <cstdint>

// Compiles a function for each width of vector, and picks one when the program starts. All give the
// same bits. The picking happens too early for the thread sanitizer.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define BW_IO_KERNEL __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define BW_IO_KERNEL
#endif

namespace bw::io {

constexpr std::int64_t divide_up(std::int64_t a, std::int64_t b) { return (a + b - 1) / b; }

}  // namespace bw::io
