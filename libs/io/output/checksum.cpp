#include "io/output/checksum.hpp"

#include <isa-l/crc64.h>

#include <array>
#include <bit>

namespace bw::io {
namespace {

// Arithmetic modulo the polynomial of a reflected CRC, whose highest bit is the constant term.
class Modulus {
 public:
  explicit constexpr Modulus(std::uint64_t polynomial) : polynomial_(polynomial) {
    std::uint64_t factor = std::uint64_t{1} << (63 - 8);  // x^8, which is one byte
    for (std::uint64_t& entry : factors_) {
      entry = factor;
      factor = multiply(factor, factor);
    }
  }

  // What a CRC contributes to that of a longer run, in which so many bytes follow its own.
  std::uint64_t shift(std::uint64_t crc, std::uint64_t bytes) const {
    for (; bytes != 0 && crc != 0; bytes &= bytes - 1) {
      crc = multiply(crc, factors_[std::countr_zero(bytes)]);
    }
    return crc;
  }

 private:
  constexpr std::uint64_t multiply(std::uint64_t one, std::uint64_t other) const {
    std::uint64_t product = 0;
    for (; one != 0; one <<= 1) {
      product ^= other & (0 - (one >> 63));
      other = (other >> 1) ^ (polynomial_ & (0 - (other & 1)));
    }
    return product;
  }

  std::uint64_t polynomial_;
  std::array<std::uint64_t, 64> factors_{};  // for 1, 2, 4, ... bytes
};

constexpr Modulus ecma(0xc96c5795d7870f42);
constexpr Modulus jones(0x95ac9329ac4bc9b5);

constexpr std::size_t stride_bytes = 128 << 10;  // so that the second CRC reads from the cache

// ISA-L multiplies without carries on any processor with SSE4, although some lack that instruction,
// as do virtual machines of the level x86-64-v2.
bool needs_plain_crcs() {
#ifdef __x86_64__
  return !__builtin_cpu_supports("pclmul");
#else
  return false;
#endif
}

}  // namespace

void Checksum::append(const Checksum& next) {
  size += next.size;
  crcs.high = ecma.shift(crcs.high, next.size) ^ next.crcs.high;
  crcs.low = jones.shift(crcs.low, next.size) ^ next.crcs.low;
}

void Checksum::append_bytes(std::string_view data) {
  const auto ecma_crc = needs_plain_crcs() ? crc64_ecma_refl_base : crc64_ecma_refl;
  const auto jones_crc = needs_plain_crcs() ? crc64_jones_refl_base : crc64_jones_refl;
  size += data.size();
  for (std::size_t at = 0; at < data.size(); at += stride_bytes) {
    const auto* const bytes = reinterpret_cast<const unsigned char*>(data.data() + at);
    const std::size_t count = std::min(stride_bytes, data.size() - at);
    crcs.high = ecma_crc(crcs.high, bytes, count);
    crcs.low = jones_crc(crcs.low, bytes, count);
  }
}

Checksum checksum_of(std::string_view data) {
  Checksum sum;
  sum.append_bytes(data);
  return sum;
}

}  // namespace bw::io
