#include "protocol/lineage.hpp"

#include <gtest/gtest.h>

#include "protocol/record.hpp"

namespace bw {
namespace {

// Each letter is a save, by the coordinator of that name.
Lineage lineage_of(std::string_view saves) {
  Lineage lineage;
  for (const char coordinator : saves) lineage.add_save(coordinator);
  return lineage;
}

bool extends(std::string_view later, std::string_view earlier) {
  return lineage_of(later).extends(lineage_of(earlier));
}

TEST(Lineage, ExtendsEachOfItsOwnEarlierStates) {
  const std::string_view saves = "aabbbacc";
  for (std::size_t count = 0; count <= saves.size(); ++count)
    EXPECT_TRUE(extends(saves, saves.substr(0, count))) << count;
}

TEST(Lineage, AnotherHistoryIsToldApartHoweverLongItGrows) {
  EXPECT_FALSE(extends("aa", "aaa"));
  EXPECT_FALSE(extends("aab", "aaa"));
  EXPECT_FALSE(extends("aabbbb", "aaa"));
  EXPECT_FALSE(extends("cccd", "a"));
}

TEST(Lineage, AMachineThatWasAwayForAllOfTheTermsMayReturn) {
  Lineage later = lineage_of("aa");
  for (std::size_t i = 0; i < 2 * Lineage::max_terms; ++i) later.add_save(1000 + i);
  EXPECT_EQ(later.terms.size(), Lineage::max_terms);
  EXPECT_TRUE(later.extends(lineage_of("a")));
}

TEST(Lineage, AResultCountsThoughTheJobHasNoCommit) {
  const Record done{
      .version = 3, .outcome = Outcome{OutcomeKind::done}, .lineage = lineage_of("a")};
  EXPECT_FALSE(can_follow({.version = 9}, done));
  EXPECT_TRUE(can_follow(
      {.version = 9, .start_over = StartOver::on_machines_left, .lineage = done.lineage}, done));
}

}  // namespace
}  // namespace bw
