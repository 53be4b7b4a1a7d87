#pragma once

// Lets a sliding job publish an output that begins with a part of the one that it replaces. The
// earlier output is never written to, so it stays whole until the new one takes its name. See
// journal/appending.md. Link with Blockwork::io.

#include <blockwork/options.hpp>
#include <blockwork/output.hpp>

namespace bw::detail {

struct Basis;

struct EarlierOutput {
  std::string stamp;  // its Edition::id, which is empty if there is no output
  std::string note;   // as its job gave it; empty if it has none
};

// Throws BadInput if what has that name is not a job's output, or has been edited.
EarlierOutput find_earlier_output(const std::string& path);

struct Succession {
  // For the next job. It is kept with the output, and is printable ASCII without blanks.
  std::string note;
  // That of the output which the job goes on from. The job counts this as what it has found there,
  // and fails if the output has been removed since.
  std::optional<std::string> replaced_stamp{};
  // So many of that one's rows come first; for a field, positions along its first dimension. They
  // must have the same columns or variables, but times may get a shorter unit. In Parquet, only a
  // table of int64 can keep a part of a row group.
  std::int64_t kept = 0;
  std::optional<std::string> note_in_fingerprint{};  // in place of `note`
  // Whether an output with `note` extends the edition that this job has published. If so, it still
  // counts as this job's, and a resume keeps it.
  std::function<bool(const std::string& edition, const std::string& note)> is_sequel{};
};

// For a table or a field, once it has been declared, and before it is given to the job.
void set_succession(Output& output, Succession succession);

// That output, which may be a TailFile too, records this value in place of the job's.
void record_own_setting(Output& output, const std::string& name, const std::string& value);

// The facts of the Basis (plan.hpp) with that topic, if another launch or machine has come to
// publish the job that this process is about to plan.
std::optional<Bytes> earlier_basis(const RunOptions& options, const std::string& topic);

bool is_starting_again();  // by --from-start

// For an append that finds its part in the record at `path`. Throws BadInput without the analyst's
// word; see RunOptions::exist_ok.
void refuse_existing_part(const std::string& path, const RunOptions& options);

// For paths that the program reads outside of a job. It then needs that word to pass a finished job
// which has written one of them.
void note_read_by_program(const std::vector<std::string>& paths);

// Whether this process makes one call for a pool's client. If it finds that the call's own job has
// published, then it was late, or has been started again, and no script has run twice.
bool is_on_pool();

// For a call that has failed. If the other machines have meanwhile replaced an output of an earlier
// job, this throws JobFailed to say so, or exits with 0 if they have finished the program.
void leave_if_overtaken();

// Whether `blockwork slurm` runs this process. A script that is requeued gives its commands again.
bool is_in_batch_script();

}  // namespace bw::detail
