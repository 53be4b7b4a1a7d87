#pragma once

// Which processes may run callbacks. A program may read settings that its fingerprint does not
// cover, so all work must come from one launch: from processes that were started together. Any
// other process only holds replicas, unless the job is closed or the analyst has given their word.
// See journal/launches.md.

#include "protocol/record.hpp"

namespace bw {

// What a command finds in the ledger before it starts its program.
struct LedgerAtCommand {
  // A random number that the first command has written there. A place that only looks like the
  // ledger, such as the folder beneath a mount, has no record either, but it has another number.
  LaunchId first_launch{};
  const Record* record = nullptr;  // null if there is none yet
  const CoordinatorStatus* status = nullptr;
  int job = 1;  // the number of the record's job in its program
};

Ticket draw_ticket(const LedgerAtCommand& ledger);

// For a process that has the analyst's word. That word is about the work that there is now, so the
// process joins its launch, and is a stranger to any that may begin again later.
Ticket draw_ticket_on_word(const LedgerAtCommand& ledger);

// Whether the process may run callbacks, and give the result, if the work belongs to `launch`.
inline bool may_work_for(std::optional<LaunchId> launch, const Ticket& ticket) {
  return !launch || ticket.is_trusted || ticket.launch == launch;
}

// The launch that the work is to belong to in an epoch with these members. It is the record's while
// there is saved work, or a member that can go on. Otherwise it is the one with the most members.
std::optional<LaunchId> launch_for(const Record& record, const View& view);

// How many live members may be given blocks, without the job's beginning again.
std::size_t count_able_to_work(const Record& record, const View& view);

// Whether a commit or a result was made by processes whose sets had other orders than this one's.
bool has_work_in_other_order(const Record& record, const Ticket& ticket);

// Makes the record that of a new launch, which is what --from-start does.
void begin_new_launch(Record& record, std::uint32_t fresh_starts);

// Why a process with the first plan may not work on a record that has the second.
std::string refusal_of_first_plan();

}  // namespace bw
