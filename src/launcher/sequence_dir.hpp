#pragma once

// The shared directory of a program that runs several jobs on separate machines; see
// job_sequence.hpp. The first job has the directory itself, and the later ones job-2/ and so on.
// Beside its ledger and logs, each job comes to have:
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

  explicit SequenceDir(const fs::path& path) : path_(path) {}
  // `dir` is that of the sequence, or of one of its later jobs.
  static SequenceDir around(const fs::path& dir);

  const fs::path& path() const { return path_; }
  fs::path of_job(int job) const;
  fs::path result_of(int job) const { return of_job(job) / "result"; }
  fs::path draft_of(int job) const { return of_job(job) / "result.draft"; }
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

  // For a resume, while no machine runs. The second has every job run again.
  void forget_leaders(int job) const;
  void forget_results() const;

 private:
  fs::path file_of(int job, Fate fate) const;

  fs::path path_;
};

}  // namespace bw
