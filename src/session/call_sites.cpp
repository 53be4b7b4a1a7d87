#include "session/call_sites.hpp"

#include <fmt/format.h>

#include "launcher/gate.hpp"

namespace bw {
namespace {

// No later job had begun when this machine's command was given.
int latest_earlier_job(const ProgramNode& node) { return node.first.finished_jobs + 1; }

bool follows_a_launch(const ProgramNode& node) {
  if (node.first.resumed || is_said_to_be_unchanged()) return true;
  return !node.options().is_slurms && node.first.ticket && !node.first.ticket->is_of_first_launch();
}

bool may_have_earlier_work(const ProgramNode& node, int job) {
  if (job > latest_earlier_job(node) || !node.dir.has_begun()) return false;
  if (node.dir.has_result(job)) return true;
  const std::optional<Record> record = node.read_ledger(job).record;
  return record && (record->is_done() || (record->has_saved_work() && !record->start_over));
}

}  // namespace

int jobs_skipped_before(const ProgramNode& node, int last, Hash identity, int serial,
                        const detail::Plan& plan) {
  if (plan.call_site.empty()) return 0;
  for (int job = last + 1; job <= latest_earlier_job(node); ++job) {
    if (!node.dir.has_call_site(job, identity, plan.call_site)) continue;
    const int theirs = node.dir.serial_of(job, identity).value_or(0);
    if (theirs >= serial) return theirs - serial;
  }
  return 0;
}

// The two jobs have different identities, so the call is noted as a call site of neither.
void note_call(const ProgramNode& node, int job, const detail::Plan& plan) {
  if (plan.call.empty() || plan.stands_in || node.dir.has_result(job)) return;
  if (!has_noted_call(node, job, plan)) node.dir.note_call_site(job, Hash(), plan.call);
}

bool has_noted_call(const ProgramNode& node, int job, const detail::Plan& plan) {
  return node.dir.has_call_site(job, Hash(), plan.call);
}

void note_place_of_stand_in(const ProgramNode& node, int last, Hash identity, int serial,
                            const detail::Plan& plan) {
  for (int job = last + 1; plan.stands_in && node.dir.has_result(job); ++job) {
    if (node.dir.serial_of(job, identity) >= serial) return;
    if (!has_noted_call(node, job, plan)) continue;
    const int theirs = node.dir.serial_of(job, node.result_of(job).identity).value_or(0);
    if (theirs >= serial) return node.dir.note_serial(job, identity, theirs);
  }
}

void check_call_site(const ProgramNode& node, int job, Hash identity, const detail::Plan& plan) {
  if (plan.call_site.empty()) return;
  // This is asked first, since another machine may be noting the same call site just now.
  const bool has_any = node.dir.has_any_call_site(job, identity);
  if (has_any && node.dir.has_call_site(job, identity, plan.call_site)) return;
  const bool has_work = has_any && may_have_earlier_work(node, job);
  // This job takes the place of one that has saved nothing, and that must never get its result.
  if (has_any && !has_work && job <= latest_earlier_job(node) && follows_a_launch(node))
    node.dir.forget_other_call_sites(job, identity, plan.call_site);
  if (has_work && !is_any_order_allowed()) {
    // Without the word, the gate keeps this machine from the work, unless it is of the same launch.
    const bool is_later = node.first.resumed || job < latest_earlier_job(node);
    if (!is_said_to_be_unchanged() && !(plan.is_closed && is_later)) return;
    throw BadInput(fmt::format(
        "job {} was launched from another line, turn of a loop or folder, or with another argument "
        "or variable "
        "of the environment, so the script may have skipped it. The saved work is kept. If this is "
        "the same job: {}{} --any-order. To compute it all again: {}",
        job, node.resume_command(), is_said_to_be_unchanged() ? " --unchanged" : "",
        node.resume_command(/*from_start=*/true)));
  }
  node.dir.note_call_site(job, identity, plan.call_site);
}

}  // namespace bw
