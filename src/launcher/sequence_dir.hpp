#pragma once

// The shared directory of a program that runs several jobs on separate machines; see
// job_sequence.hpp. The first job has the directory itself, and the later ones job-2/ and so on.
// Those hold ledgers and logs. All else is in the one folder job-sequence/, where start-0/ is for
// the program's first start, and each --from-start makes the next. In that, each job has a folder
// that is named by its number, and comes to hold:
//
//   result.draft saved by the machine that was given the result
//   result       the same, once the ledger says that the job is published
//   leader/      the lease of the machine that runs the program on
//   continued    the program has gone on to the next job
//   ended        or it has ended instead

#include "launcher/job_dir.hpp"
#include "protocol/role_lease.hpp"

namespace bw {

// Jobs are numbered from 1.
class SequenceDir {
 public:
  enum class Fate : std::uint8_t { continued, ended };

  explicit SequenceDir(const fs::path& path);

  const fs::path& path() const { return path_; }
  fs::path own_folder() const { return path_ / "job-sequence"; }
  fs::path of_job(int job) const;

  // How often the program had been started again from the start, when this object was made.
  int start() const { return start_; }
  // Has every job run again. Machines that call it for one start all go on to the same next one.
  // `note` is for Slurm's command, which must know its own request again when it is requeued.
  void start_again(const std::string& note = "");
  std::string note_of_start() const;
  // The ledger of a later job is new at each start, since the job's input may have been rewritten.
  LedgerPlace ledger_of(int job, LedgerPlace first) const;

  void make_folder(int job) const;  // for what follows. Throws BadInput if it is not our own
  fs::path result_of(int job) const { return folder_of(job) / "result"; }
  fs::path draft_of(int job) const { return folder_of(job) / "result.draft"; }
  bool has_result(int job) const;
  bool has_draft(int job) const;
  void confirm_draft(int job) const;  // if there is one
  int latest_job() const;             // that has begun

  bool has(int job, Fate fate) const;
  void set(int job, Fate fate) const;  // throws JobFailed
  void clear(int job, Fate fate) const;

  // The timeout is long, because a shared file system may stall, and the program would then go on
  // twice.
  static RoleLease::Role leader_role() { return {"leader", Timeouts::role_stall_timeout}; }
  std::unique_ptr<Registers> registers_of(int job) const;
  std::string leader(int job) const;  // empty if there is none yet

  void forget_leaders(int job) const;  // for a resume, while no machine runs

 private:
  fs::path folder_of_start(int start) const;
  fs::path folder_of(int job) const { return folder_of_start(start_) / std::to_string(job); }
  fs::path file_of(int job, Fate fate) const;

  fs::path path_;
  int start_ = 0;
};

}  // namespace bw
