#pragma once

// Numbers in as few bytes as they need, for the two things that cross machines in bulk: runs and
// the catalog.

#include <blockwork/bytes.hpp>
#include <blockwork/errors.hpp>
#include <concepts>
#include <cstdint>

namespace census {

inline constexpr std::size_t max_varint_bytes = 10;

class Packer {
 public:
  explicit Packer(std::size_t most_bytes) : buffer_(most_bytes), next_(buffer_.data()) {}

  void whole(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7) *next_++ = static_cast<std::byte>(number | 0x80);
    *next_++ = static_cast<std::byte>(number);
  }
  void real(std::floating_point auto number) {
    std::memcpy(next_, &number, sizeof number);
    next_ += sizeof number;
  }

  bw::Bytes bytes() const {
    return bw::Bytes::copy_of(buffer_.text().substr(0, next_ - buffer_.data()));
  }

 private:
  bw::Bytes buffer_;
  std::byte* next_;
};

class Unpacker {
 public:
  explicit Unpacker(const bw::Bytes& bytes) : next_(bytes.data()), end_(next_ + bytes.size()) {}

  bool done() const { return next_ == end_; }

  std::uint64_t whole() {
    std::uint64_t number = 0;
    for (int shift = 0;; shift += 7) {
      const auto byte = static_cast<std::uint64_t>(*take(1));
      number |= (byte & 0x7f) << (shift & 63);
      if (byte < 0x80) return number;
    }
  }
  template <std::floating_point Real>
  Real real() {
    Real number = 0;
    std::memcpy(&number, take(sizeof number), sizeof number);
    return number;
  }

 private:
  const std::byte* take(std::ptrdiff_t bytes) {
    if (end_ - next_ < bytes) throw bw::Malformed("the bytes end in the middle of a number");
    return std::exchange(next_, next_ + bytes);
  }

  const std::byte* next_;
  const std::byte* end_;
};

}  // namespace census
