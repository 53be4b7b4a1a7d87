#pragma once

// One machine of a program that runs several jobs: which start of the program it takes part in, and
// what it tells the launcher of each job.

#include "job/ledger_client.hpp"
#include "job/sequence_dir.hpp"

namespace bw {

// What one machine leaves of a job for the others, and for a resume.
struct SavedResult {
  Hash identity;
  int machines = 0;                // that were alive at the end, and that the next job waits for
  std::optional<RunId> run;        // unless the ledger was silent just then
  std::optional<LaunchId> launch;  // unless another process has run the job, which is then closed
  Bytes result;
};

class ProgramNode {
 public:
  // `on_stop` is called before stop_if_asked() throws for a signal.
  ProgramNode(Handover handover, std::function<void()> on_stop);

  const NodeOptions& options() const { return *first.node; }
  // For as long as `run` takes, the launcher and the programs that it starts are told of that job.
  void as_node_of(int job, const std::function<void()>& run);
  static void as_one_host(const std::function<void()>& run);  // they are told of no node at all

  void stop_if_asked() const;  // throws JobFailed, also if a later start has begun
  std::string resume_command(bool from_start = false) const;
  LedgerReading read_ledger(int job) const;  // waits for an answer
  bool is_running() const;  // whether another machine is at work on the latest job, or after it

  void save_draft(int job, Epoch epoch, const SavedResult& saved) const;  // throws JobFailed
  SavedResult result_of(int job) const;                                   // likewise

  Handover first;  // that of the program's first job
  SequenceDir dir;
  int machines;               // that the next job waits for
  int jobs_begun_before = 0;  // by earlier launches
  bool has_come_to_a_job = false;

 private:
  void choose_start();
  int next_start_by_ledger() const;
  bool has_live_leader(int job) const;
  Handover handover_for(int job) const;

  std::function<void()> on_stop_;
};

}  // namespace bw
