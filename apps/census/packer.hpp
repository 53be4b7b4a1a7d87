#pragma once

// Numbers in as few bytes as they need, for the two things that cross machines in bulk: runs and
// the catalog.

#include <blockwork/bytes.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/varint.hpp>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <utility>

namespace census {

inline constexpr std::size_t max_varint_bytes = 10;

class Packer {
 public:
  explicit Packer(std::size_t max_bytes) : buffer_(max_bytes), next_(buffer_.data()) {}

  void whole(std::uint64_t number) {
    bw::write_varint(number, [this](std::uint8_t byte) { *next_++ = std::byte{byte}; });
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
    if (!done() && *next_ < std::byte{0x80}) return static_cast<std::uint64_t>(*next_++);
    return bw::read_varint([this] { return *take(1); });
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
