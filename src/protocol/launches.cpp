#include "protocol/launches.hpp"

#include <blockwork/detail/second_plan.hpp>

namespace bw {

std::uint64_t digest_of_members(const View& view) {
  if (view.members_before_wait) return *view.members_before_wait;
  std::vector<NodeInstanceId> members;
  for (const Member& member : view.members) members.push_back(member.node.instance);
  return digest_of(to_bytes(members));
}

// All who start before the work has a launch get the same ticket. Later ones share a ticket only if
// no process was admitted between their starts, as when a stopped job is resumed on all machines.
Ticket draw_ticket(const Record* record, int job) {
  const bool has_begun = record != nullptr && record->launch;
  const std::uint64_t members = has_begun ? digest_of_members(*record->view) : 0;
  Ticket ticket{.fresh_starts = record != nullptr ? record->fresh_starts : 0};
  if (has_begun || job > 1) {
    const LaunchId earlier = has_begun ? *record->launch : first_launch;
    ticket.launch = LaunchId(digest_of(to_bytes(job, earlier, members)));
  }
  return ticket;
}

Ticket draw_ticket_on_word(const Record* record) {
  Ticket ticket = draw_ticket(record);
  if (record != nullptr && record->launch) ticket.launch = *record->launch;
  return ticket;
}

std::optional<LaunchId> launch_for(const Record& record, const View& view) {
  if (record.commit && !record.start_over) return record.launch;
  if (record.launch && count_able_to_work(record, view) > 0) return record.launch;
  std::map<LaunchId, std::size_t> sizes;
  for (const Member& member : view.members) {
    if (member.alive) ++sizes[member.worker_group.ticket.launch];
  }
  if (sizes.empty()) return record.launch;
  return std::ranges::max_element(sizes, {}, &decltype(sizes)::value_type::second)->first;
}

std::size_t count_able_to_work(const Record& record, const View& view) {
  return std::ranges::count_if(view.members, [&](const Member& member) {
    return member.alive && may_work_for(record.launch, member.worker_group.ticket);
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
