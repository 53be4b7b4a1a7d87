#pragma once

#include "launcher/ledger_client.hpp"
#include "launcher/prepare.hpp"

namespace bw {

// Returns what earlier launches have left in the ledger, after removing a failure that a resume is
// to try again. If an outcome remains, there is nothing to run. A machine that was in the job
// before waits until the ledger answers. Throws JobFailed if the ledger has lost a commit, or a
// signal ends that wait.
LedgerReading read_earlier_launches(const PreparedJob& job);

// Removes any outcome from the record, and asks for the commit to be dropped. Returns false if
// there is nothing to change. It is for LedgerClient::amend.
bool ask_to_start_over(Record& record);

// Whether --from-start has acted on the record that this machine saw last, or on a later one. False
// if the machine cannot tell. It waits for the ledger.
bool was_started_over_since_it_left(const PreparedJob& job, const Record& record);

// Whether it is certain that --from-start on another machine has dropped all the work that this one
// has done. It waits for the ledger.
bool is_own_work_dropped(const PreparedJob& job);

// Takes the void result of that run and epoch out of the record, unless another machine has, and
// readies the job for one more launch by this process.
void prepare_to_run_again(PreparedJob& job, RunId run, Epoch epoch, bool keeps_commit);

enum class EarlierWork : std::uint8_t {
  none,     // a launch begins with the input
  saved,    // there is a commit or a result, or the ledger does not say
  running,  // on other machines
};
EarlierWork find_earlier_work(const PreparedJob& job);  // it changes nothing

// Whether this machine saw the run before it ended with this record, now or in an earlier launch.
bool took_part_in(const PreparedJob& job, const Record& record);
// Keeps that known. Call it before the record replaces the copy in the job's directory.
void note_part_taken(const PreparedJob& job, const Record& record);
// Call it once the result has been delivered, here or elsewhere. Only then may the stores be given
// to another run without --from-start.
void note_delivery(const PreparedJob& job, const Record& record);

}  // namespace bw
