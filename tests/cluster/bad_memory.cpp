// Preloaded into a job by test_security.py. Each node damages one bit of the first large message
// that it sends, before that is encrypted, as bad memory would.

#include <dlfcn.h>
#include <pthread.h>

#include <cstddef>
#include <string>

namespace {

int forks_deep = 0;  // a launcher forks nodes, which fork workers
[[maybe_unused]] const int registered = pthread_atfork(nullptr, nullptr, [] { ++forks_deep; });

}  // namespace

extern "C" int SSL_write_ex(void* ssl, const void* plain, std::size_t size, std::size_t* written) {
  static const auto next = reinterpret_cast<decltype(&SSL_write_ex)>(dlsym(RTLD_NEXT, __func__));
  static int full_records = 0;
  if (forks_deep != 1 || size < (16 << 10) || ++full_records != 3) {
    return next(ssl, plain, size, written);
  }
  std::string damaged(static_cast<const char*>(plain), size);
  damaged[size / 2] ^= 1;
  return next(ssl, damaged.data(), size, written);
}
