#pragma once

// Put before a function, this compiles it once for each width of vector, and picks a version when
// the program starts. With -ffp-contract=off every version gives the same bits. The thread
// sanitizer cannot run the code that picks one.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define BW_KERNEL __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define BW_KERNEL
#endif
