#include "layout/schedule.hpp"

#include <gmock/gmock.h>

#include <blockwork/errors.hpp>

namespace bw {
namespace {

auto is_refused_with(const char* words) {
  return testing::ThrowsMessage<BadInput>(testing::HasSubstr(words));
}

TEST(CheckSchedule, SuggestsOneThatMultipliesToTheCount) {
  EXPECT_NO_THROW(check_schedule({3, 4}, 12));
  EXPECT_NO_THROW(check_schedule({1}, 1));
  EXPECT_THAT([] { check_schedule({4, 4}, 256); }, is_refused_with("try 8,8,4"));
  EXPECT_THAT([] { check_schedule({0}, 22); }, is_refused_with("try 2,11"));
  // 641 * 6700417 wraps round to 1 in 32 bits.
  EXPECT_THAT([] { check_schedule({641, 6700417}, 1); }, is_refused_with("try 1"));
}

TEST(Stages, GatherAndSpreadInNarrowRounds) {
  const auto strides = [](const MergeChoice& choice, MergeKind kind) {
    std::vector<std::uint64_t> all;
    for (const Stage stage : stages_of(choice, kind, 60'000)) all.push_back(stage.stride);
    return all;
  };
  using testing::ElementsAre;
  EXPECT_THAT(strides({{16, 64, 64}, 2}, MergeKind::array),
              ElementsAre(1, 16, 16, 16, 1024, 65'536));
  EXPECT_THAT(strides({{256, 256}, 0}, MergeKind::scatter),
              ElementsAre(1, 256, 65'536, 1024, 16, 1));
}

}  // namespace
}  // namespace bw
