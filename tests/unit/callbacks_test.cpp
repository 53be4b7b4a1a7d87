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

TEST(Callbacks, CombineMayHandBackTheEarlierValueToBeMoved) {
  EXPECT_EQ(folded_by([](Text&& a, Text&& b) -> Text&& { return std::move(a += b); }), "abc");
  EXPECT_EQ(folded_by([](Text& a, Text& b) -> Text&& { return std::move(a += b); }), "abc");
}

TEST(Callbacks, TheStandardExtremesSkipNanWhereverItStands) {
  for (std::size_t land = 0; land < 5; ++land) {
    std::vector<Bytes> values;
    for (const double value : {3.0, 9.0, 1.0, 4.0}) values.push_back(to_bytes(value));
    values.insert(values.begin() + land, to_bytes(std::nan("")));
    EXPECT_EQ(detail::fold<double>(values, std::ranges::max), 9);
    EXPECT_EQ(detail::fold<double>(values, std::ranges::min), 1);
    EXPECT_EQ(from_bytes<double>(detail::fold_arrays<double>(values, std::ranges::max)), 9);
  }
  const std::array all_land{to_bytes(NAN), to_bytes(NAN)};
  EXPECT_TRUE(std::isnan(detail::fold<float>(all_land, std::ranges::max)));
}

TEST(Callbacks, TheStandardExtremesRefuseAPairWithNan) {
  using Found = std::pair<double, int>;
  std::vector values{to_bytes(Found(1, 0)), to_bytes(Found(9, 1)), to_bytes(Found(9, 2))};
  EXPECT_EQ(detail::fold<Found>(values, std::ranges::max), Found(9, 2));
  values[1] = to_bytes(Found(NAN, 1));
  EXPECT_THROW(detail::fold<Found>(values, std::ranges::max), BadInput);
}

TEST(Callbacks, AMergedFromBeforeAScopeIsNotAssignedInsideIt) {
  const auto with_two_merges = [](const auto& declare) {
    Job<int> job(RunOptions(), {.blocks = 1});
    const auto merge = [&] { return job.merge([](int value) { return value; }, std::plus()); };
    Merged<int> first = merge();
    Merged<int> second = merge();
    declare(job, merge, first, second);
  };
  const auto always = [](const PlanContext&) { return true; };
  EXPECT_THROW(with_two_merges([](auto& job, auto& merge, auto& first, auto&) {
                 job.repeat(2, [&] { first = merge(); });
               }),
               BadInput);
  EXPECT_THROW(with_two_merges([](auto& job, auto&, auto& first, auto& second) {
                 job.repeat(2, [&] { std::swap(first, second); });
               }),
               BadInput);
  EXPECT_THROW(with_two_merges([&](auto& job, auto& merge, auto& first, auto&) {
                 job.when(always, [&] { first = merge(); });
               }),
               BadInput);
  EXPECT_NO_THROW(with_two_merges([](auto& job, auto& merge, auto& first, auto&) {
    first = merge();
    Merged<int> inner;
    job.repeat(2, [&] {
      inner = merge();
      inner = merge();
    });
    first = inner;
  }));
}

static_assert(!std::is_copy_constructible_v<Carried<int>> &&
                  !std::is_convertible_v<const Carried<int>&, Merged<int>>,
              "a copy would follow the updates of the original");
static_assert(!std::is_copy_constructible_v<Writer> && !std::is_copy_constructible_v<Reader>,
              "serialize(auto archive) would write to a copy");
static_assert(!std::is_reference_v<decltype(Result().get(Merged<Text>()))>,
              "what is read from a temporary Result must outlive it");

// The array that one block gives to a merge.
template <class Element>
Bytes filled_by(std::size_t count, const auto& fill) {
  Job<int> job(RunOptions(), {.blocks = 1});
  job.load([] { return 0; });
  job.merge_arrays<Element>(count, fill, std::plus());
  const MergedValues none;
  const Block block(job.decomposition(), BlockId(0), Round(1), PlanContext(none, 0));
  const detail::Plan& plan = detail::plan_of(job);
  return std::get<detail::Merge>(plan.steps.at(0)).value_of(plan.load(block).get(), block);
}

