#include "protocol/coordinator/standing.hpp"

#include <gtest/gtest.h>

#include <blockwork/serialize.hpp>

#include "protocol/coordinator/blame.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;
using Kind = Incident::Kind;

Incident at(Kind kind, const char* machine, std::uint32_t block, std::uint64_t round = 3,
            std::uint32_t step = 0) {
  return {kind, machine, CallSite{BlockId(block), Round(round), step}};
}
Incident loss(const char* machine) { return {Kind::lost, machine}; }

Health after(const std::vector<Incident>& incidents) {
  Health health;
  for (const Incident& incident : incidents) health.add(incident);
  return health;
}

TEST(Quarantine, LastsLongerEachTime) {
  const struct {
    const char* name;
    std::vector<Incident> incidents;
    std::uint32_t seconds;
    Duration probation;
  } cases[] = {
      {"one loss is forgiven", {loss("a")}, 0, 0s},
      {"two are not", {loss("a"), loss("a")}, 10, 0s},
      {"three", std::vector(3, loss("a")), 20, 0s},
      {"four", std::vector(4, loss("a")), 40, 1s},
      {"very many", std::vector(100, loss("a")), 7200, 1min},
      {"those of others do not count", {loss("b"), loss("a")}, 0, 0s},
      {"a crash", {at(Kind::crashed, "a", 1)}, 30, 0s},
      {"two exceptions", {at(Kind::threw, "a", 1), at(Kind::threw, "a", 2)}, 60, 0s},
      {"a hang", {at(Kind::hung, "a", 1)}, 300, 0s},
      {"a loss after a hang", {at(Kind::hung, "a", 1), loss("a")}, 600, 0s},
  };
  for (const auto& one : cases) {
    const Health health = after(one.incidents);
    EXPECT_EQ(health.of("a").quarantine_seconds, one.seconds) << one.name;
    EXPECT_EQ(health.of("a").quarantined, one.seconds > 0) << one.name;
    EXPECT_EQ(Standings().of("a", health, 0s).probation, one.probation) << one.name;
  }
}

TEST(Standing, ThreeSilencesAreExcusedIfTheSameNodeComesBack) {
  Health health;
  for (const std::uint32_t seconds : {0, 0, 0, 10, 20, 40}) {
    health.add({Kind::silent, "a"});
    health.on_admission("a", /*is_same_node=*/true);
    EXPECT_EQ(std::get<0>(Standings().of("a", health, 0s).demerits), seconds);
    EXPECT_EQ(health.of("a").is_flapping(), seconds > 0);
  }
}

TEST(Standing, ASilenceIsALossIfANewNodeComesBack) {
  Health health;
  for (const std::uint32_t seconds : {0, 10, 20, 40, 80}) {
    health.add({Kind::silent, "a"});
    health.on_admission("a", /*is_same_node=*/false);
    EXPECT_EQ(health.of("a").quarantine_seconds, seconds);
  }
}

TEST(Standing, AnExcusedSilenceLeavesAQuarantineAsItIs) {
  const Health health = after({at(Kind::crashed, "a", 1), {Kind::silent, "a"}});
  EXPECT_EQ(health.of("a").quarantine_seconds, 30);
  EXPECT_EQ(health.of("a").last.kind, Kind::crashed);
}

TEST(Standing, AMachineThatIsCutOffIsAvoidedForLongerEachTime) {
  using Replicas = Standing::Replicas;
  Standings standings;
  Time now{};
  for (const Duration length : {5s, 10s, 20s}) {
    standings.add({Kind::cut_off, "a"}, now);
    standings.add({Kind::cut_off, "a"}, now + 1s);  // the same trouble
    now += length;
    const Standing before = standings.of("a", {}, now - 1ms);
    EXPECT_EQ(before.replicas, length == 20s ? Replicas::none : Replicas::if_no_other);
    EXPECT_GT(before.demerits, Standing().demerits);
    EXPECT_EQ(standings.of("a", {}, now).replicas, Replicas::welcome);
    EXPECT_GT(standings.of("a", {}, now).demerits, Standing().demerits);  // until a round ends
    standings.on_round(Round(length / 1s), now);
    EXPECT_EQ(standings.of("a", {}, now).demerits, Standing().demerits);
  }
}

TEST(Standing, ADiskThatHasOftenFailedStillTakesReplicasIfNoOtherCan) {
  Standings standings;
  for (const Time now : {0s, 5s, 15s, 35s}) {
    standings.add({Kind::store_full, "a"}, now);
    EXPECT_EQ(standings.of("a", {}, now).replicas, Standing::Replicas::if_no_other);
  }
}

TEST(Standing, AStarvedMachineTakesReplicasButNoBlocksForAMinute) {
  Standings standings;
  standings.add({Kind::starved, "a"}, 0s);
  EXPECT_EQ(standings.of("a", {}, 59s).replicas, Standing::Replicas::welcome);
  EXPECT_GT(standings.of("a", {}, 59s).demerits, Standing().demerits);
  EXPECT_EQ(standings.of("a", {}, 60s).demerits, Standing().demerits);
}

