#pragma once

#include "checkers/checker.hpp"
#include "jobs/watch.hpp"

namespace bw::sim {

struct RunResult {
  std::optional<Violation> violation;
  EventCounts events;
  std::uint64_t digest = 0;  // of all that happened
  Time took{};
};

// One job, from a scenario to its end or to the first broken promise.
class Run {
 public:
  Run(Scenario scenario, bool tracing);

  RunResult finish();
  World& world() { return world_; }

 private:
  void launch(Machine& machine, Time began_at);
  void each_second();
  bool over();

  const Scenario scenario_;
  World world_;
  Faults faults_;
  Operator operator_;
  RealMischief mischief_;
  DeclaredJob job_;
  Truth truth_;
  std::vector<std::unique_ptr<Checker>> checkers_;
};

}  // namespace bw::sim
