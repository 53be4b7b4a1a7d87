#include "base/require.hpp"

#include <cstdio>
#include <cstdlib>

namespace bw {

void invariant_broken(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "blockwork: internal error at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace bw
