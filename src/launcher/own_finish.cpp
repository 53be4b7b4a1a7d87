#include "launcher/own_finish.hpp"

#include <blockwork/detail/publisher_role.hpp>

#include "job/ledger_client.hpp"
#include "protocol/publishing/finish_log.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

void ask_until_answered(const PreparedJob& job, const std::function<bool(Registers&)>& ask) {
  const std::unique_ptr<Registers> registers =
      storage::open_registers(job.setup.ledger, job.file.node->share_with);
  wait_for_ledger(
      [&] { return ask(*registers); },
      [&] {
        throw JobFailed("stopped by a signal while waiting for the ledger; continue with: " +
                        job.resume_command());
      });
}

void begin_finish(const PreparedJob& job, const Record& record, Hash digest) {
  bool has_warned = false;
  const auto warn = [&] {
    if (!std::exchange(has_warned, true))
      say("before you resume this job, stop the machine that fell silent in `finish`");
  };
  RoleLease::Answer answer{};
  ask_until_answered(job, [&](Registers& registers) {
    answer = try_to_begin_finish(registers, record, digest, job.heeded_warning, warn);
    return answer != RoleLease::Answer::unanswered;
  });
  if (answer == RoleLease::Answer::yes) return;
  throw JobFailed(
      "a machine fell silent in `finish`, and the result that has been computed since may differ. "
      "If that machine wakes, it may overwrite what `finish` writes here. Once it is surely "
      "stopped, continue with: " +
      job.resume_command());
}

}  // namespace

std::string read_warning_of_finish(const PreparedJob& job, const Record& record) {
  std::optional<std::string> warning;
  ask_until_answered(job, [&](Registers& registers) {
    warning = find_warning_of_finish(registers, record);
    return warning.has_value();
  });
  return *warning;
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