TEST(Callbacks, AFillIsGivenZerosEvenInABufferThatWasUsed) {
  for (const std::size_t count : {1, 37, 100'000}) {
    filled_by<int>(count, [](int&, auto bins) { std::ranges::fill(bins, 7); });
    const Bytes counted = filled_by<int>(count, [](int&, auto bins) { ++bins[0]; });
    std::vector<int> expected(count);
    expected[0] = 1;
    EXPECT_TRUE(std::ranges::equal(detail::elements_in<int>(counted), expected)) << count;
  }
}

TEST(Callbacks, ACombineThatBuildsItsResultInTheLaterValueIsRefused) {
  const std::array texts{to_bytes(Text("a")), to_bytes(Text("b"))};
  const auto fold = [&](auto combine) { return detail::fold_by<Text>(combine)(texts); };
  EXPECT_THROW(fold([](Text& a, Text& b) { b = a + b; }), std::logic_error);
  EXPECT_THROW(fold([](const auto& a, auto& b) { b = a + b; }), std::logic_error);
  EXPECT_THROW(fold([](Text& a, Text& b) { return b += a, a; }), std::logic_error);

  const std::array arrays{to_bytes(0, 1), to_bytes(0, 2)};
  EXPECT_THROW(detail::fold_arrays<int>(arrays, [](int& a, int& b) { b += a; }), std::logic_error);
}

TEST(Callbacks, ACombineMayUseUpALaterValueThatAddsNothing) {
  const std::array texts{to_bytes(Text("b")), to_bytes(Text("a"))};
  const auto greatest = [](Text& a, Text& b) { a = std::max(a, std::exchange(b, "")); };
  EXPECT_EQ(detail::fold_by<Text>(greatest)(texts), texts[0]);
  EXPECT_EQ(detail::fold_by<Text>([](Text&, Text&) {})(texts), texts[0]);
}

// Blocks could otherwise see different results of one merge.
TEST(Callbacks, OnlyStandardOperatorsOnNumbersAreTakenToBePure) {
  Job<int> job(RunOptions{}, Grid{.blocks = {2}});
  const auto number = [](int&) { return 1.0; };
  const auto was_pure = [&] {
    return std::get<detail::Merge>(detail::plan_of(job).steps.back()).hints.pure;
  };
  job.merge(number, std::plus());
  EXPECT_TRUE(was_pure());
  job.merge(number, [](double a, double b) { return std::rand() % 2 == 0 ? a : b; });
  EXPECT_FALSE(was_pure());
  job.merge([](int&) { return Text(); }, std::plus());
  EXPECT_FALSE(was_pure());
}

TEST(Callbacks, AJobLoadsOnceAndNotInALoop) {
  Job<int> job(RunOptions(), {.blocks = 2});
  const auto load = [&] { job.load([] { return 0; }); };
  job.repeat(2, [&] { EXPECT_THROW(load(), BadInput); });
  load();
  EXPECT_THROW(load(), BadInput);
}

TEST(Callbacks, AMergeOfAnotherJobIsNotTakenForThisOnes) {
  Job<int> first(RunOptions(), {.blocks = 2});
  Job<int> second(RunOptions(), {.blocks = 2});
  const auto theirs = first.merge([](int& state) { return state; }, std::plus());
  const auto ours = second.merge([](int& state) { return state; }, std::plus());
  const detail::Running running(detail::plan_of(second));
  MergedValues values;
  values.set(ours.index, to_bytes(7));
  EXPECT_EQ(values.get(ours), 7);
  EXPECT_THROW(values.get(theirs), std::logic_error);
}

// What block 0 of two sends in a redistribution.
std::vector<detail::RoutedMessage> routed_from(const auto& send) {
  Job<int> job(RunOptions(), {.blocks = 2});
  job.load([] { return 0; });
  job.redistribute<int>(send, [](int&, Inbox<int>&) {});
  const MergedValues none;
  const Block block(job.decomposition(), BlockId(0), Round(1), PlanContext(none, 0));
  const detail::Plan& plan = detail::plan_of(job);
  return std::get<detail::Route>(plan.steps.at(0)).send(plan.load(block).get(), block);
}

TEST(Callbacks, ARoutedOutboxMayBeTakenByValue) {
  EXPECT_EQ(routed_from([](int&, auto outbox) { outbox.send(BlockId(1), 7); }).size(), 1U);
}

TEST(Callbacks, ARoutedOutboxRefusesABlockThatDoesNotExist) {
  const auto send = [](int&, RoutedOutbox<int>& outbox) { outbox.send(BlockId(2), 7); };
  EXPECT_THROW(routed_from(send), std::invalid_argument);
}

}  // namespace
}  // namespace bw
