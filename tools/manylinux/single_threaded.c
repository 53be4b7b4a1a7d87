// GCC 12's static C++ library reads this flag of glibc 2.32 in order to skip atomic operations.
// Zero is always safe.
__attribute__((visibility("hidden"))) char __libc_single_threaded = 0;
