#include "protocol/launches.hpp"

#include <blockwork/detail/second_plan.hpp>

namespace bw {
namespace {

// It stays the same only while the job is stopped, or while its coordinator is still gathering the
// machines with which to go on. Any admission changes it, and so does each status that is written
// while the job runs or is paused, since a machine may then wait for hours without being admitted.
Bytes moment_of(const Record& record, const CoordinatorStatus* status) {
  std::vector<NodeInstanceId> members;
  for (const Member& member : record.view->members) members.push_back(member.node.instance);
  return to_bytes(record.launch, members,
                  status != nullptr ? to_bytes(status->under_way_at) : to_bytes(record.version));
}

}  // namespace

// All who start before the work has a launch get the same ticket. Later ones share a ticket only if
// they were started at one moment of the job, as when a stopped job is resumed on all machines.
Ticket draw_ticket(const LedgerAtCommand& ledger) {
  const Record* const record = ledger.record;
  const bool has_begun = record != nullptr && record->launch;
  const Bytes moment = has_begun ? moment_of(*record, ledger.status) : Bytes();
  Ticket ticket{.launch = ledger.first_launch,
                .fresh_starts = record != nullptr ? record->fresh_starts : 0,
                .first_launch = ledger.first_launch};
  if (has_begun || ledger.job > 1)
    ticket.launch = LaunchId(digest_of(to_bytes(ledger.first_launch, ledger.job, moment)));
  return ticket;
}

Ticket draw_ticket_on_word(const LedgerAtCommand& ledger) {
  Ticket ticket = draw_ticket(ledger);
  if (ledger.record != nullptr && ledger.record->launch) ticket.launch = *ledger.record->launch;
  return ticket;
}

std::optional<LaunchId> launch_for(const Record& record, const View& view) {
  if (record.has_saved_work() && !record.start_over) return record.launch;
  if (record.launch && count_able_to_work(record, view) > 0) return record.launch;
  // Of two launches with as many machines, the first wins over one that has been started since.
  std::map<LaunchId, std::pair<std::size_t, bool>> sizes;
  for (const Member& member : view.members) {
    if (!member.alive) continue;
    const Ticket& ticket = member.worker_group.ticket;
    auto& [machines, is_first] = sizes[ticket.launch];
    ++machines;
    is_first = is_first || ticket.is_of_first_launch();
  }
  if (sizes.empty()) return record.launch;
  return std::ranges::max_element(sizes, {}, &decltype(sizes)::value_type::second)->first;
}

std::size_t count_able_to_work(const Record& record, const View& view) {
  return std::ranges::count_if(view.members, [&](const Member& member) {
    return member.alive && may_work_for(record.launch, member.worker_group.ticket);
  });
}

bool has_work_in_other_order(const Record& record, const Ticket& ticket) {
  if (!record.is_done() && (!record.has_saved_work() || record.start_over)) return false;
  return std::ranges::any_of(record.view->placement.ranges, [&](const Placement::Range& range) {
    return record.view->member(range.worker.machine).worker_group.ticket.orders != ticket.orders;
  });
}

void begin_new_launch(Record& record, std::uint32_t fresh_starts) {
  record.outcome.reset();
  record.health = {};
  record.start_over = StartOver::as_new_job;
  record.launch.reset();
  record.fresh_starts = fresh_starts;
}

std::string refusal_of_first_plan() {
  return "a file has proved to be other" + std::string(detail::words_of_a_wrong_presumption);
}

}  // namespace bw
