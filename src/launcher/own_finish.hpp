#pragma once

#include "launcher/output_files.hpp"
#include "launcher/prepared_job.hpp"

namespace bw {

// For `blockwork resume --stopped`: notes the user's word in the ledger of each job of the program.
// Throws JobFailed if one of those does not answer.
void note_stopped_machines(const JobDir& program_dir, const std::set<std::string>& machines);

// Call it while a holder on separate machines gives the program its result. The program's `finish`
// then begins only if the ledger allows that (protocol/publishing/finish_log.hpp), and otherwise
// JobFailed is thrown in its place.
void guard_own_finish(const PreparedJob& job, const Record& record, const OutputFiles& outputs);

}  // namespace bw
