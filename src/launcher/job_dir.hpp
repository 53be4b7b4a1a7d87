#pragma once

// What a job keeps on one host:
//
//   job.json      how it was started
//   secret        for local machines
//   lock          held by its launcher
//   running       likewise, if the directory is shared: the group may not open the lock
//   ledger/       a directory ledger; or etcd/, the members that `--ledger etcd` starts
//   last-record   a copy of the record: for status when the ledger is silent, and for a resume
//   shown-record  likewise, the last that status itself read
//   logs/         m0.jsonl and so on, and a profile for each launch
//   m0/, m1/      the machines' stores
//
// All of it is private. With --share-with, a group can read what status and the report need.
// The paths here are the user's names. Give them to a system call only by through_held().

#include "runtime/machine/setup.hpp"
#include "storage/lock.hpp"

namespace bw {

// What `blockwork node` was told: this host runs one machine of a job.
struct NodeOptions {
  std::string name;
  std::string dir;
  std::string secret;
  Network network;
  LedgerPlace ledger;
  int machines = 1;
  int processes = 0;
  std::string share_with;
  std::vector<Address> peers;  // where they greet, in the order in which this machine asks them
};

struct JobFile {
  std::string executable;
  std::vector<std::string> command;
  std::string cwd;
  std::string host;
  int ordinal = 0;  // how many jobs the program had launched before this one
  Hash fingerprint;
  int machines = 1;
  int processes = 1;
  LedgerPlace ledger;
  bool own_etcd = false;
  std::optional<NodeOptions> node;
  std::optional<Resources> resources;  // from which the program chose its plan, if it asked
};

// What `blockwork resume` and `blockwork node` pass, in the environment, to the job's program when
// they exec it.
struct Handover {
  std::string resume_dir;  // empty unless resuming
  bool from_start = false;
  std::optional<NodeOptions> node;
  std::string sequence_dir;  // empty unless the program may run several jobs; see job_sequence.hpp

  static Handover from_environment();
  void put_in_environment() const;
};

std::string local_machine_name(std::size_t number);  // m0, m1, ...

class JobDir {
 public:
  explicit JobDir(const fs::path& path);  // touches nothing
  static JobDir make_new();

  const fs::path& path() const { return path_; }
  fs::path store(const std::string& machine) const { return path_ / machine; }
  fs::path logs() const { return path_ / "logs"; }
  fs::path log(const std::string& machine) const { return logs() / (machine + ".jsonl"); }
  fs::path secret() const { return path_ / "secret"; }
  fs::path ledger() const { return path_ / "ledger"; }
  fs::path etcd() const { return path_ / "etcd"; }
  fs::path last_record() const { return path_ / "last-record"; }
  fs::path shown_record() const { return path_ / "shown-record"; }

  // Creates it if need be, and holds it until this object ends. Throws BadInput if a launcher has
  // it, or if another account owns it or can write to it. A new one is shared with `group`, if any.
  void lock(const std::string& group);
  // Holds it whoever owns it, for status and the report. They write there only if it is_own().
  void hold_to_view() const;
  bool is_own() const { return held_.is_own(); }
  bool in_use() const;

  bool holds_job() const;
  void check_unused() const;  // throws BadInput unless a new job can start here
  JobFile read() const;       // throws BadInput
  // Like read(), but it also throws if another account may have written the file. Use it before
  // acting on what the file says.
  JobFile read_trusted() const;
  void write(JobFile job) const;  // without the signatures of URLs

 private:
  bool lease_instead();

  JobFile job_from(const std::optional<std::string>& text) const;

  fs::path path_;
  mutable HeldFolder held_;  // once it is locked, viewed, or read as trusted
  HeldFolder held_logs_;
  storage::File lock_;
  std::unique_ptr<storage::Lease> lease_;  // where the file system has no locks
  storage::File running_;
};

}  // namespace bw
