#pragma once

// A small library that tells a Python worker which files compiled code and other programs open for
// its callbacks. Programs get it by LD_PRELOAD, and the worker's own libraries by redirect.cpp.
// Unlike ptrace or seccomp, that needs no privilege and takes none away. It never changes what a
// call does, and whatever fails here is passed over. blockwork/_open_log.py reads the log.

#include <span>

namespace bw::open_log {

// A function of the C library that this library stands in for.
struct Hook {
  const char* name;
  void* ours;
  void* real = nullptr;  // found at the first use
};

std::span<Hook> hooks();

// `text` is the log's descriptor in /proc, a space, and what that links to. Without one, the hooks
// only pass each call on.
void use_log(const char* text);

// The loader opens libraries by itself, which no hook sees.
void note_library(const char* path);

// What the program itself would get by this name. It finds this library only if that is preloaded.
void* programs_symbol(const char* name);

}  // namespace bw::open_log
