#pragma once

// The first machine to start decides which input a job has, and one whose copy differs is refused.
// So that a job on an incomplete copy does not outvote the whole ones, such a machine leaves an
// objection beside the ledger.

#include "launcher/dependencies.hpp"
#include "launcher/prepare.hpp"
#include "protocol/registers.hpp"

namespace bw {

// For a machine that the job has refused. It says which input this machine has.
void object_to_input(const PreparedJob& job);

// Throws BadInput if machines that never joined the job have more of its input, or have other input
// and are as many as its members. It checks the ChangeReports too.
void check_objections(const PreparedJob& job, const Record& record);

// A machine notes only what its own blocks have used, so it may be the only one to see that a file
// has changed. The others must not then take over its blocks. It says so beside the ledger, and
// withdraws that with an empty `change`. Neither call waits for a ledger that does not answer.
void report_change(const PreparedJob& job, const Change& change);
void report_change(Registers& registers, const Secret& secret, const std::string& machine,
                   const Change& change, int finished_job = 0);

// One with no `what` withdraws the machine's earlier one, or if it has no machine, all of them.
struct ChangeReport {
  std::string machine;
  std::string what;
  std::int32_t finished_job = 0;  // if it is about an earlier job of the program
  // The notes have registers of their own, since they may not fit in one.
  std::uint64_t digest_of_notes = 0;
  std::uint32_t parts_of_notes = 0;
};

// Follows those reports for one launch, but for those that do not hold on this machine.
class ChangeReports {
 public:
  explicit ChangeReports(const PreparedJob& job) : job_(job) {}

  // Throws BadInput if a report stands. Returns false if the ledger does not answer.
  bool check(const Record& record);
  bool check_result(const Record& record);  // the same for a job that is done

  // Throws BadInput for any report that is not withdrawn soon, before a block has run again.
  void check_before_start(const Record& record);

 private:
  bool read();
  [[noreturn]] void refuse(const std::string& machine) const;

  const PreparedJob& job_;
  std::unique_ptr<Registers> registers_;
  std::map<std::string, std::string> changes_;  // by machine
  std::map<std::string, ChangeReport> unexamined_;
  std::size_t count_ = 0;  // of the reports that have been read
  const Clock::time_point made_at_ = Clock::now();
};

}  // namespace bw
