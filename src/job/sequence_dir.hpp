#pragma once

// The shared directory of a program that runs several jobs on separate machines; see
// job_sequence.hpp. The first job has the directory itself, and the later ones job-2/ and so on.
// Those hold ledgers and logs. All else is in the one folder job-sequence/, where start-0/ is for
// the program's first start, and each --from-start makes the next. That counts once it has the file
// `begun`. In it, session/ has the registers that say which machine leads, and whether the program
// has gone on or ended (protocol/session/job_log.hpp). And each job has a folder that is named by
// its number, and comes to hold:
//
//   serial-HASH  how many jobs the program had made, with this one, which has that identity
//   call-HASH    empty; a machine has launched a job here for that Plan::call
//   result.draft-EPOCH   saved by the machine that was given the result of that epoch
//   result       the same, once the ledger says that the result of that epoch is published
//   unsaved      empty; a machine was given the result, but had no room here to save it
//   signs/       of machines that catch up, and the lease of one that writes an output again
//   wrote-HASH   the path of a file that is not in the job's plan, which had that hash of its stamp
//   outputs-on-NAME   whether this machine could see the job's outputs once they were published
//   inodes       of those outputs, as the last writer found them before its program went on
//   reused-paths   those of its outputs that an earlier job has written too

#include <set>

#include "job/earlier_output.hpp"
#include "job/job_dir.hpp"
#include "protocol/session/job_log.hpp"

namespace bw {

struct ReusedPath {
  std::string place;
  int first_writer = 0;  // the number of a job, since machines may have the path in other folders
  bool is_append = false;
};

// Jobs are numbered from 1.
class SequenceDir {
 public:
  static constexpr std::string_view start_is_dropped =
      "--from-start on another machine has dropped what this one was doing; to join the new start, "
      "run `blockwork resume --from-start` here too";

  explicit SequenceDir(const fs::path& path);
  SequenceDir(fs::path path, int start) : path_(std::move(path)), start_(start) {}

  const fs::path& path() const { return path_; }
  fs::path own_folder() const { return path_ / "job-sequence"; }
  fs::path of_job(int job) const;

  // How often the program had been started again from the start, when this object was made.
  int start() const { return start_; }
  // Turns this object to the next start, in which every job runs again. Nobody else sees it until
  // begin_start(), which is called once the first job's ledger has been told to drop its commit.
  void turn_to_next_start() { ++start_; }
  bool has_begun() const;
  void begin_start() const;
  void fail_if_dropped() const;  // throws JobFailed if a later start has begun
  // For Slurm's command, which must know its own request again when it is requeued.
  void note_request(const std::string& note) const;
  std::string note_of_request() const;
  // The ledger of a later job is new at each start, since the job's input may have been rewritten.
  LedgerPlace ledger_of(int job, LedgerPlace first) const;

  void make_folder(int job) const;  // for what follows. Throws BadInput if it is not our own
  fs::path result_of(int job) const { return folder_of(job) / "result"; }
  fs::path draft_of(int job, Epoch epoch) const;
  bool has_result(int job) const;
  bool has_draft(int job, Epoch epoch) const;
  void confirm_draft(int job, Epoch epoch) const;  // if there is one
  int latest_job() const;                          // that has begun
  void note_unsaved(int job) const;                // as far as it can
  bool was_unsaved(int job) const;

  // There is a file for each identity, so that a machine with a wrong program misleads no other.
  std::optional<int> serial_of(int job, Hash identity) const;
  void note_serial(int job, Hash identity,
                   int serial) const;  // unless it has one. Throws JobFailed
  bool has_call(int job, const std::string& call) const;
  void note_call(int job, const std::string& call) const;  // as far as it can

  // The exit status by which a leader under Slurm says that it was replaced while it held the lock
  // of a file. Its successor may have failed for that reason alone.
  static constexpr int status_of_stall_with_lock = 75;

  // These read the session afresh. If it cannot be read, they find it open, and without a leader.
  fs::path session() const { return folder_of_start(start_) / "session"; }
  session::Sequel sequel(int job) const;
  bool has_continued(int job) const { return sequel(job) == session::Sequel::continued; }
  bool has_ended(int job) const { return is_ending(sequel(job)); }
  std::string leader(int job) const;                    // empty if there is none yet
  std::vector<std::string> all_leaders(int job) const;  // see JobLog

  // These are for processes that do not lead. They throw JobFailed.
  void end(int job) const;               // unless it has a sequel
  void reopen_if_failed(int job) const;  // its last leader comes first
  void forget_leaders() const;           // for a resume, while no machine runs

  // A machine that is started again after it has seen the ending is asked to repeat it. Any other
  // is only late.
  bool has_seen_ending(int job, const std::string& machine) const;
  void note_ending_seen(int job, const std::string& machine) const;  // as far as it can

  // For files that are none of the plan's outputs. What any machine has written will do.
  void note_written(int job, const std::string& path) const;  // as far as it can
  std::set<std::string> files_written(int job) const;
  std::optional<bool> is_as_written(int job,
                                    const std::string& path) const;  // nothing if it is gone

  // Outputs may lie on the writer's own disk. Nothing if the machine has not said.
  std::optional<bool> saw_outputs(int job, const std::string& machine) const;
  void note_saw_outputs(int job, const std::string& machine, bool saw) const;  // as far as it can

  // The program may rename an output before another machine has seen it.
  void note_inodes(int job, OutputInodes seen) const;  // as far as it can
  OutputInodes inodes(int job) const;

  // Only processes that are running by then need these; see session/reused_paths.hpp.
  void note_reused_paths(int job, const std::vector<ReusedPath>& paths) const;  // as far as it can
  std::vector<ReusedPath> reused_paths(int job) const;

  std::unique_ptr<Registers> signs_of(int job) const;
  fs::path mark_of_next_start() const { return folder_of_start(start_ + 1) / "begun"; }

  // The folder fingerprints/ of this start; see first_fingerprints.hpp.
  bool has_fingerprints() const;
  std::unique_ptr<Registers> fingerprints() const;

 private:
  fs::path folder_of_start(int start) const;
  fs::path folder_of(int job) const { return folder_of_start(start_) / std::to_string(job); }
  auto look_at(int job, const auto& look) const;
  void change(int job, const std::function<RoleLease::Answer(session::JobLog&)>& attempt) const;

  fs::path path_;
  int start_ = 0;
};

// Removes what a machine's store has of the program's later jobs from before `start`.
void remove_void_stores(const JobDir& store, const LedgerPlace& first_ledger, int start);

}  // namespace bw
