#pragma once

// Whole numbers in as few bits as they need. Each batch of them is stored less its least, so
// numbers that drift, such as those by which a table is sorted, take fewer bits than their range.

#include <array>
#include <blockwork/bytes.hpp>
#include <cstdint>

namespace bw::io {

struct PackedNumbers {
  static constexpr int max_width = 56;
  static constexpr std::size_t batch_size = 64;
  static constexpr std::size_t padding_bytes = 16;  // Reading may go so far past the last batch.
  using Batch = std::array<std::uint64_t, batch_size>;

  static PackedNumbers append(std::span<const std::uint64_t> numbers, Bytes& bits);

  // Reads the first batch, which has `count` numbers, and moves past it. Those are followed in
  // `out` by copies of the least, up to a multiple of 8, and it returns them all. Throws Malformed
  // if they do not lie within `bits`.
  std::span<std::uint64_t> take_batch(const Bytes& bits, std::size_t count, Batch& out);

  std::uint32_t offset = 0;  // into `bits`, in bytes
  std::uint8_t width = 0;    // of the greatest number. If that is 0, nothing is stored.
};

[[noreturn]] void refuse_damaged_rows();  // throws Malformed

}  // namespace bw::io
