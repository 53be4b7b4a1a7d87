#include "launcher/own_finish.hpp"

#include <blockwork/detail/publisher_role.hpp>

#include "job/ledger_client.hpp"
#include "protocol/publishing/finish_log.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

void begin_finish(const PreparedJob& job, const Record& record, Hash digest) {
  // A resume that has itself computed the result again was given before the user knew of any risk.
  const bool are_others_gone = job.was_resumed_after_end && !job.runs_again;
  const std::unique_ptr<Registers> registers =
      storage::open_registers(job.setup.ledger, job.file.node->share_with);
  RoleLease::Answer answer{};
  wait_for_ledger(
      [&] {
        answer = try_to_begin_finish(*registers, record, digest, are_others_gone, job.resumed_in);
        return answer != RoleLease::Answer::unanswered;
      },
      [&] {
        throw JobFailed("stopped by a signal while waiting for the ledger; continue with: " +
                        job.resume_command());
      });
  if (answer == RoleLease::Answer::yes) return;
  throw JobFailed(
      "a machine fell silent in `finish`, and the result that has been computed since may differ. "
      "If that machine wakes, it may overwrite what `finish` writes here. Once it is surely "
      "stopped, continue with: " +
      job.resume_command());
}

}  // namespace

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
