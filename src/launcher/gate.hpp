#pragma once

// The one gate to saved work: a process uses a commit or a result of another launch only if the job
// is closed, or on the analyst's word. Its ticket says which launch it belongs to. What a process
// may do in a job that is running is decided in protocol/launches.hpp.

#include "job/job_dir.hpp"
#include "job/words.hpp"

namespace bw {

// For `blockwork node` and `resume`, before the program can read anything. It fills in the tickets
// of `handover`, and returns false if the ledger does not answer.
bool draw_tickets(Handover& handover);
// For processes that are one launch by construction: local machines, or the steps of Slurm.
Ticket ticket_of_a_new_launch();

// The ticket of this process, for the job that it has come to. One that has none yet gets it now.
Ticket own_ticket(const detail::Plan& plan, Doubts doubts);
// A wrapper that starts the program again when it fails hands the same ticket to each. Only the
// first that calls this is of the ticket's launch.
void use_ticket(const Handover& handover);
// For a program of several jobs. The word covers the saved results that there were when it was
// given.
void come_to_job(bool had_finished_before_command);
// Call it once this process has carried out its --from-start, or has joined that of another.
void join_new_launch(std::uint32_t fresh_starts);
// Call it if another's --from-start has come after this process started. Its word is then void.
void leave_own_launch();

// The second leaves the launch's id in that file, by which Slurm's command tells this refusal from
// others, and after it the words that would let the job go on.
fs::path mark_of_refused_work(const JobDir& dir, const std::string& machine);
[[noreturn]] void refuse_saved_work(const Doubts& doubts, const std::string& resume,
                                    const std::string& from_start);
[[noreturn]] void refuse_ledger_of_other_job();

// For separate machines: the first that comes to a job decides its Plan::orders, and this throws
// BadInput on one that has others. `job` tells the jobs of one ledger apart.
void agree_on_orders(const detail::Plan& plan, const NodeOptions& node, const std::string& job,
                     const std::string& resume);

}  // namespace bw
