#pragma once

// This drives protocol/session/lead.hpp, for what follows one job. While this machine leads, a
// thread renews its lease, and a LeaderGuard holds the program back if it has been replaced.

#include "job/lease_keeper.hpp"
#include "protocol/session/lead.hpp"
#include "session/leader_guard.hpp"
#include "session/program_node.hpp"

namespace bw {

class Leadership {
 public:
  Leadership(const ProgramNode& node, int job);

  bool is_leader() const { return is_leader_; }
  session::Sequel sequel() { return lead_.log().sequel(); }  // as may_take_over() has found it

  void claim(bool is_asked_again);  // which takes back an ending
  bool may_take_over(bool has_run) { return lead_.may_take_over(clock_.now(), has_run); }
  bool try_take_over();  // throws JobFailed, as the leader, if too many have died before it

  // After each of these it no longer leads.
  void submit(const Bytes& next_job);  // throws JobFailed, and then it still does
  bool end(session::Sequel ending);    // false if it has been replaced. Throws JobFailed
  void cease();

  // For a child that the program has forked, which has no such thread to wait for.
  void forget_thread() { std::construct_at(&keeper_); }

 private:
  void keep_leading();

  const ProgramNode& node_;
  int job_;
  std::unique_ptr<Registers> registers_;
  session::Lead lead_;  // These two are the keeper's for as long as that runs.
  WatchedClock clock_;
  bool is_leader_ = false;
  std::unique_ptr<LeaderGuard> guard_;
  std::jthread keeper_;
};

}  // namespace bw
