#pragma once

// What lets the files that `finish` writes be fenced, as a job's other outputs are.
//
// A launcher may stall inside `finish`, and be replaced by another that runs it too. So a writer
// makes its draft, lists the job's other drafts for that path, confirms that it still has the role,
// withdraws those, and only then publishes. If it is replaced after it has confirmed, its successor
// finds its draft. And all that it has listed are those of its predecessors.

#include <blockwork/output.hpp>

namespace bw::detail {

struct PublisherRole {
  OutputContext context;
  // Throws JobFailed if another launcher has taken the role.
  std::function<void()> confirm = [] {};
  // Runs the program's own code, and keeps the role however long that takes.
  std::function<void(const std::function<void()>&)> run_unhurried = [](auto& work) { work(); };
  // Notes a file's editions in the job's ledger, and returns what its drafts may replace. It is
  // null outside a job.
  std::function<Replaceable(const Edition& found, const std::vector<Edition>& drafts)> agree{};
};

// It has a value while this process runs a job's `finish`.
std::optional<PublisherRole>& publisher_role();

// For a file that a `finish` may write. Jobs that begin while `found` lives note it in their
// ledgers, as they do for their own outputs.
void announce_file(const std::shared_ptr<const Edition>& found);
std::vector<Edition> announced_files();

}  // namespace bw::detail
