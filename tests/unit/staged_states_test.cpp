#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "runtime/machine/staging_area.hpp"

namespace bw {
namespace {

constexpr std::size_t megabyte = 1 << 20;

// Plays both sides. Nothing if there is no room.
std::optional<Bytes> pass(StagingArea& area, std::size_t bytes, char fill) {
  const std::optional<Bytes> state = area.reserve(bytes);
  if (!state) return std::nullopt;
  std::memset(state->data(), fill, bytes);
  return area.take(area.publish(*state).value());
}

bool is_all(const Bytes& bytes, char fill) {
  return bytes.text().find_first_not_of(fill) == std::string_view::npos;
}

TEST(StagingArea, NoStateChangesWhileTheNodeHoldsIt) {
  StagingArea area(2 * StagingArea::resident_bytes);
  std::mt19937 random(1);
  std::deque<std::pair<Bytes, char>> held;
  int refusals = 0;
  for (int i = 0; i < 600; ++i) {
    const char fill = static_cast<char>(1 + i % 100);
    const std::optional<Bytes> state = pass(area, 1 + random() % (4096 << random() % 12), fill);
    if (state) held.emplace_back(*state, fill);
    refusals += state ? 0 : 1;
    for (auto drops = state ? random() % 2 : 8; drops > 0 && !held.empty(); --drops) {
      const auto dropped = held.begin() + random() % std::min<std::size_t>(held.size(), 3);
      ASSERT_TRUE(is_all(dropped->first, dropped->second));
      held.erase(dropped);
    }
  }
  EXPECT_GT(refusals, 0);
  EXPECT_LT(refusals, 200);
}

TEST(StagingArea, ALargeStateGivesItsPagesBack) {
  StagingArea area(64 * megabyte);
  EXPECT_FALSE(area.reserve(64 * megabyte));
  std::byte* data = pass(area, 60 * megabyte, 'x').value().data();
  const std::size_t page = sysconf(_SC_PAGESIZE);
  std::vector<unsigned char> present(64 * megabyte / page);
  ASSERT_EQ(
      mincore(data - reinterpret_cast<std::uintptr_t>(data) % page, 64 * megabyte, present.data()),
      0);
  EXPECT_LE(std::ranges::count(present, 1) * page, StagingArea::resident_bytes);
  EXPECT_TRUE(area.reserve(60 * megabyte));
}

TEST(StagingArea, AWorkerThatDiesInTheMiddleOfAStateLeavesTheOneBeforeWhole) {
  auto area = std::make_unique<StagingArea>(8 * megabyte);
  const SharedArray<StagingArea::Extent> told(1);
  const pid_t worker = spawn({}, [&] {
    const Bytes first = area->reserve(megabyte).value();
    std::memset(first.data(), 'a', megabyte);
    told[0] = area->publish(first).value();
    std::memset(area->reserve(megabyte).value().data(), 'b', megabyte / 2);
    raise(SIGKILL);
  });
  waitpid(worker, nullptr, 0);
  const Bytes state = area->take(told[0]);
  area.reset();
  EXPECT_EQ(state.size(), megabyte);
  EXPECT_TRUE(is_all(state, 'a'));
}

TEST(StagingArea, OnlyWhatWasReservedIsPublishedAndOnlyWhatIsInsideIsTaken) {
  StagingArea area(megabyte);
  ASSERT_TRUE(area.reserve(100));
  EXPECT_FALSE(area.publish(Bytes(100)));
  EXPECT_THROW(area.take({0, megabyte}), Malformed);
  EXPECT_THROW(area.take({UINT64_MAX - 4095, 8192}), Malformed);
  EXPECT_FALSE(StagingArea(SIZE_MAX / 2).reserve(100));
}

}  // namespace
}  // namespace bw
