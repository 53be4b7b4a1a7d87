#include "io/output/direct_file.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "storage_rig.hpp"

namespace bw::io {
namespace {

// A buffer that is not aligned makes the kernel refuse a direct write.
TEST(DirectFile, WritesAnyRangesInAnyOrderFromAnyBuffer) {
  std::mt19937 random(1);
  std::string text;
  std::vector<std::pair<std::size_t, std::size_t>> ranges;
  for (const std::size_t size : {4096, 0, 8192, 1, 4094, 2, 4095, 70'001, 5000, 12'288, 300'000}) {
    ranges.emplace_back(text.size(), size);
    std::generate_n(std::back_inserter(text), size, [&] { return static_cast<char>(random()); });
  }
  for (const bool is_aligned : {true, false}) {
    const storage_rig::Scratch scratch;
    const Destination destination(scratch / "table.csv");
    const OpenFile file(destination, destination.path(), O_WRONLY | O_CREAT);
    const DirectFile direct(file);
    std::ranges::shuffle(ranges, random);
    for (const auto& [offset, size] : ranges) {
      std::vector<char> room(size + page_bytes);
      const std::span<char> data = align_for_direct(room, offset + (is_aligned ? 0 : 1), size);
      text.copy(data.data(), size, offset);
      direct.write(offset, {data.data(), size});
    }
    file.sync();
    std::ifstream written(destination.path());
    EXPECT_TRUE(std::string(std::istreambuf_iterator(written), {}) == text);
  }
}

}  // namespace
}  // namespace bw::io
