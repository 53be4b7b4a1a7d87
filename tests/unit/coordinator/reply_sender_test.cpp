#include "coordinator_rig.hpp"

namespace bw {
namespace {

// What m1 is sent in a second decision, after `change`.
std::string second_decision(TestCluster& c, const std::function<void(TestCluster&)>& change) {
  ReplySender sender(c.context);
  const ReplicaPlanner::Requests requests;
  const OutputDriver output;
  const CopyPlanner copies(c.context, c.record);
  sender.send(c.snapshot(), {{}, requests, output, copies});
  c.host.sent.clear();
  if (change) change(c);
  sender.send(c.snapshot(), {{}, requests, output, copies});
  std::string kinds;
  for (const NodeMessage& message : c.host.sent["m1"])
    kinds += std::holds_alternative<Update>(message) ? "record, " : "reply";
  return kinds;
}

TEST(ReplySender, RepliesWhenThereIsNewsAndLeavesRecordsToTheRelayTree) {
  const std::vector<Row<std::string>> rows{
      {"nothing new", {}, ""},
      {"a heartbeat is due", [](TestCluster& c) { c.pass(200ms); }, "reply"},
      {"a new record", [](TestCluster& c) { ++c.record.version; }, "reply"},
      {"the node has restarted",
       [](TestCluster& c) { c.heartbeats[1].node.instance = NodeInstanceId(99); }, "reply"},
      {"the tree leaves out an evicted machine",
       [](TestCluster& c) {
         ++c.record.version;
         c.view->members[1].alive = false;
       },
       "record, reply"},
      {"the tree passes on no outcome",
       [](TestCluster& c) {
         ++c.record.version;
         c.record.outcome = Outcome();
       },
       "record, reply"},
      {"an evicted machine that is silent",
       [](TestCluster& c) {
         c.view->members[1].alive = false;
         c.kill({1});
       },
       ""}};
  for (const Row<std::string>& row : rows) {
    TestCluster c;
    EXPECT_EQ(second_decision(c, row.arrange), row.expected) << row.name;
  }
}

}  // namespace
}  // namespace bw
