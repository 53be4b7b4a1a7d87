#pragma once

// Several jobs of one program on separate machines, which share a directory (sequence_dir.hpp).
//
// Every machine runs the program, but only one is given a job's result. That one saves the result,
// and once the job is published it runs the program on as the leader, while the others wait. If the
// program reaches another job, they take the saved result and catch up. If it ends, so do they. So
// what follows the last job runs on one machine. If the leader's lease lapses, one of the others
// takes its place. A resumed program is given the saved results at once, and so continues with the
// job that stopped.

#include <thread>

#include "launcher/sequence_dir.hpp"
#include "protocol/publishing/attempts.hpp"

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
  // has_ended() is true. There is no `plan` if another process runs the job.
  std::optional<Bytes> take_turn(Hash identity, const Outputs& outputs, const detail::RunTurn& run,
                                 const detail::Plan* plan);
  bool has_ended() const { return has_ended_; }
  [[noreturn]] void exit_as_the_leader_did() const;

  // These two are for the launcher of the present job. Nobody goes on to the next until one of the
  // result's holders has called the first.
  void on_published(bool is_here);
  bool may_have_gone_on() const;

 private:
  struct SavedResult {
    Hash identity;
    int machines = 0;          // that were alive at the end, and that the next job waits for
    std::optional<RunId> run;  // unless the ledger was silent just then
    Bytes result;
  };

  void run_job(Hash identity, const detail::RunTurn& run);
  // For a job whose result was saved by an earlier launch. See launcher/dependencies.hpp.
  void check_dependencies(const detail::Plan& plan);
  bool is_running();
  bool has_live_leader(int job) const;
  void choose_start();
  Handover handover_for(int job) const;
  void stop_if_asked();
  std::string resume_command(bool from_start = false) const;
  bool is_asked_again() const;
  bool is_settled() const;
  RoleLease::Answer try_to_lead();
  void cease_to_lead();
  void continue_to_next_job();
  bool is_result_overdue();
  void wait_for_leader(Hash identity, bool has_run);
  void see_to_outputs(const Outputs& outputs, const SavedResult& saved, const detail::RunTurn& run);
  void write_again(RoleLease& lease, const detail::RunTurn& run);
  const Output* check_published(const Outputs& outputs, const SavedResult& saved);
  bool holds_result();
  void note_ending_seen() const;
  void refuse_a_second_program() const;
  void save(const SavedResult& saved) const;
  SavedResult read_result(Hash identity) const;

  Handover first_;
  SequenceDir dir_;
  pid_t process_;
  int job_ = 0;
  int jobs_begun_before_ = 0;  // by earlier launches
  int machines_;
  bool has_failed_ = false;
  bool has_ended_ = false;

  // The rest is about the present job.
  bool is_writing_again_ = false;  // an output that is gone, although the job is settled
  bool is_told_ = false;           // that it is published
  bool is_leader_ = false;
  std::optional<SavedResult> unsaved_;
  std::unique_ptr<Registers> registers_;
  std::optional<RoleLease> lease_;
  std::unique_ptr<LeaderGuard> guard_;
  std::jthread keeper_;
};

}  // namespace bw
