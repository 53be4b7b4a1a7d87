#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace bw {

enum class Recovery {
  replay,    // the fast path: only lost blocks run again; falls back to rollback when in doubt
  rollback,  // the safe path: every block returns to the last commit
};

// An injected fault, which strikes a machine of a local cluster as soon as any block runs a
// callback of `round`.
struct Fault {
  enum class Kind {
    kill,    // its processes and its store are destroyed
    freeze,  // its processes stop, with their connections open
  };
  Kind kind = Kind::kill;
  int machine = 0;
  std::uint64_t round = 0;
};

// What a job does about blocks that have no live copy, if its input can be read again. Either way
// it first pauses and names them.
enum class OnLoss : std::uint8_t {
  redo,  // computes them again after a bounded time
  wait,  // waits for a machine that holds them
};

// What a job has to work with. Choose the sizes of blocks and windows from it.
struct Resources {
  int machines = 1;
  int workers = 1;                 // on each machine
  std::uint64_t memory_bytes = 0;  // of each machine
  bool over_network = false;       // the machines are not all on this host
  int workers_per_core = 1;        // more if such machines have fewer cores than workers
};

// How to run a job. The same for every program that is built on the library.
struct RunOptions {
  int machines = 1;
  int processes = 0;  // on each machine; 0 shares out the cores
  std::string dir;    // empty for a new one
  std::string pool;   // the directory of a pool that runs the job; empty for this host
  // A group that may read status and logs, so that colleagues can watch. It is empty by default
  // because logs may hold what a job printed. Name one whose members may all see that. Its cost was
  // not measured (journal/private-files.md).
  std::string share_with;
  std::vector<std::uint32_t> schedule;  // empty for auto
  std::uint32_t commit_every = 0;       // in rounds; 0 for auto
  std::string ledger = "dir";
  std::string ledger_ca, ledger_cert, ledger_key;  // files, for an etcd cluster behind https
  // A shared folder or s3://BUCKET/KEY for a copy of the commits. Empty for the ledger's own place.
  std::string lasting_copy;
  OnLoss on_loss = OnLoss::redo;
  // The most that one machine's processes use together. By default, most of what it has.
  std::optional<std::uint64_t> memory_bytes;
  Recovery recovery = Recovery::replay;
  // The most that a worker spends on envelopes for replay, if there is memory. The default is 256.
  std::optional<std::uint32_t> replay_log_mb;
  // The most that a machine keeps of its datasets' chunks. The default is a third of its memory.
  std::optional<std::uint32_t> read_cache_mb;
  double failure_timeout_seconds = 1.5;  // how long a machine may go unheard
  double grace_seconds = 20;             // how long a machine may take to leave after SIGTERM
  // Prints the outcome as JSON. It is off because people read the default; turn it on for a script.
  // It changes only the form, so nothing was measured and it has no journal entry.
  bool json = false;
  // Looks for flaws in the callbacks that only a death would show, under layouts that the library
  // chooses. It is off because it runs the job several times on this host: a small census took 1.83
  // s for 0.19 s. Turn it on for a new or changed job, on a small input (journal/check.md).
  bool check = false;
  // Lets a program pass an append whose part is there already, and a finished job whose output it
  // has read. It is off because the program then sees later contents than it first did. Turn it on
  // if those cannot change its answer; there is no gain to measure
  // (journal/records-that-are-ahead.md).
  bool exist_ok = false;
  // --kill and --freeze, which show that a job survives a death. There are none by default because
  // each costs a recovery. Give them only in a test or a demonstration (journal/census-death.md has
  // what a death costs).
  std::vector<Fault> faults;
  // Lines of the program's own, shown as the job starts. A job that is refused never shows them.
  std::vector<std::string> announcements;
  // If not, a change to an output while `finish` runs is the user's, and no job replaces that file.
  bool finish_may_change_outputs = true;
  // The job is one call of a library, to its user. It shows no progress for its first second, and a
  // directory that nobody named is removed when the program has ended well.
  bool is_library_call = false;
  // If `processes` is 0, a local machine starts no more workers than this. It has no bearing on
  // resources(), and so none on the blocks.
  std::optional<int> useful_processes;

  std::vector<std::string> command;    // the whole command line, which `blockwork resume` repeats
  std::vector<std::string> arguments;  // those of its words that are the program's own
  std::vector<std::string> given;      // and those that are run options, to pass on to another job

  // Picks the run options out of a command line, and leaves the other words in `arguments`, in
  // order. Throws BadInput for a missing or malformed value.
  static RunOptions parse(int argc, const char* const* argv);
  // The description of the run options, for a program's own --help.
  static std::string help();
  // What these options come to, with the defaults filled in. Every machine of a job and every
  // resume of it gets the same answer, as it must if the plan is to be the same. Real machines
  // that differ get the figures of the first to ask, so under `blockwork node` it waits for the
  // ledger, and throws BadInput if that cannot be used.
  Resources resources() const;
  void warn_of_misspellings() const;    // such as --machine, which the program may well ignore
  void exit_if_asked_for_help() const;  // prints it, if --help is the program's only argument
};

}  // namespace bw
