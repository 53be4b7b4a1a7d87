#include "launcher/own_finish.hpp"

#include <fmt/format.h>

#include <blockwork/detail/publisher_role.hpp>
#include <random>

#include "job/ledger_client.hpp"
#include "protocol/publishing/finish_log.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

void begin_finish(const PreparedJob& job, const Record& record, Hash digest) {
  const std::unique_ptr<Registers> registers =
      storage::open_registers(job.setup.ledger, job.file.node->share_with);
  std::random_device random;
  const FinishCall call{job.file.node->name, std::uniform_int_distribution<std::uint64_t>()(random),
                        digest};
  std::optional<FinishVerdict> verdict;
  wait_for_ledger(
      [&] {
        verdict = try_to_begin_finish(*registers, record, call);
        return verdict.has_value();
      },
      [&] {
        throw JobFailed("stopped by a signal while waiting for the ledger; continue with: " +
                        job.resume_command());
      });
  if (verdict->may_begin) return;
  if (verdict->to_stop.empty()) {
    throw JobFailed("this result has been withdrawn, and another computed since; continue with: " +
                    job.resume_command());
  }
  std::string command = job.resume_command();
  // On a pool that is a new job, which has no earlier `finish`.
  if (!Handover::from_environment().pool)
    command += fmt::format(" --stopped {}", fmt::join(verdict->to_stop, " --stopped "));
  throw JobFailed(fmt::format(
      "{0} fell silent in `finish`, and the result that has been computed since may differ. If "
      "such a machine wakes, it may overwrite what `finish` writes here. End the job's processes "
      "on {0}, and then continue with: {1}",
      fmt::join(verdict->to_stop, " and "), command));
}

}  // namespace

void note_stopped_machines(const JobDir& program_dir, const std::set<std::string>& machines) {
  if (machines.empty()) return;
  for (const fs::path& path : jobs_in(program_dir)) {
    const JobDir dir(path);
    if (!dir.holds_job()) continue;
    const JobFile job = dir.read_trusted();
    if (!job.node) continue;
    const HeldFolder held = storage::hold_trusted(job.ledger.dir);
    LedgerClient ledger(job.ledger);
    const bool answers = ledger.refresh();
    const std::optional<Record>& record = ledger.latest().record;
    if (answers && !record) continue;
    if (!answers || !try_to_note_stopped(*storage::open_registers(job.ledger, job.node->share_with),
                                         *record, machines))
      throw JobFailed("the ledger does not answer; bring it back, and give this command again");
  }
}

void guard_own_finish(const PreparedJob& job, const Record& record, const OutputFiles& outputs) {
  detail::PublisherRole& role = detail::publisher_role().value();
  role.run_unhurried = [&job, &record, &outputs, confirm = role.confirm,
                        run = role.run_unhurried](const std::function<void()>& finish) {
    confirm();  // so that a result which is withdrawn already is not entered
    begin_finish(job, record, outputs.digest_of_log(record.outcome->log.manifest));
    run(finish);
  };
}

}  // namespace bw
