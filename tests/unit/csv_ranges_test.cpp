#include <gtest/gtest.h>

#include <cstring>

#include "io/output/csv_chunks.hpp"

namespace bw::io {
namespace {

TEST(CsvRanges, TheLargestObjectHasFewEnoughPartsOfAllowedSizes) {
  constexpr std::int64_t max_object_bytes = std::int64_t{5} << 40;
  const std::int64_t last = csv_ranges.chunk_at(max_object_bytes - 1);
  ASSERT_LT(last, 10'000);
  for (std::int64_t range = 0; range <= last; ++range) {
    const std::int64_t begin = csv_ranges.begin_of(range);
    const std::int64_t end = csv_ranges.end_of(range);
    ASSERT_GE(end - begin, 5 << 20);
    ASSERT_LE(end - begin, std::max(Draft::range_bytes, begin / 500));
    ASSERT_LE(end - begin, std::int64_t{5} << 30);
    ASSERT_EQ(csv_ranges.chunk_at(begin), range);
    ASSERT_EQ(csv_ranges.chunk_at(end - 1), range);
  }
}

TEST(CsvRanges, TextIsCutWhereRangesGrow) {
  const std::string text = "abcdefghijklmnopqrstuvwxyz";
  const Unpack copy = [](const Bytes& packed, std::span<std::byte> out) {
    std::memcpy(out.data(), packed.data(), out.size());
  };
  std::vector<std::string> ranges;
  for (const RowSlice& slice : slices_of({26, {Bytes::copy_of(text)}}, 1, {3, 2})) {
    std::string& range =
        ranges.emplace_back(slice.cuts.end_of(slice.chunk) - slice.cuts.begin_of(slice.chunk), '.');
    fill_chunk({&slice, 1}, 0, 1, copy, reinterpret_cast<std::byte*>(range.data()));
  }
  EXPECT_EQ(ranges, (std::vector<std::string>{".ab", "cde", "fghijk", "lmnopq", "rstuvwxyz..."}));
}

}  // namespace
}  // namespace bw::io
