#pragma once

#include <unistd.h>

#include <cerrno>
#include <utility>

namespace bw {

// Owns a file descriptor. Closing it leaves errno as it was.
class Fd {
 public:
  explicit Fd(int number = -1) : number_(number) {}
  Fd(Fd&& other) noexcept : number_(other.release()) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Fd() {
    const int reason = errno;
    if (number_ >= 0) ::close(number_);
    errno = reason;
  }

  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_;
};

}  // namespace bw
