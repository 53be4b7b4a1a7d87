#pragma once

// A saved result is not enough for a program to go past a job: the job's outputs must still be what
// it wrote.

#include "protocol/publishing/attempts.hpp"
#include "session/program_node.hpp"

namespace bw {

class FinishedOutputs {
 public:
  FinishedOutputs(const ProgramNode& node, int job, const Outputs& outputs,
                  std::optional<RunId> run)
      : node_(node), dir_(node.dir), job_(job), outputs_(outputs), run_(run) {}

  // Returns once none is gone, or that no longer matters. It has `write` called on one of the
  // result's holders, and says whether that was this machine. Throws JobFailed.
  bool see_to(const std::function<void()>& write) const;
  // Refuses an output that has been replaced, and returns one that is gone, if any.
  const Output* check_published() const;
  // For a job that has just run. The saved summaries may be of a holder that has been replaced.
  void take_summaries_from_ledger() const;
  std::string seal_of(std::size_t index) const;  // empty unless it is just as it was written

  // The program may rename an output that this machine has written again. Until the stopped job
  // runs, nothing else would tell a machine that comes later that the output has been seen to.
  static std::jthread show_that_they_are_written(const SequenceDir& dir,
                                                 const std::vector<int>& jobs);

 private:
  void write_again(RoleLease& lease, const std::function<void()>& write) const;
  std::string find_gone() const;
  bool holds_result() const;
  std::optional<std::vector<Bytes>> summaries_in_ledger() const;
  bool adopt_own_file(std::size_t index, const Bytes& recorded) const;

  const ProgramNode& node_;
  const SequenceDir& dir_;
  int job_;
  const Outputs& outputs_;
  std::optional<RunId> run_;
};

}  // namespace bw
