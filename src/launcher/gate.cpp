#include "launcher/gate.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/detail/refusals.hpp>

#include "job/ledger_client.hpp"
#include "job/program_dir.hpp"
#include "job/sequence_dir.hpp"
#include "protocol/launches.hpp"
#include "status/status.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/store/run_mark.hpp"

namespace bw {
namespace {

// It is drawn as the library is loaded, so that children which the program forks share it.
const Ticket local_ticket = ticket_of_a_new_launch();

std::optional<Ticket> ticket_of_this_machine;
bool is_word_void = false;
bool is_job_older_than_command = false;

// The program has been running for some time, so the record proves only that no launch had begun
// before it started. Nor may a --from-start have come since, unless this process was given it too.
Ticket draw_late(const Handover& handover) {
  const NodeOptions& node = handover.first_node ? *handover.first_node : *handover.node;
  std::optional<Ticket> ticket;
  wait_for_ledger([&] { return (ticket = draw_ticket_for(node, handover.from_start)).has_value(); },
                  [] {
                    throw JobFailed(
                        "stopped by a signal while waiting for the ledger; give the same command "
                        "again");
                  });
  const bool may_be_stale =
      !ticket->is_of_first_launch() || (ticket->fresh_starts > 0 && !handover.from_start);
  if (may_be_stale && !is_said_to_be_unchanged()) ticket->launch = ticket_of_a_new_launch().launch;
  return *ticket;
}

bool is_said(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr && std::string_view(value) == "1";
}

bool has_unfinished_run(const NodeOptions& node) {
  const JobDir dir(node.dir);
  const std::optional<Record> copy = read_record_copy(dir.last_record());
  const bool has_failed = copy && copy->outcome && !copy->is_done();
  return storage::run_of_store(dir.store(node.name)) && !has_failed &&
         !storage::status_of(dir.last_delivery());
}

// Returns nothing while the ledger takes no writes. If the register is damaged, a process has no
// evidence, and so shares its launch with nobody.
std::optional<LaunchId> first_launch_in(Registers& registers) {
  const std::string name = "first-launch";
  const Bytes own = to_bytes(LaunchId(random_number()));
  std::optional<Bytes> agreed = registers.propose(name, own, Durable::yes);
  if (!agreed) agreed = registers.read(name);
  if (agreed && agreed->empty()) return std::nullopt;
  return from_bytes<LaunchId>(agreed.value_or(own));
}

}  // namespace

bool is_said_to_be_unchanged() { return is_said(unchanged_variable); }
bool is_any_order_allowed() { return is_said(any_order_variable); }

std::optional<Ticket> draw_ticket_for(const NodeOptions& node, bool from_start) {
  std::optional<SequenceDir> sequence;
  if (!node.jobs_dir.empty()) sequence.emplace(node.jobs_dir);
  // They hold the ledger's directory, so the record is read from the same file system.
  const std::unique_ptr<Registers> registers =
      storage::open_registers(node.ledger, node.share_with);
  std::optional<Record> record;
  std::optional<CoordinatorStatus> status;
  const auto read = [&](int job) {
    LedgerClient ledger(sequence ? sequence->ledger_of(job, node.ledger) : node.ledger);
    if (!ledger.refresh()) return false;
    record = ledger.latest().record;
    status = ledger.latest().coordinator_status;
    return true;
  };
  int job = sequence ? sequence->latest_job() : 1;
  try {
    if (!read(job)) return std::nullopt;
    // A directory that was restored from a backup may lack jobs that a ledger elsewhere still has.
    // By the record of an earlier one, this process could get the ticket of those that ran them.
    while (sequence && !node.ledger.endpoints.empty() && record && record->is_done()) {
      const Record done = *record;
      if (!read(job + 1)) return std::nullopt;
      if (!record) {
        record = done;
        break;
      }
      ++job;
    }
    // That is not its ledger, so nothing is written there.
    if (job == 1 && !record && !from_start && has_unfinished_run(node))
      return draw_ticket({LaunchId(random_number())});
    const std::optional<LaunchId> first = first_launch_in(*registers);
    if (!first) return std::nullopt;
    Ticket ticket =
        draw_ticket({*first, record ? &*record : nullptr, status ? &*status : nullptr, job});
    // A ledger that has lost a finished job must not make this process pass for one of its launch.
    if (sequence && sequence->has_result(job) && !(record && record->launch))
      ticket = ticket_of_a_new_launch();
    // Nor must a directory that is not mounted yet, and so hides the program's later jobs.
    if (sequence && record && record->is_done() && !storage::status_of(sequence->own_folder()))
      ticket.launch = ticket_of_a_new_launch().launch;
    if (is_said_to_be_unchanged()) {
      while (job > 1 && !(record && record->launch)) {  // to the latest job that has placed blocks
        if (!read(--job)) return std::nullopt;
      }
      ticket = draw_ticket_on_word({*first, record ? &*record : nullptr});
    }
    if (sequence) ticket.fresh_starts = sequence->start();
    return ticket;
  } catch (const JobFailed&) {  // The launcher will say what is wrong with the record.
    return ticket_of_a_new_launch();
  }
}

Ticket ticket_of_a_new_launch() {
  return {.launch = LaunchId(random_number()), .fresh_starts = Ticket::after_any_start};
}

Ticket own_ticket(const detail::Plan& plan) {
  const Handover handover = Handover::from_environment();
  if (!ticket_of_this_machine) ticket_of_this_machine = handover.ticket;
  // A closed job needs none, but the program's next job may.
  if (handover.node && !ticket_of_this_machine &&
      (!plan.is_closed || !handover.node->jobs_dir.empty()))
    ticket_of_this_machine = draw_late(handover);
  if (handover.node && !plan.is_closed) use_ticket(handover);
  Ticket ticket = ticket_of_this_machine.value_or(local_ticket);
  // Elsewhere the work may yet pass to a launch with other settings, which no word has covered.
  const bool is_launch_final =
      !handover.node || handover.node->is_slurms || is_job_older_than_command;
  ticket.is_trusted =
      plan.is_closed || (is_said_to_be_unchanged() && !is_word_void && is_launch_final);
  ticket.orders = digest_of(to_bytes(plan.orders));
  return ticket;
}

void use_ticket(const Handover& handover) {
  static const bool is_first = [&] {
    const JobDir store((handover.first_node ? handover.first_node : handover.node)->dir);
    const std::string serial = std::to_string(handover.serial);
    if (read_file(store.last_ticket()) == serial) return false;
    storage::try_replace_file(store.last_ticket(), serial, Durable::no);
    return true;
  }();
  if (!is_first && !is_word_void) leave_own_launch();
}

void come_to_job(bool had_finished_before_command) {
  is_job_older_than_command = had_finished_before_command;
}

void join_new_launch(std::uint32_t fresh_starts) {
  if (!ticket_of_this_machine) ticket_of_this_machine = Handover::from_environment().ticket;
  if (!ticket_of_this_machine || ticket_of_this_machine->fresh_starts == Ticket::after_any_start)
    return;
  ticket_of_this_machine->launch = ticket_of_this_machine->first_launch;
  ticket_of_this_machine->fresh_starts = fresh_starts;
}

void leave_own_launch() {
  if (!ticket_of_this_machine) ticket_of_this_machine = Handover::from_environment().ticket;
  if (ticket_of_this_machine) ticket_of_this_machine->launch = ticket_of_a_new_launch().launch;
  is_word_void = true;
}

fs::path mark_of_refused_work(const JobDir& dir, const std::string& machine) {
  return dir.logs() / (machine + ".needs-word");
}

void refuse_saved_work(const std::string& resume, const std::string& from_start) {
  const Handover handover = Handover::from_environment();
  if (handover.node && handover.node->is_slurms && handover.ticket) {
    storage::try_replace_file(
        mark_of_refused_work(JobDir(handover.node->jobs_dir), handover.node->name),
        std::to_string(handover.ticket->launch.value), Durable::no);
  }
  throw BadInput(fmt::format(
      "the job runs your own code, and a new launch cannot tell whether what that reads has "
      "changed. The saved work is kept. If nothing has changed: {} --unchanged. To compute it all "
      "again: {}",
      resume, from_start));
}

void refuse_other_orders(const Record& record, const detail::Plan& plan, const JobDir& dir,
                         const JobFile& file) {
  if (is_any_order_allowed() || !has_work_in_other_order(record, own_ticket(plan))) return;
  std::vector<std::string> names;
  for (const auto& [name, digest] : plan.orders) names.push_back(name);
  if (names.empty()) names.emplace_back("a variable of the environment");
  throw BadInput(fmt::format(
      "the job may depend on {}, and that is not as it was in the earlier run. The saved "
      "work is kept. If it cannot change the answer: {}{} --any-order. To compute it all again: {}",
      fmt::join(names, " and "), resume_command(dir, file),
      is_said_to_be_unchanged() ? " --unchanged" : "",
      resume_command(dir, file, /*from_start=*/true)));
}

void refuse_ledger_of_other_job() {
  throw detail::OtherJob(
      "the ledger holds a job with another program, plan, arguments, secret or input (the sizes "
      "and times of input files count); use another ledger or --job");
}

}  // namespace bw
