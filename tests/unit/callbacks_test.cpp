// Every way of writing a callback that compiles must also have its effect.

#include <gtest/gtest.h>

#include <blockwork/job.hpp>
#include <string>

namespace bw {
namespace {

using Text = std::string;

Text folded_by(const auto& combine) {
  const std::array values{to_bytes(Text("a")), to_bytes(Text("b")), to_bytes(Text("c"))};
  return detail::fold<Text>(values, combine);
}

TEST(Callbacks, CombineMayReturnItsResultHoweverItTakesItsArguments) {
  EXPECT_EQ(folded_by(std::plus()), "abc");
  EXPECT_EQ(folded_by([](const Text& a, const Text& b) { return a + b; }), "abc");
  EXPECT_EQ(folded_by([](auto& a, auto& b) { return a + b; }), "abc");
  EXPECT_EQ(folded_by([](Text& a, const Text& b) { return a + b; }), "abc");
  EXPECT_EQ(folded_by([](Text& a, Text& b) -> Text& { return a < b ? b : a; }), "c");
}

TEST(Callbacks, CombineMayUpdateTheEarlierValue) {
  EXPECT_EQ(folded_by([](Text& a, const Text& b) { a += b; }), "abc");
  EXPECT_EQ(folded_by([](Text& a, Text&& b) { a += b; }), "abc");
  EXPECT_EQ(folded_by([](auto& a, auto& b) { a += b; }), "abc");
  EXPECT_EQ(folded_by([](Text& a, Text& b) -> Text& { return a += b; }), "abc");
}

// What block 0 of two sends in a redistribution.
std::vector<detail::Parcel> parcels_from(const auto& send) {
  Job<int> job(RunOptions(), {.blocks = 2});
  job.load([] { return 0; });
  job.redistribute<int>(send, [](int&, Inbox<int>&) {});
  const MergedValues none;
  const Block block(job.decomposition(), BlockId(0), Round(1), Moment(none, 0));
  const detail::Plan& plan = job.plan();
  return std::get<detail::Route>(plan.steps.at(0)).send(plan.load(block).get(), block);
}

TEST(Callbacks, APostboxMayBeTakenByValue) {
  EXPECT_EQ(parcels_from([](int&, auto postbox) { postbox.send(BlockId(1), 7); }).size(), 1U);
}

TEST(Callbacks, APostboxRefusesABlockThatDoesNotExist) {
  const auto send = [](int&, Postbox<int>& postbox) { postbox.send(BlockId(2), 7); };
  EXPECT_THROW(parcels_from(send), std::invalid_argument);
}

}  // namespace
}  // namespace bw
