#include "io/reorder.hpp"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace bw::io {
namespace {

TEST(Unshuffle, InPlaceGivesWhatASecondBufferDoes) {
  std::mt19937 random(1);
  std::vector<std::size_t> sizes{0, 1, 7, 4095, 4096, 4097, 16'384, 32'768, 1 << 20};
  while (sizes.size() < 60) sizes.push_back(random() % 200'000);
  for (const std::size_t size : sizes) {
    for (const std::size_t element_bytes : {0, 1, 2, 3, 4, 8, 16}) {
      std::vector<std::byte> bytes(size);
      for (std::byte& one : bytes) one = static_cast<std::byte>(random());
      std::vector<std::byte> expected(size);
      unshuffle(bytes, element_bytes, expected);
      unshuffle_in_place(bytes, element_bytes);
      ASSERT_TRUE(bytes == expected) << size << " bytes in elements of " << element_bytes;
    }
  }
}

}  // namespace
}  // namespace bw::io
