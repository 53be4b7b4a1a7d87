#pragma once

// The client's side of a pool (docs/pool.md). All of these throw BadInput if the directory holds
// no pool of this account.

#include <blockwork/options.hpp>
#include <functional>
#include <string_view>

namespace bw::detail {

// A program for each machine of the pool to run, in the client's working directory.
struct PoolJob {
  std::string executable;
  std::vector<std::string> command;
  std::string server_key{};    // if the program is a fork server: those with one key are alike
  std::string_view payload{};  // for that server
  // As Plan::on_progress. With it, SIGINT is left to the caller's handler.
  std::function<void(float, const std::string&)> on_progress{};
};

// What the program has left on the one machine that has the last word.
struct PoolOutcome {
  int exit_status = 0;
  std::string out, err, result;
};

// Waits for its turn, and then for the job's end. A signal, or an exception from `on_progress`,
// cancels the job. Throws JobFailed if no machine has had the last word.
PoolOutcome run_on_pool(const RunOptions& options, const PoolJob& job);

// Whether a job with these options is to be sent to a pool by this process.
bool is_for_pool(const RunOptions& options);

// Has the pool run this very program, and prints what that prints. Returns its exit status.
int relay_to_pool(const RunOptions& options);

// For a fork server's child, which calls no exit(): tells the other machines that it has ended.
void end_program(int exit_status);

// These return whether they have cancelled anything. The first is for the job of that number, or
// else for the one that is running. The second is for the jobs that this process has sent and still
// waits for, or else for a running one whose client has died.
bool cancel_on_pool(const std::string& dir, std::optional<int> job);
bool cancel_own_on_pool(const std::string& dir);
Resources resources_of_pool(const std::string& dir);

}  // namespace bw::detail
