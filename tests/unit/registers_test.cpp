// What machines agree on before a job begins: registers, and the two things that are built on them.

#include "storage/ledger/registers.hpp"

#include <fmt/format.h>

#include <future>

#include "launcher/resources.hpp"
#include "launcher/shared_work.hpp"
#include "ledger_kinds.hpp"

namespace bw::storage_rig {
namespace {

using storage::Durable;
using storage::open_registers;

class RegistersContract : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Each, RegistersContract, testing::ValuesIn(LedgerOfKind::all),
                         [](const auto& kind) { return kind.param; });

TEST_P(RegistersContract, AllWhoProposeLearnTheSameValue) {
  const LedgerOfKind kind(GetParam());
  if (kind.is_missing()) GTEST_SKIP() << "there is no S3 server";
  const LedgerPlace& place = kind.place;
  const auto until_answered = [&](auto call) {
    const auto registers = open_registers(place);
    std::optional<Bytes> answer;
    BW_REQUIRE(eventually([&] { return (answer = call(*registers)).has_value(); }));
    return *answer;
  };
  const auto read = [](storage::Registers& registers) { return registers.read("name"); };
  EXPECT_TRUE(until_answered(read).empty());
  std::vector<std::future<Bytes>> answers;
  for (int i = 0; i < 8; ++i) {
    answers.push_back(std::async(std::launch::async, until_answered, [i](auto& registers) {
      return registers.propose("name", random_bytes(i, 1000), i % 2 ? Durable::yes : Durable::no);
    }));
  }
  const Bytes first = answers[0].get();
  EXPECT_EQ(first.size(), 1000);
  for (int i = 1; i < 8; ++i) EXPECT_TRUE(answers[i].get() == first);
  EXPECT_TRUE(until_answered(read) == first);

  const auto registers = open_registers(place);
  EXPECT_FALSE(registers->glance("name"));
  for (const int count : {1, 2}) {
    EXPECT_TRUE(eventually([&] {
      registers->overwrite("name", to_bytes(count));
      return registers->glance("name") == to_bytes(count);
    }));
  }
  EXPECT_TRUE(until_answered(read) == first);
}

class Sharing : public testing::Test {
 protected:
  static constexpr std::size_t parts = 6;
  static constexpr SharedWork::Timeouts patient{.takeover = 1h, .max_age = 1h};

  // Returns how many parts this machine computed.
  int run(
      const std::string& machine, SharedWork::Timeouts timeouts = patient,
      const std::function<void()>& before_each = [] {}) {
    int computed = 0;
    const ComputePart compute = [&](std::size_t part) {
      before_each();
      ++computed;
      return to_bytes(part);
    };
    const std::vector<Bytes> results =
        SharedWork(*open_registers(place), machine, compute, timeouts).run(to_bytes(1), parts);
    EXPECT_EQ(results.size(), parts);
    for (std::size_t part = 0; part < parts; ++part) EXPECT_TRUE(results[part] == to_bytes(part));
    return computed;
  }

  Scratch scratch;
  LedgerPlace place{.dir = scratch / "ledger"};
};

TEST_F(Sharing, EachPartIsComputedOnce) {
  std::vector<std::future<int>> machines;
  for (int i = 0; i < 8; ++i) {
    machines.push_back(
        std::async(std::launch::async, [=, this] { return run(fmt::format("m{}", i)); }));
  }
  int computed = 0;
  for (std::future<int>& machine : machines) computed += machine.get();
  EXPECT_EQ(computed, parts);
}

TEST_F(Sharing, ThePartOfADeadMachineIsTakenOver) {
  struct Death {};
  EXPECT_THROW(run("ash", patient, [] { throw Death(); }), Death);
  EXPECT_EQ(run("birch", {.takeover = 1ms, .max_age = 1h}), parts);
  EXPECT_EQ(run("cedar"), 0);
}

TEST_F(Sharing, AFailureOnOneMachineIsNeitherWaitedForNorPassedOn) {
  EXPECT_THROW(run("ash", patient, [] { throw BadInput("not mounted"); }), BadInput);
  EXPECT_EQ(run("birch"), parts);
  EXPECT_EQ(run("cedar"), 1);
}

TEST_F(Sharing, NothingIsTakenFromAnEarlierLaunchOrFromLongAgo) {
  EXPECT_EQ(run("ash"), parts);
  EXPECT_EQ(run("birch"), 0);
  EXPECT_EQ(run("birch"), parts);
  EXPECT_EQ(run("ash"), 0);
  EXPECT_EQ(run("cedar", {.takeover = 1h, .max_age = 0ms}), parts);
}

TEST_F(Sharing, GoesOnWithoutTheLedger) {
  place.dir = "/proc/absent";
  EXPECT_EQ(run("ash"), parts);
}

TEST(AgreedResources, AreThoseOfTheFirstUnlessItComesBackChangedBeforeTheJobBegins) {
  const Scratch scratch;
  const auto registers = open_registers({.dir = scratch / "ledger"});
  bool has_begun = false;
  const auto memory = [&](const std::string& machine, std::uint64_t own) {
    return agree_on_resources(*registers, machine, {3, 2, own}, [&] { return has_begun; })
        .value()
        .memory_bytes;
  };
  EXPECT_EQ(memory("ash", 1), 1);
  EXPECT_EQ(memory("birch", 2), 1);
  EXPECT_EQ(memory("birch", 2), 1);
  EXPECT_EQ(memory("birch", 8), 8);
  EXPECT_EQ(memory("ash", 9), 8);
  has_begun = true;
  EXPECT_EQ(memory("ash", 5), 8);
  EXPECT_EQ(memory("cedar", 3), 8);
}

}  // namespace
}  // namespace bw::storage_rig
