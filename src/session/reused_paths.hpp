#pragma once

// The others do not wait for a machine that stalls. If they run a job meanwhile that replaces or
// extends an earlier job's output, the code between the two jobs may read the wrong one on that
// machine. It is then overtaken, and must never become the leader.

#include <blockwork/detail/plan.hpp>

#include "session/program_node.hpp"

namespace bw {

struct Overtaking {
  int job = 0;  // that has used the path again
  std::string place;
};

class ReusedPaths {
 public:
  explicit ReusedPaths(const ProgramNode& node) : node_(node) {}

  // The first is for each job that this process comes to, and the second if it has yet to be run.
  void come_to(int job, const detail::Plan& plan);
  void take_part_in(int job, const detail::Plan& plan);

  // Until it takes part in a job, a process passes appends as a resume does, or it might never
  // catch up. The appends have the analyst's word for that; see launcher/existing_outputs.hpp.
  bool is_catching_up() const { return is_catching_up_; }

  // These say whether the process has been overtaken: by the job that it has come to, by one that
  // it would jump over after job `last`, or by one after the job that it is still in.
  std::optional<Overtaking> by_present_job(int job, const detail::Plan& plan) const;
  std::optional<Overtaking> by_skipped_job(int last, int job) const;
  std::optional<Overtaking> by_later_job(int job) const;

 private:
  bool may_be_published(int job) const;

  const ProgramNode& node_;
  std::map<std::string, int> first_writers_;  // of each place, among the jobs that it has come to
  bool is_catching_up_ = true;
};

}  // namespace bw
