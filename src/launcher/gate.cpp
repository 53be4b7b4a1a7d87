#include "launcher/gate.hpp"

#include <fmt/format.h>

#include <blockwork/detail/refusals.hpp>

#include "job/ledger_client.hpp"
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
std::optional<Ticket> ticket_on_word;
bool is_word_void = false;
bool is_job_older_than_command = false;

void take_tickets(const Handover& handover) {
  if (ticket_of_this_machine) return;
  ticket_of_this_machine = handover.ticket;
  ticket_on_word = handover.ticket_on_word;
}

[[noreturn]] void stop_waiting() {
  throw JobFailed("stopped by a signal while waiting for the ledger; give the same command again");
}

// The program has been running for some time, so the record proves only that no launch had begun
// before it started. Nor may a --from-start have come since, unless this process was given it too.
void draw_late(Handover handover) {
  if (handover.first_node) handover.node = handover.first_node;
  wait_for_ledger([&] { return draw_tickets(handover); }, stop_waiting);
  Ticket& ticket = *handover.ticket;
  if (!ticket.is_of_first_launch() || (ticket.fresh_starts > 0 && !handover.from_start))
    ticket.launch = ticket_of_a_new_launch().launch;
  take_tickets(handover);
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

std::optional<Ticket> draw_ticket_for(const NodeOptions& node, bool from_start, bool on_word) {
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
    if (on_word) {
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

}  // namespace

// Which words a job needs is not known until the program comes to it, so both tickets are drawn.
bool draw_tickets(Handover& handover) {
  const bool has_word = is_any_word_for_one_launch_said();
  handover.ticket = draw_ticket_for(*handover.node, handover.from_start, /*on_word=*/false);
  if (handover.ticket && has_word) {
    handover.ticket_on_word =
        draw_ticket_for(*handover.node, handover.from_start, /*on_word=*/true);
    if (!handover.ticket_on_word) handover.ticket.reset();
  }
  return handover.ticket.has_value();
}

Ticket ticket_of_a_new_launch() {
  return {.launch = LaunchId(random_number()), .fresh_starts = Ticket::after_any_start};
}

Ticket own_ticket(const detail::Plan& plan, Doubts doubts) {
  const Handover handover = Handover::from_environment();
  take_tickets(handover);
  // A closed job needs none, but the program's next job may.
  if (handover.node && !ticket_of_this_machine &&
      (!plan.is_closed() || !handover.node->jobs_dir.empty()))
    draw_late(handover);
  if (handover.node && !plan.is_closed()) use_ticket(handover);
  const bool has_words = !doubts.without_those_answered().any() && !is_word_void;
  Ticket ticket = ticket_of_this_machine.value_or(local_ticket);
  if (has_words && ticket_on_word) ticket = *ticket_on_word;
  // Elsewhere the work may yet pass to a launch with other settings, which no word has covered.
  const bool is_launch_final =
      !handover.node || handover.node->is_slurms || is_job_older_than_command;
  ticket.is_trusted = !doubts.any() || (has_words && is_launch_final);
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
  take_tickets(Handover::from_environment());
  for (std::optional<Ticket>* const held : {&ticket_of_this_machine, &ticket_on_word}) {
    if (!*held || (*held)->fresh_starts == Ticket::after_any_start) continue;
    (*held)->launch = (*held)->first_launch;
    (*held)->fresh_starts = fresh_starts;
  }
}

void leave_own_launch() {
  take_tickets(Handover::from_environment());
  if (ticket_of_this_machine) ticket_of_this_machine->launch = ticket_of_a_new_launch().launch;
  is_word_void = true;
}

fs::path mark_of_refused_work(const JobDir& dir, const std::string& machine) {
  return dir.logs() / (machine + ".needs-word");
}

void refuse_saved_work(const Doubts& doubts, const std::string& resume,
                       const std::string& from_start) {
  const Handover handover = Handover::from_environment();
  if (handover.node && handover.node->is_slurms && handover.ticket) {
    storage::try_replace_file(
        mark_of_refused_work(JobDir(handover.node->jobs_dir), handover.node->name),
        fmt::format("{} {}", handover.ticket->launch.value, doubts.words()), Durable::no);
  }
  throw BadInput(doubts.refusal(resume, from_start));
}

void agree_on_orders(const detail::Plan& plan, const NodeOptions& node, const std::string& job,
                     const std::string& resume) {
  if (plan.orders.empty()) return;
  // The name of the register covers the sets, so that a wrong program misleads no other machine.
  const std::vector<std::string> sets = orders_of(plan);
  const std::string name = fmt::format("orders-{:016x}", digest_of(to_bytes(job, sets)));
  const std::unique_ptr<Registers> registers =
      storage::open_registers(node.ledger, node.share_with);
  const Bytes own = to_bytes(digest_of(to_bytes(plan.orders)));
  std::optional<Bytes> first;
  wait_for_ledger(
      [&] {
        first = registers->read(name);
        if (first && first->empty()) first = registers->propose(name, own, Durable::yes);
        return first.has_value();
      },
      stop_waiting);
  if (first->text() == own.text() || is_any_order_allowed()) return;
  Doubts doubts = Handover::from_environment().resumed ? Doubts::about(plan) : Doubts();
  doubts.orders = sets;
  refuse_saved_work(doubts, resume, "start a new job, with a sorted list in place of each set");
}

void refuse_ledger_of_other_job() {
  throw detail::OtherJob(
      "the ledger holds a job with another program, plan, arguments, secret or input (the sizes "
      "and times of input files count); use another ledger or --job");
}

}  // namespace bw
