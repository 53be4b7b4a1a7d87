#pragma once

#include <cstdint>

namespace bw::detail {

// Divides many numbers by the same one, with a multiplication each. It is exact for all of them.
class Divisor {
 public:
  explicit Divisor(std::uint32_t value = 1) : reciprocal_(UINT64_MAX / value) {}

  std::uint32_t quotient(std::uint32_t number) const {
    return static_cast<__uint128_t>(reciprocal_) * (std::uint64_t{number} + 1) >> 64;
  }
  bool divides(std::uint32_t number) const { return (reciprocal_ + 1) * number <= reciprocal_; }

 private:
  std::uint64_t reciprocal_;
};

}  // namespace bw::detail
