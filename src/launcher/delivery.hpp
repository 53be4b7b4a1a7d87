#pragma once

// The last step of a job: once the ledger says that it is done, one launcher publishes the output
// files and gives the program its result. This drives protocol/publishing/publisher.hpp.

#include "launcher/output_files.hpp"
#include "launcher/prepare.hpp"

namespace bw {

std::vector<fs::path> stores_of(const PreparedJob& job);  // on this host
std::vector<std::string> result_holders(const Record& record);

// See Publisher::published_summaries. Nothing if the ledger holds no run. It waits as the next
// does.
// So it is if the run is not the `expected` one.
std::optional<std::vector<Bytes>> published_summaries(const LedgerPlace& place,
                                                      const std::string& group,
                                                      const Outputs& outputs,
                                                      const std::function<void()>& stop,
                                                      std::optional<RunId> expected = std::nullopt);

// Asks until the ledger answers. After a signal it calls `stop`, which throws.
void wait_for_ledger(const std::function<bool()>& ask, const std::function<void()>& stop);

// Checks that the outputs can be written. Call it before the nodes are started. Throws BadInput.
OutputFiles prepare_outputs(const PreparedJob& job);

struct Delivery {
  std::optional<Result> result;  // if it was given here
  std::string machine;           // otherwise the one that has written the output
};

// When this machine came to the job.
struct Arrival {
  bool is_late = false;    // the job had ended before this launch
  bool took_part = false;  // in this launch or an earlier one, it saw the run before that ended
};

// The holders have found a staged piece of this record's result lost, so the job must run again.
struct VoidResult : JobFailed {
  explicit VoidResult(const Record& record)
      : JobFailed("a staged piece of the output is missing or damaged"),
        run(record.run),
        epoch(record.view->epoch) {}

  RunId run;
  Epoch epoch;
};

// Reads the result from this host's stores, publishes the plan's outputs, and calls `write_output`;
// or waits until another machine has done so. Throws JobFailed if this machine's replica is gone,
// it cannot write, or no holder is left to; and BadInput if it has only found an old outcome.
// Throws VoidResult.
Delivery deliver(const PreparedJob& job, const Record& record, OutputFiles& outputs,
                 Arrival arrival, const std::function<void(Result&)>& write_output);

}  // namespace bw
