#pragma once

// A program that is slow to start, such as Python, is started once and forks a child for each job.
// See python/blockwork/_launching/_server.py for the other side.
//
// Its standard input is a socket of packets. For each job it is sent one, with a Task's fields and
// a zero byte between them. It answers with minus the child's id, and later with its exit status,
// which the child may have sent too. It reaps the child only when the next job comes, so the id
// cannot become another's before that.

#include "job/pool_dir.hpp"

namespace bw::session {

// What a program needs to be one machine of a job.
struct Task {
  std::string handover;
  fs::path out, err, payload, result;
  std::string object_server;  // these two are as in the JobRequest
  std::uint32_t umask = 0;
};

// For a child of spawn(): replaces it with the program, which prints into the task's files.
[[noreturn]] void become(const Program& program, const Task& task);

// As a shell gives it, with 128 added to the number of a signal. Nothing while the child runs.
std::optional<int> reap(pid_t child);

class ForkServer {
 public:
  ForkServer(const JobRequest& request, const Task& first);
  ForkServer(const ForkServer&) = delete;
  ~ForkServer();

  bool serves(const JobRequest& request);
  void start(const Task& task);
  std::optional<int> exit_status();  // of the present job; the server's own, if that has died
  void signal(int number);
  int socket() const { return socket_.get(); }

 private:
  std::string key_;
  std::string hash_seed_;
  Fd socket_;
  pid_t server_ = 0;
  pid_t child_ = 0;
  std::optional<int> server_status_;
};

}  // namespace bw::session
