#include "coordinator_rig.hpp"

namespace bw {
namespace {

void reach_merge(TestCluster& c) { c.heartbeats[0].progress.samples[0] = {.value_bytes = 4}; }

void leave_only_m0(TestCluster& c) {
  for (const int machine : {1, 2, 3}) c.view->members[machine].alive = false;
  c.view->placement.ranges = {{{BlockId(0), BlockId(12)}, {MachineId(0), 0}, Epoch(2)}};
  reach_merge(c);
}

TEST(ScheduleChooser, ChoosesOnceForEachMergeWhenItKnowsEnoughOfTheNetwork) {
  check_rows<std::string>({{"no merge has been reached", {}, "nothing"},
                           {"the network is unknown", reach_merge, "ping"},
                           {"there is no network", leave_only_m0, "choose"},
                           {"it has been chosen",
                            [](TestCluster& c) {
                              leave_only_m0(c);
                              c.record.schedules[0] = {};
                            },
                            "nothing"}},
                          [](TestCluster& c) {
                            const auto next = ScheduleChooser(c.context).choose(c.snapshot());
                            if (next && next->schedules.contains(0)) return "choose";
                            return c.host.sent.empty() ? "nothing" : "ping";
                          });
}

}  // namespace
}  // namespace bw
