#include "io/file_mapping.hpp"

#include <gtest/gtest.h>

#include <blockwork/detail/worker_context.hpp>
#include <fstream>
#include <random>

#include "unit/storage_rig.hpp"

namespace bw::io {
namespace {

TEST(FileMapping, PreparesEachByteOnceInWhateverOrderItIsAskedFor) {
  constexpr std::int64_t size = 50'000;
  const storage_rig::Scratch scratch;
  std::ofstream(scratch / "cells") << std::string(100 + size, 'x');
  std::mt19937 random(1);
  for (int trial = 0; trial < 50; ++trial) {
    const auto mapping = FileMapping::map(InputFile::open(scratch / "cells"), 100, size);
    const std::int64_t before = detail::input_counters().bytes_mapped;
    std::vector<bool> asked(size);
    for (int request = 0; request < 30; ++request) {
      const auto offset = static_cast<std::int64_t>(random() % 100 * 500);
      const auto bytes = std::min(static_cast<std::int64_t>(random() % 9 * 500), size - offset);
      ASSERT_TRUE(mapping->prepare(offset, bytes));
      std::fill_n(asked.begin() + offset, bytes, true);
      ASSERT_EQ(detail::input_counters().bytes_mapped - before,
                std::count(asked.begin(), asked.end(), true));
    }
  }
}

TEST(FileMapping, SaysEachTimeThatAPageCannotBeRead) {
  const storage_rig::Scratch scratch;
  std::ofstream(scratch / "cells") << std::string(500'000, 'x');
  const auto mapping = FileMapping::map(InputFile::open(scratch / "cells"), 0, 500'000);
  std::filesystem::resize_file(scratch / "cells", 100'000);
  EXPECT_FALSE(mapping->prepare(0, 500'000));
  EXPECT_FALSE(mapping->prepare(300'000, 1));
  ASSERT_TRUE(mapping->prepare(0, 100'000));
  EXPECT_EQ(mapping->data()[99'999], std::byte{'x'});
}

}  // namespace
}  // namespace bw::io
