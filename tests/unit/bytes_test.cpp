#include <gtest/gtest.h>

#include <blockwork/bytes.hpp>
#include <string>
#include <thread>
#include <vector>

namespace bw {
namespace {

TEST(Bytes, ASliceSharesItsBufferAndOutlivesTheWhole) {
  Bytes whole = Bytes::copy_of("ocean eddies");
  const Bytes slice = whole.slice(6, 4);
  EXPECT_EQ(slice.data(), whole.data() + 6);
  whole = Bytes();
  EXPECT_EQ(slice.text(), "eddi");
}

TEST(Bytes, ComparesByContent) {
  EXPECT_EQ(Bytes::copy_of("xab").slice(1, 2), Bytes::copy_of("ab"));
  EXPECT_NE(Bytes::copy_of("ab"), Bytes::copy_of("ac"));
  EXPECT_EQ(Bytes(0), Bytes());
}

TEST(Bytes, ExtendingKeepsTheContentAndSeldomMovesIt) {
  Bytes bytes;
  std::string expected;
  int moves = 0;
  for (int i = 0; i < 10'000; ++i) {
    const std::byte* before = bytes.data();
    *bytes.extend(1) = static_cast<std::byte>(i);
    expected += static_cast<char>(i);
    moves += bytes.data() != before ? 1 : 0;
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(bytes.data()) % 16, 0U);
  }
  EXPECT_EQ(bytes.text(), expected);
  EXPECT_LE(moves, 15);
}

// Processor time, not wall time: the thread that drops it must not be the one to free its pages.
TEST(Bytes, AHugeBufferIsFreedOnAnotherThread) {
  const auto thread_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  };
  const auto time_to_drop = [&](std::size_t size) {
    Bytes bytes(size);
    std::memset(bytes.data(), 1, size);
    const double start = thread_time();
    bytes = {};
    return thread_time() - start;
  };
  const double for_a_large_one = time_to_drop(256 << 20);
  EXPECT_LT(time_to_drop(512 << 20), for_a_large_one);
}

TEST(Bytes, CopiesMayBeDroppedOnOtherThreads) {
  std::vector<std::jthread> threads;
  const Bytes bytes = Bytes::copy_of("shared");
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back([bytes] {
      for (int i = 0; i < 10'000; ++i) ASSERT_EQ(bytes.slice(1, 4).text(), "hare");
    });
  }
}

}  // namespace
}  // namespace bw
