#pragma once

namespace bw::io {

// The sanitizers make system calls of their own, so a build with one confines nothing.
#ifdef BLOCKWORK_SANITIZED
constexpr bool can_confine = false;
#else
constexpr bool can_confine = true;
#endif

// For a child that is about to parse a stranger's file with code that may be overrun. From now on
// it can compute, read files, and write to this one descriptor. It loses all memory that it shares
// with other processes, but for the mapping at `kept`. It cannot change a file, use the network,
// start a program, signal another process, or take more than a few gigabytes. A kernel without
// seccomp gives only the last of these.
void confine_to_reading(int output, const void* kept);

// For a child that lives long, since a connection or a lock must end when the parent closes it.
void close_all_but(int input, int output);

}  // namespace bw::io
