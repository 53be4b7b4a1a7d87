// A pool's client, as a process. This drives protocol/session/client.hpp.

#include <fmt/format.h>

#include <blockwork/detail/pool.hpp>
#include <fstream>

#include "job/lease_keeper.hpp"
#include "job/program_dir.hpp"
#include "job/stop_signals.hpp"
#include "launcher/printing.hpp"
#include "objects/access.hpp"
#include "objects/shared.hpp"
#include "runtime/descendants.hpp"
#include "session/pool_progress.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

using session::Client;
using session::Verdict;

// So many of a pool's latest jobs keep their ledgers and logs.
constexpr int jobs_kept = 32;

// The requests that this process waits for, and whether another thread has asked to cancel each.
struct Awaited {
  fs::path pool;
  bool is_cancelled = false;
};
using OwnRequests = objects::Shared<std::map<Hash, Awaited>>;

class Submission {
 public:
  Submission(const PoolDir& pool, const JobRequest& request, std::string_view payload)
      : pool_(pool),
        machines_(request.machines),
        request_(pool.write(request, payload)),
        client_(*jobs_, *seats_, to_bytes(request_), random_number()) {
    OwnRequests::with([&](auto& all) { all[request_] = {pool.path()}; });
    client_.wait_while([this] { return pool_.is_held(); });
  }
  Submission(const Submission&) = delete;
  ~Submission() {
    OwnRequests::with([&](auto& all) { all.erase(request_); });
    pool_.remove(request_);
  }

  void await(const session::PoolProgress::Hook& on_progress) {
    const StopSignals signals(on_progress ? StopSignals::Sigint::leave
                                          : StopSignals::Sigint::count);
    session::PoolProgress progress(pool_, on_progress);
    const Clock::time_point began_at = Clock::now();
    try {
      while (StopSignals::count() == 0 && !is_cancelled_here() && step()) {
        fail_if_stuck();
        progress.show(client_, state_);
        std::this_thread::sleep_for(
            std::clamp<Duration>((Clock::now() - began_at) / 50, 1ms, Timeouts::pool_poll));
      }
      progress.show(client_, state_);
    } catch (...) {
      cancel();
      throw;
    }
    cancel();
  }

  detail::PoolOutcome outcome() const {
    const std::optional<Verdict> verdict =
        state_ == Client::State::settled ? client_.log().verdict() : std::nullopt;
    if (verdict && !verdict->machine.empty()) return collect(*verdict);
    if (StopSignals::count() > 0) {
      throw JobFailed(is_over()
                          ? "stopped by a signal; the job is cancelled, and the pool goes on"
                          : "stopped by a signal; the job may still run, so cancel it with: " +
                                command_on("pool --cancel --dir", pool_.path()));
    }
    if (is_cancelled_here() && is_over()) throw JobFailed("this process has cancelled the job");
    if (verdict && verdict->kind == Verdict::Kind::cancelled)
      throw JobFailed("another client has cancelled the job");
    throw JobFailed(fmt::format("the pool in {} has no machines left; {}", pool_.path().string(),
                                pool_.how_to_start()));
  }

 private:
  bool is_cancelled_here() const {
    return OwnRequests::with([&](const auto& all) { return all.at(request_).is_cancelled; });
  }

  bool is_over() const {
    return state_ == Client::State::settled || state_ == Client::State::withdrawn;
  }

  bool step() {
    if (is_over()) return false;
    const Client::State before = std::exchange(state_, client_.step(clock_.now()));
    if (before == Client::State::queued && state_ == Client::State::running) {
      describe_for_status(pool_.job(client_.log().job()));
      remove_stores(client_.log().job() - 2);
      remove_job(client_.log().job() - jobs_kept);
    }
    return !is_over();
  }

  void fail_if_stuck() {
    if (client_.is_answered()) answered_at_ = clock_.now();
    if (state_ != Client::State::queued || clock_.now() - answered_at_ < Timeouts::launcher_write)
      return;
    throw JobFailed(
        fmt::format("cannot submit the job in {}. If its disk is not full, it is damaged: start a "
                    "pool in a new directory",
                    pool_.session().string()));
  }

  void cancel() {
    client_.cancel();
    const Clock::time_point deadline = Clock::now() + Timeouts::launcher_write;
    while (step() && Clock::now() < deadline) std::this_thread::sleep_for(Timeouts::pool_poll);
  }

  void describe_for_status(const JobDir& dir) const {
    JobFile file;
    file.machines = machines_;
    file.ledger.dir = dir.ledger();
    file.node.emplace();
    storage::claim_directory(dir.path());
    dir.write(file);
  }

  // Those of machines that died in that job. The others have removed theirs by now.
  void remove_stores(int job) const {
    std::error_code ignored;
    fs::remove_all(through_held(pool_.job(job).path() / "stores"), ignored);
  }

