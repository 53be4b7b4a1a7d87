#pragma once

// What a job keeps on one host:
//
//   job.json      how it was started
//   secret        for local machines
//   lock          held by its launcher
//   program-lock  held by the program, if this is its first job, while that runs on after a job
//   running       likewise, if the directory is shared: the group may not open the lock
//   program-goes-on   empty; from the end of the program's first job until it exits with 0
//   ledger/       a directory ledger; or etcd/, the members that `--ledger etcd` starts
//   last-record   a copy of the record: for status when the ledger is silent, and for a resume
//   shown-record  likewise, the last that status itself read
//   last-delivery   the last run whose result this host knows to have been delivered
//   last-ticket   the Handover::serial of the last program that has used its ticket here
//   last-farewells   of the result's holders, as this host last saw them (stripe_server.hpp)
//   noted-input   what tells a restored input from a changed one (input_note.hpp)
//   noted-basis   what its plan was made from, if the job changes that (launcher/basis.hpp)
//   noted-drafts  the outputs that it was about to publish, under --jobs-dir (delivery.hpp)
//   instance-*    empty; one for each launch of `blockwork node`, named after its instance
//   job-is-starting   until job.json is written: the ledger and secret are ours, and hold nothing
//   logs/         m0.jsonl and so on, and a profile for each launch
//   m0/, m1/      the machines' stores, each marked with the run that it serves
//   job-2/        and so on: the program's later jobs, if this is its first (program_dir.hpp)
//   named-job-*   the path of each later job for which the program's code has named a directory
//   from-start    the job's commit is to be dropped when the program next comes to it
//
// All of it is private. With --share-with, a group can read what status and the report need.
// The paths here are the user's names. Give them to a system call only by through_held().

#include <map>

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
  std::string jobs_dir;      // empty unless the program may run several jobs; see job_sequence.hpp
  bool is_slurms = false;    // `blockwork slurm` started it, and `jobs_dir` is that command's
  std::string lasting_copy;  // it overrides the program's
  std::string private_parent;  // the folder above the store, if that is the job's
  // What the record said when the command was given. Both are false if there was none.
  bool began_on_one = false;
  bool began_on_several = false;
};

inline constexpr const char* hash_seed_variable = "PYTHONHASHSEED";

// What `blockwork resume` and a pool run.
struct Program {
  std::string executable;
  std::vector<std::string> command;  // empty if it cannot be run again, as in a notebook
  std::string cwd;                   // in which it started
  // It decides Python's hash() of a string, and so the order of sets. A seed that Python has drawn
  // itself cannot be given to another interpreter, so all later ones then agree on this one.
  std::string hash_seed = "0";

  bool operator==(const Program&) const = default;
};

// Tells a job from the program's others, when the program is resumed.
struct JobPosition {
  int ordinal = 0;  // how many jobs the program had launched before this one
  int serial = 0;   // how many it had made, with this one and those that it never launched
  Hash identity;    // the fingerprint; or, if another process runs the job, what the program knows
  Hash name;        // of Plan::name; zero if it has none
  std::string named_dir;         // the directory, if the program's code chose one for this job
  bool is_named_by_dir = false;  // No other job of the program is known to have had `named_dir`.
  std::string program_dir;       // unless it is this job's own. Relative to that, if it lies inside
};

struct JobFile : Program {
  std::string host;
  JobPosition position;
  Hash fingerprint;
  int machines = 1;
  int processes = 1;
  LedgerPlace ledger;
  bool own_etcd = false;
  std::optional<NodeOptions> node;
  std::optional<NodeOptions> first_node;  // for a later job: the same, for the program's first
  int start = 0;                          // see SequenceDir::start()
  // From which the program chose its plans, by the options with which it asked.
  std::map<std::string, Resources> resources_by_request;
  // Under `blockwork node`: those of every launch from this directory, this one last. The record
  // names its members by them, and they are on the disk before a node can join.
  std::vector<std::uint64_t> node_instances;
  bool is_of_earlier_version = false;  // it is not written
};

// Where a job on local machines is to run, and what becomes of one that is there already.
struct JobPlace {
  std::string dir;
  JobPosition position;
  bool is_new = false;  // we chose the directory, so the user must be told of it
  bool resumed = false;
  bool from_start = false;
  bool may_differ = false;  // it starts from the start, and its input may have been written again
  std::vector<std::string> others_from_start;  // the program's other jobs, which are to do so too
};

// Where a pool runs a program; see pool_dir.hpp.
struct PoolPlace {
  std::string dir;
  int job = 0;
  int machines_on_host = 1;
};

inline constexpr const char* handover_variable = "BLOCKWORK_HANDOVER";

