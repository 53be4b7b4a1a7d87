#pragma once

// Several jobs of one program on separate machines, which share a directory (sequence_dir.hpp).
//
// Every machine runs the program, but only one is given a job's result. That one saves the result,
// and once the job is published it runs the program on as the leader, while the others wait. If the
// program reaches another job, they take the saved result and catch up. If it ends, so do they. So
// what follows the last job runs on one machine. If the leader's lease lapses, one of the others
// takes its place (protocol/session/lead.hpp). A resumed program is given the saved results at
// once, and so continues with the job that stopped. It may skip finished jobs, so a job is found as
// in earlier_jobs.hpp.

#include <set>
#include <thread>

#include "launcher/job_in_session.hpp"
#include "protocol/publishing/attempts.hpp"
#include "session/catching_up.hpp"
#include "session/first_fingerprints.hpp"
#include "session/leadership.hpp"
#include "session/reused_paths.hpp"

namespace bw {

// One program's way through its jobs, on one machine.
class JobSequence final : public JobInSession {
 public:
  // Null unless the program was started by `blockwork slurm`, or `blockwork node --jobs-dir`.
  static JobSequence* of_this_process();
  explicit JobSequence(Handover handover);
  JobSequence(const JobSequence&) = delete;
  ~JobSequence();        // calls end() as the process exits
  void end(int status);  // tells the others if the program ends here

  // Makes `run` the program's next job. If this machine is given the result, `run` shares it, and
  // this returns nothing. Otherwise it waits for the serialized result. It also returns nothing if
  // the program has ended elsewhere, and then has_ended() is true.
  //
  // The saved result of a job that has read a record cannot be checked once that has been extended.
  // Each machine then computes it as on one host, by `run_alone`, unless that is null.
  std::optional<Bytes> take_turn(Hash identity, const Outputs& outputs, const detail::RunTurn& run,
                                 const detail::Plan& plan, const RunOptions& options,
                                 const std::function<void()>& run_alone);
  // The fingerprint that the job had first (first_fingerprints.hpp), by which it takes its turn.
  Hash identify(const detail::Plan& plan, const RunOptions& options);
  // Those of the jobs after the present one that other launches or machines have come to.
  std::vector<LedgerPlace> ledgers_to_come() const;
  void leave_if_behind() const;  // see detail::leave_if_overtaken
  bool has_ended() const { return ending_.has_value(); }
  [[noreturn]] void exit_as_the_leader_did() const;
  void note_written(const std::string& path) const;  // see detail::note_written_by_job

  Hash as_first(Hash fingerprint) const override;
  void fail_if_dropped() const override { dir_.fail_if_dropped(); }
  std::optional<int> job_passed() const override {
    return has_failed_ ? std::nullopt : std::optional(job_);  // which is set until a turn ends well
  }
  void on_delivery(const Record& record) override {
    epoch_ = record.view->epoch;
    launch_ = record.launch;
  }
  void on_published(bool is_here) override;
  bool may_have_gone_on() const override;
  bool is_writing_again() const override { return is_writing_again_; }
  bool knows_end(Epoch epoch) const override;
  bool is_asked_again() const override;

 private:
  struct Published {
    int job = 0;
    Outputs outputs;  // all of that job's
    std::size_t index = 0;
  };

  // Finding the job among those that the session knows.
  void come_to(Hash identity, const detail::Plan& plan);
  void refuse_a_second_program() const;
  void find_job(Hash identity, int serial, bool stands_in);
  std::map<int, int> known_jobs_by_serial(Hash identity, int serial, bool stands_in) const;
  bool enter_if_known(Hash identity, int serial, bool stands_in);
  void go_past_skipped_job(Hash identity, int serial);
  void enter(int job);

  // Running it, or passing it.
  Hash identity_in_place_of(Hash own, const detail::Plan& plan);
  void await_holders(const Record& record) const;
  void leave_if_overtaken(const std::optional<Overtaking>& by) const;
  bool reads_longer_record(Hash identity, const detail::Plan& plan) const;
  void run_outside_session(const std::function<void()>& run);
  bool is_settled() const;
  void run_with_others(Hash identity, const Outputs& outputs, const detail::RunTurn& run);
  void run_job(Hash identity, const detail::RunTurn& run);
  bool is_result_overdue();
  void pass_finished_job(Hash identity, const Outputs& outputs, const detail::RunTurn& run);
  void check_run_of(int job);
  void pass_gate();
  SavedResult read_result(Hash identity) const;
  std::string seal_of(int number) const;

  // What follows it.
  bool is_leader() const { return leadership_ && leadership_->is_leader(); }
  std::optional<Bytes> follow(Hash identity, const Outputs& outputs, bool has_run);
  void wait_for_leader(Hash identity, bool has_run);
  bool name_holders() const;
  void cease_to_lead();
  void continue_to_next_job(Hash identity, int serial);
  void note_ending_seen() const;

  pid_t process_;
  std::optional<Leadership> leadership_;  // after the present job
  ProgramNode node_;
  const SequenceDir& dir_ = node_.dir;
  int job_ = 0;
  int jobs_not_made_ = 0;                // that the first machine to come this far had made
  std::map<int, Published> published_;   // by the output's number
  std::set<std::string> records_found_;  // those in which it has found its appends made
  Fingerprints identified_;              // of the latest job
  ReusedPaths reused_{node_};
  bool has_failed_ = false;
  std::optional<session::Sequel> ending_;  // once the program has ended elsewhere
  std::vector<int> written_again_;         // the jobs, since the last one that ran here
  std::jthread going_on_;
  CatchingUp catching_up_;

  // The rest is about the present job.
  bool is_writing_again_ = false;
  bool is_told_ = false;            // that it is published
  Epoch epoch_;                     // of the result; zero if another process has delivered it
  std::optional<LaunchId> launch_;  // of that result
  const detail::Plan* plan_to_check_ = nullptr;  // until the gate is passed, unless it is closed
  std::optional<SavedResult> unsaved_;
};

}  // namespace bw
