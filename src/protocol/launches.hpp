#pragma once

// Which processes may run callbacks. A program may read settings that its fingerprint does not
// cover, so all work must come from one launch: from processes that were started together. Any
// other process only holds replicas, unless the job is closed or the analyst has given their word.
// See journal/launches.md.

#include "protocol/record.hpp"

namespace bw {

// It changes whenever a process is admitted, except while the job waits for the analyst's word. So
// all who are started during that wait are of one launch, and can begin the job again together.
std::uint64_t digest_of_members(const View& view);

// The ticket of a process that is started while the ledger holds `record`, which is null if there
// is none yet. `job` is that job's number in its program.
Ticket draw_ticket(const Record* record, int job = 1);

// As above, for a process that has the analyst's word. That word is about the work that there is
// now, so the process joins its launch, and is a stranger to any that may begin again later.
Ticket draw_ticket_on_word(const Record* record);

// Whether the process may run callbacks, and give the result, if the work belongs to `launch`.
inline bool may_work_for(std::optional<LaunchId> launch, const Ticket& ticket) {
  return !launch || ticket.is_trusted || ticket.launch == launch;
}

// The launch that the work is to belong to in an epoch with these members. It is the record's while
// there is a commit, or a member that can go on. Otherwise it is the one with the most members.
std::optional<LaunchId> launch_for(const Record& record, const View& view);

// How many live members may be given blocks, without the job's beginning again.
std::size_t count_able_to_work(const Record& record, const View& view);

// Makes the record that of a new launch, which is what --from-start does.
void begin_new_launch(Record& record, std::uint32_t fresh_starts);

// Why a process with the first plan may not work on a record that has the second.
std::string refusal_of_first_plan();

}  // namespace bw
