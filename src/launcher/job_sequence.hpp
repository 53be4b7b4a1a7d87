#pragma once

// Several jobs of one program on separate machines, which share a directory (sequence_dir.hpp).
//
// Every machine runs the program, but only one is given a job's result. That one, the leader, saves
// the result and runs the program on, while the others wait. If the program reaches another job,
// they take the saved result and catch up. If it ends, so do they. So what follows the last job
// runs on one machine. If the leader's heartbeats stop, one of the others takes its place. A
// resumed program is given the saved results at once, and so continues with the job that stopped.

#include <thread>

#include "launcher/sequence_dir.hpp"

namespace bw {

// One program's way through its jobs, on one machine.
class JobSequence {
 public:
  // Null unless the program was started by `blockwork slurm`, or `blockwork node --jobs-dir`.
  static JobSequence* of_this_process();
  explicit JobSequence(Handover handover);
  JobSequence(const JobSequence&) = delete;
  ~JobSequence();  // tells the others if the program ends here

  // See detail::take_turn. Returns nothing also if the program has ended elsewhere, and then
  // has_ended() is true.
  std::optional<Bytes> take_turn(Hash identity, const detail::RunTurn& run);
  bool has_ended() const { return has_ended_; }

 private:
  struct SavedResult {
    Hash identity;
    int machines = 0;  // that were alive at the end, and that the next job waits for
    Bytes result;
  };

  Handover handover_for(int job) const;
  void lead();
  void continue_to_next_job();
  void wait_for_leader();
  void save(const SavedResult& saved) const;
  Bytes read_result(Hash identity);

  Handover first_;
  SequenceDir dir_;
  pid_t process_;
  int job_ = 0;
  int machines_;
  bool has_failed_ = false;
  bool has_ended_ = false;
  std::optional<SavedResult> unsaved_;
  std::jthread heartbeats_;  // it runs while this machine is the leader
};

}  // namespace bw
