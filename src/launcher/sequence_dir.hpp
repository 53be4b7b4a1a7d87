#pragma once

// The shared directory of a program that runs several jobs on separate machines; see
// job_sequence.hpp. The first job has the directory itself, and the later ones job-2/ and so on.
// Beside its ledger and logs, each job comes to have:
//
//   result       saved by the machine that was given it
//   leader       the name of the machine that is running the program on, and a count of heartbeats
//   takeover-1   made by a machine that has taken over from a silent leader; then takeover-2
//   continued    the program has gone on to the next job
//   ended        or it has ended instead

#include "launcher/job_dir.hpp"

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
  bool has_result(int job) const;
  int latest_job() const;  // that has begun

  bool has(int job, Fate fate) const;
  void set(int job, Fate fate) const;  // throws JobFailed
  void clear(int job, Fate fate) const;

  // False if it could not be written.
  bool send_heartbeat(int job, const std::string& machine, std::uint64_t count) const;
  std::string last_heartbeat(int job) const;  // a text that changes with each
  std::string leader(int job) const;          // empty if there is none yet
  int takeovers(int job) const;
  bool claim_takeover(int job, int number) const;  // only one machine gets each number

  // For a resume, while no machine runs. The second has every job run again.
  void forget_leaders(int job) const;
  void forget_results() const;

 private:
  fs::path file_of(int job, Fate fate) const;
  fs::path takeover_file(int job, int number) const;

  fs::path path_;
};

}  // namespace bw