// What `blockwork resume` and `blockwork node` pass, in the environment, to the job's program when
// they exec it.
struct Handover {
  bool resumed = false;
  bool from_start = false;
  // The directory that `blockwork resume` was given. Only `process` sees it, since the programs
  // that it starts inherit the environment, and have jobs of their own.
  std::string resume_dir;
  int process = 0;

  std::optional<NodeOptions> node;
  bool takes_turns = false;  // with other machines; see job_sequence.hpp
  std::optional<PoolPlace> pool;
  std::optional<NodeOptions> first_node;  // these two are for the JobFile
  int start = 0;
  std::optional<Ticket> ticket;          // see gate.hpp
  std::optional<Ticket> ticket_on_word;  // for the jobs that the command's words vouch for
  int finished_jobs = 0;                 // that had saved their results when the command was given
  std::uint64_t serial = 0;              // a random number for each command that hands over

  int machines_on_host() const { return pool ? pool->machines_on_host : 1; }  // with `node`

  static Handover from_environment();
  void put_in_environment() const;
  std::string text() const;
};

// Such as `blockwork resume --from-start 'Gulf Stream/job'`, ready to be pasted into a shell.
std::string command_on(std::string_view subcommand, const fs::path& dir);

// As job.json has it, and whether or not a resume has added --json.
std::vector<std::string> comparable(std::vector<std::string> command);

std::string local_machine_name(std::size_t number);  // m0, m1, ...

// The disk, or the user's quota on it, has no room for a job's directory or its lock.
struct NoRoom : BadInput {
  using BadInput::BadInput;
};

class JobDir {
 public:
  explicit JobDir(const fs::path& path);  // touches nothing
  static JobDir make_new();

  const fs::path& path() const { return path_; }
  fs::path store(const std::string& machine) const { return path_ / machine; }
  fs::path logs() const { return path_ / "logs"; }
  fs::path log(const std::string& machine) const { return logs() / (machine + ".jsonl"); }
  fs::path secret() const { return path_ / "secret"; }
  fs::path ledger(int start = 0) const {
    return path_ / (start == 0 ? "ledger" : "ledger-" + std::to_string(start));
  }
  fs::path etcd() const { return path_ / "etcd"; }
  fs::path last_record() const { return path_ / "last-record"; }
  fs::path last_delivery() const { return path_ / "last-delivery"; }
  fs::path last_ticket() const { return path_ / "last-ticket"; }
  fs::path last_farewells() const { return path_ / "last-farewells"; }
  fs::path input_note() const { return path_ / "noted-input"; }
  fs::path noted_basis() const { return path_ / "noted-basis"; }
  fs::path noted_drafts() const { return path_ / "noted-drafts"; }
  fs::path program_lock() const { return path_ / "program-lock"; }
  fs::path program_goes_on() const { return path_ / "program-goes-on"; }
  fs::path is_starting() const { return path_ / "job-is-starting"; }
  fs::path shown_record() const { return path_ / "shown-record"; }

  fs::path later_job(int number) const;  // from 2
  std::vector<int> later_jobs() const;   // the numbers that are taken, in rising order

  // Creates it if need be, and holds it until this object ends. Throws BadInput if a launcher has
  // it, or if another account owns it or can write to it. A new one is shared with `group`, if any.
  void lock(const std::string& group);
  // Holds it whoever owns it, for status and the report. They write there only if it is_own().
  void hold_to_view() const;
  bool is_own() const { return held_.is_own(); }
  bool in_use() const;
  // Also sees a job on another host where locks do not reach that far. It may then take seconds.
  bool in_use_on_any_host() const;

  bool holds_job() const;
  void check_unused() const;         // throws BadInput unless a new job can start here
  void check_no_later_jobs() const;  // likewise, for the first job of a program
  JobFile read() const;              // throws BadInput
  // Like read(), but it also throws if another account may have written the file. Use it before
  // acting on what the file says.
  JobFile read_trusted() const;
  void check_version(const JobFile& job) const;  // throws BadInput; read_trusted() calls it
  void write(JobFile job) const;                 // without the signatures of URLs
  void remove_stores() const;                    // as far as it can
  void remove_job() const;                       // but for its logs, so that another can start here
  void remove_all() const;  // as far as it can, and only its stores if later jobs lie in it
  void remove_if_empty() const;

  // JobFile::node_instances once more, as the names of files that have no contents to damage.
  void mark_instance(NodeInstanceId instance) const;  // as far as it can
  std::vector<std::uint64_t> marked_instances() const;

  // So that --from-start finds the later jobs that lie elsewhere.
  void note_named_job(const fs::path& dir) const;  // as far as it can
  std::vector<fs::path> named_jobs() const;

  // The mark stays until the ledger has dropped the commit, so that a stop cannot lose it.
  void mark_from_start() const;
  bool is_marked_from_start() const;
  void unmark_from_start() const;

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