TEST(Quarantine, EndsOnTimeAndIsForgottenLater) {
  Health health = after({at(Kind::crashed, "a", 1), {Kind::not_started, "b"}});
  Standings timer;
  timer.on_health(health, 100s);
  timer.on_health(health, 120s);  // a record in which nothing about it has changed
  EXPECT_FALSE(timer.expire(health, 129s));
  health = timer.expire(health, 130s).value();
  EXPECT_FALSE(health.of("a").quarantined);
  EXPECT_EQ(health.of("a").failures, 1);

  timer.on_health(health, 130s);
  EXPECT_FALSE(timer.expire(health, 129s + 10min));
  health = timer.expire(health, 130s + 10min).value();
  EXPECT_EQ(health.of("a").failures, 0);
  EXPECT_TRUE(health.of("b").quarantined);
}

TEST(Quarantine, AnotherFailureBeginsItAgain) {
  Health health = after({at(Kind::crashed, "a", 1)});
  Standings timer;
  timer.on_health(health, 0s);
  health.add(loss("a"));
  timer.on_health(health, 20s);
  EXPECT_FALSE(timer.expire(health, 79s));
  EXPECT_TRUE(timer.expire(health, 80s));
}

TEST(Quarantine, TheJobIsBlamedOnlyOnceAnotherMachineHasNotHelped) {
  const std::vector<std::string> one{"a"};
  const std::vector<std::string> two{"a", "b"};
  const std::vector<std::string> three{"a", "b", "c"};
  const std::vector<std::string> four{"a", "b", "c", "d"};
  const auto threw = [](auto... where) { return at(Kind::threw, where...); };
  const auto crashed = [](auto... where) { return at(Kind::crashed, where...); };
  const auto killed = [](auto... where) { return at(Kind::lost, where...); };
  const auto at_start = [](const char* machine) {
    return at(Kind::crashed, machine, 0, 0, CallSite::starting);
  };
  const struct {
    const char* name;
    std::vector<std::string> candidates;
    std::vector<Incident> incidents;
    bool is_blamed;
  } cases[] = {
      {"an exception on the only machine", one, {threw("a", 5)}, true},
      {"on one of two", two, {threw("a", 5)}, false},
      {"again and again there", two, std::vector(9, threw("a", 5)), false},
      {"the same block on another", three, {threw("a", 5), threw("b", 5)}, false},
      {"and there is no third", two, {threw("a", 5), threw("b", 5)}, true},
      {"on a third", four, {threw("a", 5), threw("b", 5), threw("c", 5)}, true},
      {"but in another round", four, {threw("a", 5), threw("b", 5), threw("c", 5, 4)}, false},
      {"another block on another", three, {threw("a", 5), threw("b", 6)}, false},
      {"the same round on all", two, {threw("a", 5), threw("b", 6)}, true},
      {"a kill is no witness for an exception", three, {killed("a", 5), threw("b", 5)}, false},
      {"the other machine only flaps",
       two,
       {loss("b"), loss("b"), loss("b"), loss("b"), threw("a", 5)},
       true},
      {"or hangs", two, {at(Kind::hung, "b", 1), threw("a", 5)}, true},
      {"two crashes on the only machine", one, {crashed("a", 5), crashed("a", 6)}, false},
      {"three", one, {crashed("a", 5), crashed("a", 6), crashed("a", 7)}, true},
      {"three on one of two", two, std::vector(3, crashed("a", 5)), false},
      {"two on two", three, {crashed("a", 5), crashed("b", 5)}, false},
      {"three on two", three, {crashed("a", 5), crashed("b", 5), crashed("a", 5)}, false},
      {"three on both", two, {crashed("a", 5), crashed("b", 5), crashed("a", 5)}, true},
      {"three on three", four, {crashed("a", 5), crashed("b", 5), crashed("c", 5)}, true},
      {"kills at different blocks", one, {killed("a", 5), killed("a", 6), killed("a", 7)}, false},
      {"kills at one block", one, std::vector(3, killed("a", 5)), true},
      {"two machines whose workers cannot start",
       three,
       {at_start("a"), at_start("b"), at_start("a")},
       false},
      {"all of them", two, {at_start("a"), at_start("b"), at_start("a")}, true},
      {"hangs",
       two,
       {at(Kind::hung, "a", 5), at(Kind::hung, "b", 5), at(Kind::hung, "a", 5)},
       false},
  };
  for (const auto& row : cases) {
    EXPECT_EQ(is_fault_of_job(row.incidents.back(), after(row.incidents), row.candidates),
              row.is_blamed)
        << row.name;
  }
}

TEST(Quarantine, MachinesThatFailedOneAfterAnotherAndWereReleasedDoNotFailTheJob) {
  const std::vector<std::string> nine{"a", "b", "c", "d", "e", "f", "g", "h", "i"};
  std::vector<Incident> incidents;
  incidents.reserve(8);
  for (std::uint32_t i = 0; i < 8; ++i) incidents.push_back(at(Kind::threw, nine[i].c_str(), i));
  Health health = after(incidents);
  EXPECT_TRUE(is_fault_of_job(incidents.back(), health, nine));
  health.machines.at("a").quarantined = false;
  EXPECT_FALSE(is_fault_of_job(incidents.back(), health, nine));
}

TEST(Quarantine, ThousandsOfFailuresFitInTheLedger) {
  Health health;
  for (int i = 0; i < 4096; ++i) {
    health.add({Kind::threw, "node" + std::to_string(i), CallSite(), std::string(16'000, 'x')});
  }
  EXPECT_LT(to_bytes(health).size(), 400'000);
}

}  // namespace
}  // namespace bw
