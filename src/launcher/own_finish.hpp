#pragma once

#include "launcher/output_files.hpp"
#include "launcher/prepared_job.hpp"

namespace bw {

// For PreparedJob::heeded_warning. Call it as a resume on separate machines begins.
std::string read_warning_of_finish(const PreparedJob& job, const Record& record);

// Call it while a holder on separate machines gives the program its result. The program's `finish`
// then begins only if the ledger allows that (protocol/publishing/finish_log.hpp), and otherwise
// JobFailed is thrown in its place.
void guard_own_finish(const PreparedJob& job, const Record& record, const OutputFiles& outputs);

}  // namespace bw