  // Its client may have died and left the request, or be suspended and still want the result.
  void remove_job(int job) const {
    if (job < 1) return;
    session::JobLog before(*jobs_, job - 1, "", 0);
    if (before.refresh({}) && before.sequel() == session::Sequel::continued) {
      const Hash request = from_bytes<Hash>(before.next_job());
      if (pool_.is_awaited(request)) return;
      pool_.remove(request);
    }
    std::error_code ignored;
    fs::remove_all(through_held(pool_.job(job).path()), ignored);
  }

  detail::PoolOutcome collect(const Verdict& verdict) const {
    const auto file = [&](std::string_view kind) {
      return pool_.file_of(client_.log().job(), verdict.machine, kind);
    };
    std::string result = read_file(file("result")).value_or("");
    const std::optional<std::string> out = read_file(file("out"));
    const std::optional<std::string> err = read_file(file("err"));
    if (!err || (verdict.exit_status == 0 && !out))
      throw JobFailed("the job has ended, but its logs are gone: " + file("err").string());
    if (verdict.exit_status > 128) {
      throw JobFailed(fmt::format("the job's program has died on every machine ({} on {}); see {}",
                                  strsignal(verdict.exit_status - 128), verdict.machine,
                                  file("err").string()));
    }
    std::error_code ignored;
    fs::remove(through_held(file("result")), ignored);
    return {verdict.exit_status, out.value_or(""), *err, std::move(result)};
  }

  const PoolDir& pool_;
  const int machines_;
  const Hash request_;
  const storage::File awaiting_ = pool_.await(request_);
  const std::unique_ptr<Registers> jobs_ = pool_.job_registers();
  const std::unique_ptr<Registers> seats_ = pool_.seat_registers();
  Client client_;
  Client::State state_ = Client::State::queued;
  WatchedClock clock_;
  Time answered_at_{};
};

// umask() could tell it only by changing it, while other threads may be making files.
std::uint32_t own_umask() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Umask:")) return std::stoi(line.substr(6), nullptr, 8);
  }
  return 077;
}

detail::PoolOutcome run_in(const std::string& cwd, const PoolDir& pool,
                           const detail::PoolJob& job) {
  const JobRequest request{{job.executable, job.command, cwd, program_of({}).hash_seed},
                           job.server_key,
                           pool.resources().machines,
                           random_number(),
                           objects::name_of_server(),
                           own_umask()};
  Submission submission(pool, request, job.payload);
  submission.await(job.on_progress);
  return submission.outcome();
}

bool cancel_running_job(const PoolDir& pool, const auto& is_meant) {
  const std::unique_ptr<Registers> registers = pool.job_registers();
  session::LatestJob latest(*registers, "", random_number());
  const Verdict cancelled{Verdict::Kind::cancelled};
  const bool is_current = latest.catch_up({});
  if (is_current && (latest.log().verdict() || !is_meant(latest))) return false;
  if (!is_current || !latest.log().settle(cancelled))
    throw JobFailed("cannot write to " + pool.session().string());
  return latest.log().verdict() == cancelled;
}

}  // namespace

detail::PoolOutcome detail::run_on_pool(const RunOptions& options, const PoolJob& job) {
  if (options.command.empty()) StopSignals::forget();  // a notebook's next cell is a new request
  return run_in(fs::current_path(), PoolDir(options.pool), job);
}

bool detail::is_for_pool(const RunOptions& options) {
  return !options.pool.empty() && !options.check && !is_in_worker() &&
         !Handover::from_environment().node;
}

int detail::relay_to_pool(const RunOptions& options) try {
  const Program program = program_of(options);
  const PoolOutcome outcome =
      run_in(program.cwd, PoolDir(options.pool), {program.executable, program.command});
  std::fwrite(outcome.err.data(), 1, outcome.err.size(), stderr);
  std::fwrite(outcome.out.data(), 1, outcome.out.size(), stdout);
  flush_standard_output();
  return outcome.exit_status;
} catch (const std::exception& error) {
  if (options.json) print_failure(error.what());
  throw;
}

bool detail::cancel_on_pool(const std::string& dir, std::optional<int> job) {
  return cancel_running_job(PoolDir(dir), [&](const session::LatestJob& running) {
    return !job || job == running.log().job();
  });
}

bool detail::cancel_own_on_pool(const std::string& dir) {
  const PoolDir pool(dir);
  bool has_own = false;
  OwnRequests::with([&](auto& all) {
    for (auto& [request, own] : all) {
      if (own.pool == pool.path()) has_own = own.is_cancelled = true;
    }
  });
  return has_own || cancel_running_job(pool, [&](const session::LatestJob& running) {
           return !pool.is_awaited(from_bytes<Hash>(running.submission()));
         });
}

Resources detail::resources_of_pool(const std::string& dir) { return PoolDir(dir).resources(); }

}  // namespace bw
