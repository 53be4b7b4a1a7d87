#pragma once

// The directory of a pool, which its machines and its clients share. It is private, and nothing in
// it is used if another account could have written there. So only its owner can submit a job.
//
//   pool-secret   for the connections between the machines
//   format        tells the versions of Blockwork apart that cannot share a pool
//   session/      the registers of protocol/session/job_log.hpp
//   seats/        those of protocol/session/roster.hpp
//   seat-locks    empty; each machine locks the byte that has the number of its seat
//   requests/     each job's description, named by its hash, and its payload
//   publishers/   a note for each launcher that may be publishing (publisher_fence.hpp)
//   jobs/1/       and so on: what `--jobs-dir` is to a program, with its ledger, stores and logs

#include "job/job_dir.hpp"
#include "protocol/session/job_log.hpp"

namespace bw {

// A job as a value: a program that each machine of the pool can run.
struct JobRequest : Program {
  // If this is not empty, the program is a fork server (session/fork_server.hpp). A machine keeps
  // it for the next job that has the same text here.
  std::string server_key;
  int machines = 1;           // that were present when it was written
  std::uint64_t serial = 0;   // a random number
  std::string object_server;  // the client's objects::name_of_server()
  std::uint32_t umask = 0;    // likewise the client's
};

class PoolDir {
 public:
  // Both throw BadInput, also if the directory cannot be trusted.
  explicit PoolDir(const fs::path& path);
  static PoolDir make(const fs::path& path);  // unless it is a pool's already
  static bool is_at(const fs::path& path);

  const fs::path& path() const { return path_; }
  fs::path secret() const;
  fs::path session() const { return path_ / "session"; }
  fs::path publishers() const { return path_ / "publishers"; }
  JobDir job(int job) const { return JobDir(path_ / "jobs" / std::to_string(job)); }
  // `kind` is "out" or "err" for what the program has printed, "result" for what a fork server's
  // job returns or raises, "why" for the latter in words, or "failed", which has the exit status
  // of a program that has failed by itself.
  fs::path file_of(int job, const std::string& machine, std::string_view kind) const;

  std::unique_ptr<Registers> job_registers() const;
  std::unique_ptr<Registers> seat_registers() const;
  int latest_job() const;
  std::optional<bool> is_settled(int job) const;  // nothing if it cannot tell
  // A machine keeps the first open, so the system shows whether its process is still there, even
  // if that has stalled. Where there are no locks, no seat seems to be held.
  storage::File hold_seat(int seat) const;
  bool is_held(std::optional<int> seat = std::nullopt) const;  // by default, whether any is
  // Of the machines that are present, or else of those that have stalled. Throws BadInput if there
  // are none, or if they are of another version.
  Resources resources() const;
  std::string how_to_start() const;

  Hash write(const JobRequest& request, std::string_view payload) const;  // throws JobFailed
  JobRequest read(Hash request) const;                                    // likewise
  fs::path payload_of(Hash request) const;
  void remove(Hash request) const;
  // A client keeps the first open while it waits. Where there are no locks, none seems to wait.
  storage::File await(Hash request) const;
  bool is_awaited(Hash request) const;

 private:
  void check_format() const;
  fs::path file_of(Hash request) const;

  fs::path path_;
  HeldFolder held_;
};

// For the commands that show a job, and may be given a pool's directory.
JobDir job_or_latest_of_pool(const fs::path& path);

}  // namespace bw
