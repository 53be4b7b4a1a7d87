#include "protocol/coordinator.hpp"

#include "protocol/relay.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

// A decision looks at every machine, so in a larger job it is made once a tick, not once a report.
constexpr std::size_t most_machines_for_instant_decisions = 32;
constexpr Duration between_ledger_reads = 500ms;
constexpr Duration resend_record_after = 500ms;

}  // namespace

Coordinator::Coordinator(NodeContext& context, LedgerView& ledger, Deposed deposed)
    : context_(context),
      ledger_(ledger),
      roll_(context, view(), deposed),
      checkpoints_(context.now, CheckpointPolicy(ledger.checkpoint_history(),
                                                 context.settings.save_bytes_per_second)),
      view_version_(record().version),
      commit_version_(record().version),
      generation_began_at_(context.now) {
  if (record().commit) pulse_.round = record().commit->round;
  quarantine_timer_.on_health(record().health, context.now);
}

void Coordinator::on_record(const Record& before) {
  // A record that was read from the ledger has new pointers even to what has not changed. Taking
  // its commit for a new one does no harm.
  if (!before.view || before.view->epoch != view().epoch) view_version_ = record().version;
  if (before.commit != record().commit) commit_version_ = record().version;
  if (before.generation != record().generation) {
    errands_.clear();
    output_.on_generation();
    alone_since_.reset();
    has_noted_pieces_ = false;
    generation_began_at_ = context_.now;
  }
  checkpoints_.advance_clock(context_.now, is_running());
  checkpoints_.on_record(before, record());
  if (before.tally.commits != record().tally.commits) full_stores_.on_commit();
  roll_.on_view(view());
  quarantine_timer_.on_health(record().health, context_.now);
  decide();
}

void Coordinator::on_report(Report report) {
  if (report.version > record().version) ledger_.refresh({});
  roll_.on_report(std::move(report));
  has_news_ = true;
  if (roll_.contacts().size() <= most_machines_for_instant_decisions) decide();
}

void Coordinator::on_echo(const Echo& echo) {
  if (probe_.on_echo(echo)) decide();
}

void Coordinator::tick() {
  // It may have been deposed, or the operator may have spoken.
  ledger_.refresh(ledger_.can_propose() ? between_ledger_reads : pace::pulse);
  if (has_news_ || context_.now - decided_at_ >= pace::pulse / 2) decide();
}

void Coordinator::decide() {
  has_news_ = false;
  decided_at_ = context_.now;
  checkpoints_.advance_clock(context_.now, is_running());
  context_.crowding_anywhere = roll_.worst_crowding();
  if (!record().ending && ledger_.can_propose()) {
    if (std::optional<Record> next = next_record()) ledger_.propose(std::move(*next));
  }
  for (auto& [name, contact] : roll_.contacts()) direct(contact);
  if (!record().ending) probe_.advance(view());
  beat();
}

// Work that is complete counts before the loss of the machine that did it.
std::optional<Record> Coordinator::next_record() {
  if (!view().started()) return change_epoch();
  const std::optional<Progress> total = total_progress();
  Copies copies(roll_, view(), record().generation);
  if (has_outputs()) {
    output_.update({record(), copies, current_reports(), total, cut(), alone_since_.has_value()});
  }

  if (total) observe_load(*total);

  std::optional<Record> next = end_in_failure();
  if (!next) next = finish(copies, total);
  if (!next && !record().start_over) next = commit(copies, total);
  if (!next) next = change_epoch();
  if (!next) next = evict_straggler(copies, total);
  if (!next) next = choose_schedules();
  if (!next) next = repair(copies);
  if (!next) next = release_machines();
  errands_ = copies.take_errands();
  return next;
}

// Its latest report, if that speaks for all of its workers in this generation.
const Report* Coordinator::current_report(const Member& member) const {
  const std::optional<Report>& report = roll_.of(member).report;
  const bool is_current = member.alive && report && report->life == member.crew.life &&
                          report->progress.generation == record().generation;
  return is_current ? &*report : nullptr;
}

// Of the members that have one, by rising id.
std::vector<Coordinator::CurrentReport> Coordinator::current_reports() const {
  std::vector<CurrentReport> reports;
  for (MachineId machine; machine.value < view().members.size(); machine = machine + 1) {
    if (const Report* report = current_report(view().member(machine)))
      reports.push_back({machine, *report});
  }
  return reports;
}

// Nothing unless every member has been heard in this generation.
std::optional<Progress> Coordinator::total_progress() const {
  const std::vector<CurrentReport> reports = current_reports();
  if (reports.empty() || reports.size() < view().count_alive()) return std::nullopt;
  Progress total = reports.front().report.progress;
  for (const auto& [machine, report] : std::span(reports).subspan(1))
    combine(total, report.progress);
  return total;
}

void Coordinator::direct(Contact& contact) {
  const Time now = context_.now;
  const std::optional<MachineId> machine = contact.machine;
  const bool is_member = machine && view().member(*machine).alive;
  if (!is_member && (!contact.report || now - contact.spoke_at > context_.longest_silence()))
    return;

  Directive directive{.version = record().version, .to = contact.node.boot, .cut = cut()};
  directive.powerless = ledger_.silent();
  directive.crowding = context_.crowding_anywhere;
  if (machine && errands_.contains(*machine)) directive.errands = errands_.at(*machine);
  if (machine) directive.output = output_.assignment_of(*machine);
  const bool is_new_version = contact.told.version != directive.version;
  if (!is_new_version && contact.told.cut == cut() && contact.told.errands == directive.errands &&
      contact.told.output == directive.output &&
      now - contact.told_at < context_.timeouts().heartbeat()) {
    return;
  }
  bring_up_to_date(contact, is_member);
  directive.serial = ++serial_;
  contact.told = directive;
  contact.told_at = now;
  context_.host.send(contact.node.address, Lane::control, std::move(directive));
}

void Coordinator::bring_up_to_date(Contact& contact, bool is_member) {
  const std::uint64_t known = contact.report ? contact.report->version : 0;
  if (known >= record().version) return;
  const bool is_new_version = contact.told.version != record().version;
  const bool is_relayed = is_member && !record().ending;
  if (is_relayed && known >= contact.told.version) contact.record_sent_at = context_.now;
  const bool is_overdue = contact.broken || context_.now - contact.record_sent_at >
                                                context_.crowding().stretched(resend_record_after);
  if (!is_overdue && (is_relayed || !is_new_version)) return;

  contact.record_sent_at = context_.now;
  context_.host.send(
      contact.node.address, Lane::control,
      make_update(record(), known, known >= view_version_, known >= commit_version_));
}

}  // namespace bw
