#pragma once

// Runs each job of a pool on one machine, as `blockwork node --jobs-dir` would run its program. So
// the job survives deaths as any other does, and just one machine runs the program to its end.

#include "protocol/session/agent.hpp"
#include "session/fork_server.hpp"

namespace bw::session {

struct MachineOptions {
  std::string listen = "127.0.0.1";
  std::string store;  // empty to keep its replicas in the pool's directory
  int processes = 0;
  int machines_on_host = 1;  // which share its cores and memory
};

class ProgramRunner final : public AgentHost {
 public:
  ProgramRunner(const PoolDir& pool, MachineOptions options);
  ProgramRunner(const ProgramRunner&) = delete;
  ~ProgramRunner() override { remove_idle_store(); }
  void serve(const Agent& agent) { agent_ = &agent; }

  void start(int job, const Bytes& submission) override;
  bool is_running() override;
  Report report() override;
  void stop(const Verdict& verdict) override;
  void ask_to_leave() override;

  void remove_idle_store();   // It takes time, so it comes after the verdict.
  int file_to_watch() const;  // besides SIGCHLD; or -1

 private:
  std::string name() const { return name_of_seat(agent_->seat().value()); }
  fs::path store() const;
  LedgerPlace ledger() const;
  Handover prepare(const JobRequest& request) const;
  bool is_left_over(Hash request) const;
  void launch(Hash hash);
  void note_exit(int status);
  void signal(int number);
  bool has_job_failed(int job_of_program) const;

  const PoolDir& pool_;
  const MachineOptions options_;
  const std::string pool_name_;
  const Agent* agent_ = nullptr;
  std::optional<ForkServer> server_;

  // The rest is about the latest job.
  const int job_before_it_came_ = pool_.latest_job();
  int job_ = 0;
  pid_t child_ = 0;              // unless the server runs it
  std::optional<Hash> request_;  // until that job is settled
  std::optional<int> exit_status_ = 0;
  std::optional<Clock::time_point> kill_at_;
  Clock::time_point interrupt_at_;
  bool has_store_ = false;
  bool is_asked_to_leave_ = false;
};

}  // namespace bw::session
