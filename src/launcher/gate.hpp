#pragma once

// The one gate to saved work: a process uses a commit or a result of another launch only if the job
// is closed, or on the analyst's word. Its ticket says which launch it belongs to. What a process
// may do in a job that is running is decided in protocol/launches.hpp.

#include "job/job_dir.hpp"

namespace bw {

// `--unchanged` sets it to 1.
inline constexpr const char* unchanged_variable = "BLOCKWORK_UNCHANGED";
bool is_said_to_be_unchanged();
// `--any-order` sets it to 1.
inline constexpr const char* any_order_variable = "BLOCKWORK_ANY_ORDER";
bool is_any_order_allowed();

// For `blockwork node` and `resume`, before the program can read anything. Returns nothing if the
// ledger does not answer.
std::optional<Ticket> draw_ticket_for(const NodeOptions& node, bool from_start = false);
// For processes that are one launch by construction: local machines, or the steps of Slurm.
Ticket ticket_of_a_new_launch();

// The ticket of this process, for the job that it has come to. One that has none yet gets it now.
Ticket own_ticket(const detail::Plan& plan);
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
// others.
fs::path mark_of_refused_work(const JobDir& dir, const std::string& machine);
[[noreturn]] void refuse_saved_work(const std::string& resume, const std::string& from_start);
[[noreturn]] void refuse_ledger_of_other_job();
// Throws BadInput if the record's work was made under other Plan::orders. The analyst has changed
// nothing then, so --unchanged does not cover it.
void refuse_other_orders(const Record& record, const detail::Plan& plan, const JobDir& dir,
                         const JobFile& file);

}  // namespace bw
