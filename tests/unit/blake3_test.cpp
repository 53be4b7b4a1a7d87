#include "core/blake3.hpp"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <bit>
#include <blockwork/detail/simd.hpp>

namespace bw {
namespace {

// It is not aligned, as a part of a message may not be.
Bytes counting_bytes(std::size_t size) {
  const Bytes bytes(size + 1);
  for (std::size_t i = 0; i < size; ++i) bytes.data()[i + 1] = static_cast<std::byte>(i % 251);
  return bytes.slice(1, size);
}

std::string in_hex(Hash hash) {
  return fmt::format("{:02x}", fmt::join(std::bit_cast<std::array<std::uint8_t, 16>>(hash), ""));
}

// The values are those of the Python package blake3, which wraps the authors' implementation.
TEST(Blake3, AgreesWithTheReferenceInEveryInstructionSet) {
  const std::vector<std::pair<std::size_t, std::string>> expected{
      {0, "af1349b9f5f9a1a6a0404dea36dcc949"},       {65, "de1e5fa0be70df6d2be8fffd0e99ceaa"},
      {1024, "42214739f095a406f3fc83deb889744a"},    {1025, "d00278ae47eb27b34faecf67b4fe263f"},
      {16384, "f875d6646de28985646f34ee13be9a57"},   {22204, "a18c06d733e64ebc11ca5771cb81f46d"},
      {262144, "d57dc906e20d3fd326ffaa8553550048"},  {262145, "531c319935cf78f34869faebd865e574"},
      {1500001, "81c023a08d613d8dbba54c57952755c1"},
  };
  for (int set = 0; set <= static_cast<int>(detail::best_instruction_set()); ++set) {
    detail::instruction_set = static_cast<detail::InstructionSet>(set);
    for (const auto& [size, hash] : expected) {
      const Bytes bytes = counting_bytes(size);
      EXPECT_EQ(in_hex(blake3_of({bytes.data(), size})), hash) << size << " bytes, set " << set;
    }
  }
}

TEST(Blake3, NamesLargeBlobsButIsNotUsedInSeals) {
  const Bytes bytes = counting_bytes(16384);
  EXPECT_EQ(in_hex(hash_of(bytes)), "f875d6646de28985646f34ee13be9a57");
  EXPECT_EQ(in_hex(sha256_of(bytes)), "4348e3b98e8a327b34ced39c1da9e67c");
}

}  // namespace
}  // namespace bw
