#include "session/program_runner.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>

#include "job/ledger_client.hpp"
#include "job/sequence_dir.hpp"
#include "launcher/delivery.hpp"
#include "storage/permissions.hpp"

namespace bw::session {

ProgramRunner::ProgramRunner(const PoolDir& pool, MachineOptions options)
    : pool_(pool),
      options_(std::move(options)),
      pool_name_(fmt::format("{:016x}", Secret::load(pool.secret(), "the pool's name").job())) {}

fs::path ProgramRunner::store() const {
  if (options_.store.empty()) return pool_.job(job_).path() / "stores" / name();
  return fs::path(options_.store) / fmt::format("{}-{}-{}", pool_name_, job_, name());
}

// The key keeps a late machine of one job from being heard in the next.
LedgerPlace ProgramRunner::ledger() const {
  return {.dir = pool_.job(job_).ledger(), .key = fmt::format("blockwork/{}-{}", pool_name_, job_)};
}

Handover ProgramRunner::prepare(const JobRequest& request) const {
  const JobDir shared = pool_.job(job_);
  for (const fs::path& folder : {shared.ledger(), store()}) storage::claim_directory(folder);
  std::error_code ignored;
  fs::create_directory_symlink(shared.logs(), through_held(JobDir(store()).logs()), ignored);
  NodeOptions node;
  node.name = name();
  node.dir = store();
  node.secret = pool_.secret();
  node.network.listen = node.network.advertise = options_.listen;
  node.ledger = ledger();
  node.machines = request.machines;
  node.processes = options_.processes;
  node.jobs_dir = shared.path();
  return {.node = node,
          .takes_turns = true,
          .pool = PoolPlace{pool_.path(), job_, options_.machines_on_host},
          .ticket = Ticket{LaunchId(request.serial), Ticket::after_any_start},
          .serial = random_number()};
}

// A job that has not begun would take whatever has its outputs' names by now for its own to
// replace. If its client died with the pool, that may be what the user has computed in its place.
bool ProgramRunner::is_left_over(Hash request) const {
  if (job_ > job_before_it_came_ || pool_.is_awaited(request)) return false;
  LedgerClient client(ledger());
  return !client.refresh() || !client.latest().record;
}

void ProgramRunner::launch(Hash hash) {
  for (const fs::path& folder : {pool_.job(job_).path(), pool_.job(job_).logs()})
    storage::claim_directory(folder);
  if (is_left_over(hash))
    throw JobFailed("the job's client is gone, and the job had not begun; submit it again");
  const JobRequest request = pool_.read(hash);
  const auto file = [&](std::string_view kind) { return pool_.file_of(job_, name(), kind); };
  // A payload is code, so it is not reached by a name that another account could give away.
  const Task task{prepare(request).text(),
                  file("out"),
                  file("err"),
                  for_children(through_held(pool_.payload_of(hash))),
                  file("result"),
                  request.object_server,
                  request.umask};
  if (request.server_key.empty()) {
    child_ = spawn({}, [&] {
      checked(dup2(storage::File("/dev/null", O_RDONLY).fd(), STDIN_FILENO), "start a program");
      become(request, task);
    });
    return;
  }
  if (!server_ || !server_->serves(request)) server_.emplace(request, task);
  server_->start(task);
}

void ProgramRunner::start(int job, const Bytes& submission) {
  remove_idle_store();
  has_store_ = true;
  job_ = job;
  child_ = 0;
  exit_status_.reset();
  kill_at_.reset();
  try {
    launch(request_.emplace(from_bytes<Hash>(submission)));
  } catch (const std::exception& error) {
    storage::try_replace_file(pool_.file_of(job_, name(), "err"),
                              fmt::format("blockwork: {}\n", error.what()), Durable::no);
    note_exit(1);
  }
}

bool ProgramRunner::is_running() {
  if (exit_status_) return false;
  const std::optional<int> status = child_ != 0 ? reap(child_) : server_->exit_status();
  if (status) note_exit(*status);
  return !status;
}

void ProgramRunner::note_exit(int status) {
  exit_status_ = status;
  if (status != 0 && !kill_at_ && !is_asked_to_leave_) {
    storage::try_replace_file(pool_.file_of(job_, name(), "failed"), std::to_string(status),
                              Durable::no);
  }
}

// Until the job is settled, other machines may still read the store, unless it is on this one's
// disk.
void ProgramRunner::remove_idle_store() {
  // A request may hold a signed URL, and a client that has died cannot remove it.
  if (request_ && exit_status_ && pool_.is_settled(job_) == true) {
    if (!pool_.is_awaited(*request_)) pool_.remove(*request_);
    request_.reset();
  }
  if (!exit_status_ || !has_store_) return;
  if (options_.store.empty() && pool_.is_settled(job_) != true) return;
  has_store_ = false;
  std::error_code ignored;
  fs::remove_all(through_held(store()), ignored);
}

// A job has failed too if no holder can deliver its result, as when `finish` throws on each.
bool ProgramRunner::has_job_failed(int job_of_program) const {
  LedgerClient client(SequenceDir(pool_.job(job_).path()).ledger_of(job_of_program, ledger()));
  if (!client.refresh() || !client.latest().ended()) return false;
  const Record& record = *client.latest().record;
  if (!record.is_done()) return true;
  const std::vector<std::string> holders = result_holders(record);
  const auto has_thrown = [&](const std::string& holder) {
    const std::optional<std::string> status = read_file(pool_.file_of(job_, holder, "failed"));
    return status == "1" || status == "2";
  };
  return std::ranges::count(holders, name()) > 0 && std::ranges::all_of(holders, has_thrown);
}

AgentHost::Report ProgramRunner::report() {
  const int status = exit_status_.value();
  Report own{{Verdict::Kind::failed, name(), std::max(status, 1)}};
  try {
    const SequenceDir sequence(pool_.job(job_).path());
    // A call may find its answer without any job, and then nobody leads the program.
    if (status == 0 && !is_asked_to_leave_ &&
        storage::is_name_taken(sequence.own_folder()) == false)
      return {{Verdict::Kind::done, name()}, /*is_final=*/true};
    const int last = sequence.latest_job();
    if (!sequence.has_ended(last)) {
      own.is_final = status <= 2 && !is_asked_to_leave_ && has_job_failed(last);
      return own;
    }
    const std::string leader = sequence.leader(last);
    const bool is_here = leader == name();
    if (sequence.sequel(last) != Sequel::failed) return {{Verdict::Kind::done, leader}, is_here};
    return {{Verdict::Kind::failed, leader, is_here ? own.verdict.exit_status : 1}, is_here};
  } catch (const std::exception&) {  // The program has met the same damage, and has said so.
    return own;
  }
}

// A second signal makes a launcher quit at once, but lets it remove its temporary files. Once a
// job is done, only machines that wait or are late are left, and they have none.
void ProgramRunner::stop(const Verdict& verdict) {
  if (verdict.kind != Verdict::Kind::done &&
      storage::is_name_taken(mark_of_publishing(store())) == true)
    return;
  if (!kill_at_) {
    const bool is_done = verdict.kind == Verdict::Kind::done;
    kill_at_ = Clock::now() + (is_done ? Duration() : Timeouts::role_timeout);
    interrupt_at_ = Clock::now() + Timeouts::pool_poll / 2;  // or it might arrive first
    signal(SIGTERM);
  }
  if (Clock::now() >= interrupt_at_) {
    interrupt_at_ = Clock::time_point::max();
    signal(SIGINT);
  }
  if (Clock::now() >= *kill_at_) signal(SIGKILL);
}

void ProgramRunner::ask_to_leave() {
  if (!std::exchange(is_asked_to_leave_, true)) signal(SIGTERM);
}

void ProgramRunner::signal(int number) {
  if (child_ == 0) return server_->signal(number);
  kill(child_, number);
}

int ProgramRunner::file_to_watch() const {
  return exit_status_ || child_ != 0 ? -1 : server_->socket();
}

}  // namespace bw::session
