#pragma once

#include "job/ledger_client.hpp"
#include "launcher/prepared_job.hpp"

namespace bw {

// Returns what earlier launches have left in the ledger, after removing a failure that a resume is
// to try again. If an outcome remains, there is nothing to run. A machine that was in the job
// before waits until the ledger answers. Throws JobFailed if the ledger has lost a commit, or a
// signal ends that wait. Throws BadInput if the gate refuses the saved work (gate.hpp).
LedgerReading read_earlier_launches(const PreparedJob& job);

// Takes the void result of that run and epoch out of the record, unless another machine has, and
// readies the job for one more launch by this process.
void prepare_to_run_again(PreparedJob& job, RunId run, Epoch epoch, bool keeps_commit);
// Likewise for a job that now has its second plan. All that the first has computed is dropped.
// It does so again if the input `is_touched`, or is no longer the touched one that the plan has
// read.
void turn_to_second_plan(PreparedJob& job, bool is_touched);

// Whether this machine saw the run before it ended with this record, now or in an earlier launch.
bool took_part_in(const PreparedJob& job, const Record& record);
// Keeps that known. Call it before the record replaces the copy in the job's directory.
void note_part_taken(const PreparedJob& job, const Record& record);
// Call it once the result has been delivered, here or elsewhere. Only then may the stores be given
// to another run without --from-start.
void note_delivery(const PreparedJob& job, const Record& record);

// For a new machine that has started its node without reading the ledger, and has found the job
// ended. Its next launch decides its course as that of any other machine does.
void prepare_to_read_ledger(PreparedJob& job);

}  // namespace bw
