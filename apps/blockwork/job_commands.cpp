#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include "commands.hpp"
#include "core/linux.hpp"
#include "job/pool_dir.hpp"
#include "job/program_dir.hpp"
#include "job/sequence_dir.hpp"
#include "launcher/existing_outputs.hpp"
#include "launcher/gate.hpp"
#include "launcher/own_finish.hpp"
#include "status/status.hpp"
#include "storage/permissions.hpp"

namespace command {
namespace {

// Of a program that runs several jobs, that of the latest.
bw::JobDir latest_job_in(const std::string& path) {
  return bw::JobDir(bw::jobs_in(bw::job_or_latest_of_pool(path)).back());
}

// The directory may have been moved away, and its name given to another job.
void check_store_belongs(const bw::JobDir& store, const bw::JobFile& job) {
  if (!job.node || !job.node->is_slurms) return;
  const bw::JobDir dir(job.node->jobs_dir);
  if (dir.holds_job()) {
    std::string key = dir.read_trusted().ledger.key;
    if (key.empty()) key = "blockwork/" + default_job_name(dir.secret());
    if (key == job.first_node.value_or(*job.node).ledger.key) return;
  }
  throw bw::BadInput(fmt::format(
      "{} no longer holds the job of the store {}; name the directory that it was moved to",
      dir.path().string(), store.path().string()));
}

// A store that `blockwork slurm` has made is of no use alone.
bw::JobDir dir_to_resume(const std::string& path) {
  const bw::JobDir dir(path);
  const bw::JobFile job = dir.read_trusted();
  check_store_belongs(dir, job);
  return bw::JobDir(job.node && job.node->is_slurms ? job.node->jobs_dir : path);
}

// A resume begins with the program's first job, so it would come to a running one's lock too late.
void refuse_if_running(const bw::JobDir& program_dir) {
  for (const bw::fs::path& dir : bw::jobs_in(program_dir)) {
    if (dir == program_dir.path() || !bw::JobDir(dir).in_use_on_any_host()) continue;
    throw bw::BadInput(fmt::format("a job is still running in {}; see: {}", dir.string(),
                                   bw::command_on("status", dir)));
  }
  if (!bw::is_program_running(program_dir)) return;
  throw bw::BadInput(
      fmt::format("the program of {} is still running its own code; wait for it, or stop it",
                  program_dir.path().string()));
}

// For a job that is done. What cannot be read says nothing.
bool is_program_unfinished(const bw::JobDir& dir) try {
  const bw::JobFile job = dir.read();
  if (!job.node) {
    const bw::JobDir program(bw::program_dir_of(dir, job));
    return bw::storage::status_of(program.program_goes_on()).has_value();
  }
  const bool is_slurms_dir = job.node->name.empty();
  if (!is_slurms_dir && job.node->jobs_dir.empty()) return false;
  const bw::SequenceDir sequence(is_slurms_dir ? bw::program_dir_of(dir, job)
                                               : bw::fs::path(job.node->jobs_dir));
  // A pool's job cannot be resumed, and its client is told how the program has ended.
  if (bw::PoolDir::is_at(sequence.path().parent_path().parent_path())) return false;
  const int latest = sequence.latest_job();
  // Slurm's command marks an ending whenever it exits, but removes the last result only on success.
  if (is_slurms_dir || job.node->is_slurms) return sequence.has_result(latest);
  if (sequence.has_ended(latest)) return sequence.sequel(latest) == bw::session::Sequel::failed;
  return latest > 1 || sequence.has_result(latest);
} catch (const std::exception&) {
  return false;
}

struct Report {
  std::string text;  // or why there is none
  int exit_status = 0;
  bool ledger_answers = true;
};

Report report_on(const std::string& dir, bool json) try {
  const bw::JobDir latest = latest_job_in(dir);
  bw::Status status = bw::look_up_status(latest);
  // A ledger that is silent may share a hung file system with the program's directory.
  const bool may_look = status.ledger_answers || latest.read().own_etcd;
  status.is_program_unfinished =
      status.state == bw::JobState::done && may_look && is_program_unfinished(latest);
  return {json ? as_json(status) : as_text(status), 0, status.ledger_answers};
} catch (const bw::BadInput& error) {
  return {error.what(), 2};
} catch (const std::exception& error) {
  return {error.what(), 1};
}

// A process cannot exit while one of its threads waits for a hung disk. So the ledger is read in a
// child, which lets go of our output and can be left behind.
Report report_from_a_child(const std::string& dir, bool json) {
  std::array<int, 2> ends{};
  bw::checked(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  const bw::Fd ours(ends[0]);
  const int theirs = ends[1];
  const pid_t child = bw::spawn({theirs}, [&] {
    const bw::Bytes report = bw::to_bytes(report_on(dir, json));
    for (std::string_view rest = report.text(); !rest.empty();) {
      const ssize_t count = write(theirs, rest.data(), rest.size());
      if (count < 0 && errno != EINTR) break;
      rest.remove_prefix(std::max<ssize_t>(count, 0));
    }
    bw::close_descriptors(0);
    _exit(0);
  });
  close(theirs);
  std::string received;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0; (count = read(ours.get(), buffer.data(), buffer.size())) != 0;) {
    if (count < 0 && errno != EINTR) break;
    received.append(buffer.data(), std::max<ssize_t>(count, 0));
  }
  if (received.empty()) throw bw::JobFailed("the process that reads the job's status was killed");
  auto report = bw::from_bytes<Report>(bw::Bytes::copy_of(received));
  if (report.ledger_answers) waitpid(child, nullptr, 0);
  return report;
}

}  // namespace

int status(const Words& words) {
  std::string dir;
  bool json = false;
  CLI::App app("How a job is going.", "blockwork status");
  app.add_option("DIR", dir, "the job's directory, or a node's --store")->required();
  // Off for people, on for scripts, like RunOptions::json.
  app.add_flag("--json", json, "as one JSON object");
  parse(app, words);

  const Report report = report_from_a_child(dir, json);
  report.exit_status == 0 ? fmt::print("{}", report.text) : bw::say(report.text);
  return report.exit_status;
}

int resume(const Words& words) {
  std::string path;
  bool json = false;
  bw::Handover handover;
  CLI::App app("Continues a job from its last commit, after all has stopped.", "blockwork resume");
  app.add_option("DIR", path, "the job's directory, or a node's --store")->required();
  // Off for people, on for scripts, like RunOptions::json.
  app.add_flag("--json", json, "the outcome as one JSON object");
  // Gets a job going whose commit cannot be used; there is no gain to measure. It is off because
  // all saved work is lost. Give it when a pause or a refusal says to (journal/operators.md).
  app.add_flag("--from-start", handover.from_start, "drop the commit and load the input again");
  std::set<std::string> stopped;
  app.add_option("--stopped", stopped,
                 "your word that this machine, which fell silent in `finish`, will not wake")
      ->type_name("NAME")
      ->allow_extra_args(false);
  add_unchanged_flag(app);
  add_same_jobs_flag(app);
  add_any_order_flag(app);
  // RunOptions::exist_ok says why it is off.
  app.add_flag_callback(
      "--exist-ok", [] { setenv(bw::exist_ok_variable, "1", 1); },
      "pass the appends whose parts are there already");
  parse(app, words);

  const bw::JobDir dir = dir_to_resume(path);
  bw::JobFile job = dir.read_trusted();
  bw::storage::hold_trusted(job.ledger.dir);
  if (job.command.empty()) throw bw::BadInput("that job was not started from a command line");
  if (chdir(job.cwd.c_str()) != 0) {
    throw bw::BadInput(fmt::format("the job was started in {}, which is gone", job.cwd));
  }
  std::erase(job.command, "--json");
  if (json) job.command.insert(std::ranges::find(job.command, "--"), "--json");
  handover.resumed = true;
  // The program holds this directory, but a new start removes the stores of later jobs.
  handover.resume_dir = job.first_node ? dir.path().parent_path() : dir.path();
  handover.process = getpid();
  handover.node = job.first_node ? job.first_node : job.node;
  if (job.node) {
    handover.node->dir = handover.resume_dir;  // it may have moved
    handover.takes_turns = !job.node->jobs_dir.empty();
  }
  refuse_if_running(
      bw::JobDir(job.first_node ? bw::fs::path(handover.node->dir) : bw::program_dir_of(dir, job)));
  bw::note_stopped_machines(bw::JobDir(handover.resume_dir), stopped);
  if (handover.node && !handover.node->name.empty()) bw::draw_tickets(handover);
  setenv(bw::hash_seed_variable, job.hash_seed.c_str(), /*replace=*/1);
  become_job(handover, job.executable, job.command);
}

int restart(const Words& words) {
  std::string path;
  CLI::App app("Has a paused job drop its commit and load its input again.", "blockwork restart");
  app.add_option("DIR", path, "the job's directory, or a node's --store")->required();
  parse(app, words);

  const bw::JobDir dir = latest_job_in(path);
  const bw::JobFile job = dir.read_trusted();
  check_store_belongs(dir, job);
  const bw::HeldFolder ledger = bw::storage::hold_trusted(job.ledger.dir);
  const bw::Status status = bw::look_up_status(dir);
  if (!status.running) {
    throw bw::BadInput("nothing is running; use: " +
                       bw::resume_command(dir, job, /*from_start=*/true));
  }
  // Status also says "paused" when the ledger does not answer, though no block may be missing.
  if (!status.ledger_answers) {
    throw bw::BadInput(
        "the ledger does not answer, and restarting the job cannot fix that; bring the ledger back "
        "first");
  }
  if (status.state != bw::JobState::paused) {
    throw bw::BadInput(fmt::format("the job is {}, not paused", name_of(status.state)));
  }
  if (status.awaits_room_for_copy() ||
      (status.missing.empty() && !status.no_room.empty() && !status.awaits_word)) {
    throw bw::BadInput("a restart would not help, since " + status.no_room);
  }
  const bw::Record& paused = status.record.value();
  const bool has_older_copy = paused.lasting && !paused.is_commit_lasting();
  bw::LedgerClient(job.ledger).amend([&](bw::Record& record) {
    // Any later save ends the pause that was seen. It may be the work of another restart.
    if (record.outcome || !record.has_saved_work() || record.start_over ||
        record.lineage.saves != paused.lineage.saves)
      return false;
    record.start_over = bw::StartOver::on_machines_left;
    return true;
  });
  // Machines of another launch may not go on from that copy.
  bw::say(has_older_copy && !status.awaits_word
              ? "the job will go back to its lasting copy; if it pauses there too, restart it again"
              : "the job will load its input again");
  return 0;
}

}  // namespace command
