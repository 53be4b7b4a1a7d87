// A machine whose messages take longer to come than the job takes to change its record.

#include "stories/loss_story.hpp"

namespace bw::sim::losses {
namespace {

TEST(DistantMachine, JoinsAgainAlthoughTheLedgerIsAheadOfEveryReply) {
  for (std::size_t index = 0; index < 3; ++index) {
    Scenario scenario = plain_job(3, 30s);
    scenario.settings.commit_every = 1;
    const auto cut_off = [index](Story& story, const Commit&) {
      Machine* distant = &story.world.machines.at(index);
      distant->queue = 1s;
      story.world.timeline.after(
          8s, story.world.network.partition(
                  [distant](const Process& from, const Machine& to, const Process*) {
                    return (&from.machine == distant) != (&to == distant);
                  }));
    };
    Story story(scenario, 1, cut_off, 25s);
    EXPECT_GT(story.events["rejoin"], 0) << index;
    EXPECT_EQ(story.record().view->count_alive(), 3) << index;
  }
}

}  // namespace
}  // namespace bw::sim::losses
