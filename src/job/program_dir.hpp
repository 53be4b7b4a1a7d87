#pragma once

// One run of a program has one directory, which is that of its first job. Its later jobs lie in it
// as job-2/ and so on, unless its code names a directory for them. A resume of any of them runs the
// program again, and each job that it launches is given the directory that it had before. This is
// for local machines; on separate ones, see job_sequence.hpp.

#include <blockwork/options.hpp>

#include "job/job_dir.hpp"

namespace bw {

// For the interpreters that this process starts; see Program::hash_seed.
std::string hash_seed_at_start();

// What a resume of a job that is launched with these options is to run.
Program program_of(const RunOptions& options);

// In place of the launch of a job that only stands in; see Plan::stands_in.
void pass_over_job(const RunOptions& options);
// For a program that may have changed its directory before it loaded this library.
void set_start_directory(const std::string& dir);

// The directory of the program that has the job in `dir`. It is `dir` itself if that is gone.
fs::path program_dir_of(const JobDir& dir, const JobFile& file);

// Whether a program on local machines has finished a job, and runs on.
bool is_program_running(const JobDir& program_dir);

// The directories of a program's jobs, in order, but for those that are to start again.
std::vector<fs::path> jobs_in(const JobDir& program_dir);

// The command that resumes the program of the job in `dir`.
std::string resume_command(const JobDir& dir, const JobFile& file, bool from_start = false);

// A job's place among those of the program, for as long as it runs. Jobs may run on several
// threads.
class Turn {
 public:
  Turn() = default;
  Turn(const Turn&) = delete;
  ~Turn();

  // Chooses the directory for a job, given its serial, identity and name. Throws BadInput, or
  // JobFailed if the program has been asked to stop.
  JobPlace begin(const RunOptions& options, const JobPosition& launched, bool lacks_name);
  void finish() { is_done_ = true; }

 private:
  std::optional<JobPlace> place_;
  HeldFolder held_;            // if it is new, until its stores have been removed
  bool stands_alone_ = false;  // since nothing can resume it
  bool is_library_call_ = false;
  bool is_done_ = false;
};

// The jobs of an earlier run that a resumed program has not come to yet, in order.
std::vector<JobDir> earlier_jobs_to_come(const RunOptions& options);

// What the job that is launched next was told in an earlier run, if the program is being resumed.
std::optional<Resources> earlier_resources(const RunOptions& options, const std::string& request);

}  // namespace bw
