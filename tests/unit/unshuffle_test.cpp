#include "io/unshuffle.hpp"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "unit/guarded_buffer.hpp"
#include "unit/instruction_sets.hpp"

namespace bw::io {
namespace {

std::vector<std::byte> by_definition(const std::vector<std::byte>& in, std::size_t element_bytes) {
  std::vector<std::byte> out = in;
  const std::size_t count = element_bytes > 0 ? in.size() / element_bytes : 0;
  for (std::size_t byte = 0; byte < element_bytes; ++byte) {
    for (std::size_t i = 0; i < count; ++i) out[i * element_bytes + byte] = in[byte * count + i];
  }
  return out;
}

TEST(Unshuffle, FollowsTheDefinitionInPlaceAndWithASecondBuffer) {
  std::mt19937 random(1);
  std::vector<std::size_t> sizes{0, 1, 7, 65'535, 65'536, 65'537, 262'144, 524'288, 1 << 20};
  while (sizes.size() < 30) sizes.push_back(random() % 1'600'000);
  for (const std::size_t size : sizes) {
    std::vector<std::byte> shuffled(size);
    for (std::byte& one : shuffled) one = static_cast<std::byte>(random());
    for (const std::size_t element_bytes : {0, 1, 2, 3, 4, 8, 16}) {
      const std::vector<std::byte> expected = by_definition(shuffled, element_bytes);
      for_each_instruction_set([&] {
        std::vector<std::byte> bytes(size);
        unshuffle(shuffled, element_bytes, bytes);
        EXPECT_TRUE(bytes == expected) << size << " bytes in elements of " << element_bytes;
        bytes = shuffled;
        unshuffle_in_place(bytes, element_bytes);
        EXPECT_TRUE(bytes == expected) << size << " bytes in elements of " << element_bytes;
      });
    }
  }
}

TEST(Unshuffle, FollowsTheDefinitionWhereItWritesPastTheCache) {
  std::mt19937 random(2);
  std::vector<std::byte> shuffled((1 << 20) + 72);
  for (std::byte& one : shuffled) one = static_cast<std::byte>(random());
  const GuardedBuffer pages(2 << 20);
  const std::span aligned = pages.last(2 << 20).first(shuffled.size());
  for (const std::size_t element_bytes : {2, 4, 8}) {
    const std::vector<std::byte> expected = by_definition(shuffled, element_bytes);
    for_each_instruction_set([&] {
      std::ranges::fill(aligned, std::byte());
      unshuffle(shuffled, element_bytes, aligned);
      EXPECT_TRUE(std::ranges::equal(aligned, expected)) << element_bytes;
    });
  }
}

}  // namespace
}  // namespace bw::io
