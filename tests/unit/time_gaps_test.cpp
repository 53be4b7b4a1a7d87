#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <blockwork/io/calendar.hpp>
#include <cmath>
#include <numeric>

namespace bw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::int64_t> gaps_after_steps(const std::vector<double>& steps) {
  std::vector<double> times(steps.size() + 1);
  std::partial_sum(steps.begin(), steps.end(), times.begin() + 1);
  return gaps_in_time(times, "days since 2000-01-01");
}

TEST(TimeGaps, AreStepsOfOverFiveTimesTheMedianBeforeThem) {
  EXPECT_THAT(gaps_after_steps({1, 1, 5, 1, 5.1, 1}), ElementsAre(5));
  EXPECT_THAT(gaps_after_steps({0.1, 0.1, 0.1, 0.5}), IsEmpty());
  EXPECT_THAT(gaps_after_steps({1, 3, 10}), IsEmpty());
  EXPECT_THAT(gaps_after_steps({1, 3, 11}), ElementsAre(3));
  EXPECT_THAT(gaps_after_steps({300, 1, 1}), IsEmpty());
  EXPECT_THAT(gaps_after_steps({-1, -1, -9}), ElementsAre(3));
}

TEST(TimeGaps, FollowAChangeOfTheIntervalWithinFiveSteps) {
  std::vector<double> steps(20, 1);
  steps.insert(steps.end(), 20, 30);
  EXPECT_THAT(gaps_after_steps(steps), ElementsAre(21, 22, 23, 24, 25));
}

TEST(TimeGaps, PassOverStepsThatAreNoDurations) {
  EXPECT_THAT(gaps_after_steps({0, 0, 1, 0, 1, 1, -20, 1}), IsEmpty());
  EXPECT_THAT(gaps_in_time(std::vector<double>{0, 1, NAN, 50, 51, 99}, ""), ElementsAre(5));
  const std::vector<double> dates{20200130, 20200131, 20200201};
  EXPECT_THAT(gaps_in_time(dates, ""), IsEmpty());
  EXPECT_THAT(gaps_in_time(dates, "day as %Y%m%d.%f"), IsEmpty());
  EXPECT_THAT(gaps_in_time(dates, "seconds"), ElementsAre(2));
  EXPECT_THAT(gaps_in_time({}, ""), IsEmpty());
}

TEST(TimeGaps, AreNotLookedForInNumbersThatSpellDates) {
  const std::vector<std::vector<double>> spellings{{200011, 200012, 200101},
                                                   {2001364, 2001365, 2002001},
                                                   {20200130, 20200131, 20200201},
                                                   {2000010112, 2000010118, 2000010200},
                                                   {200001010030, 200001010040, 200001010200}};
  for (const std::vector<double>& dates : spellings) {
    for (const char* units : {"", "yyyymmdd"}) EXPECT_THAT(gaps_in_time(dates, units), IsEmpty());
    EXPECT_THAT(gaps_in_time(dates, "hours since 1900-01-01"), ElementsAre(2));
  }
  EXPECT_THAT(gaps_in_time(std::vector<double>{1.7e9, 1.7e9 + 60, 1.8e9}, ""), ElementsAre(2));
}

}  // namespace
}  // namespace bw
