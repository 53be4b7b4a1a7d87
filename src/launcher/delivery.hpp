#pragma once

// The last step of a job: once the ledger says that it is done, one launcher publishes the output
// files and gives the program its result. This drives protocol/publishing/publisher.hpp.

#include "launcher/machines.hpp"
#include "launcher/output_files.hpp"
#include "launcher/prepared_job.hpp"
#include "launcher/stripe_server.hpp"

namespace bw {

std::vector<fs::path> stores_of(const PreparedJob& job);  // on this host
std::vector<std::string> result_holders(const Record& record);

// Tells the ledger what has the outputs' names as the job begins; see edition_log.hpp. Returns
// false if that is still to be done.
bool note_editions_found(const PreparedJob& job, const Record& record);

// See Publisher::published_summaries. Nothing if the ledger holds no run. It waits as the next
// does.
// So it is if the run is not the `expected` one.
std::optional<std::vector<Bytes>> published_summaries(const LedgerPlace& place,
                                                      const std::string& group,
                                                      const Outputs& outputs,
                                                      const std::function<void()>& stop,
                                                      std::optional<RunId> expected = std::nullopt);

// The summary of the file that one output has here, if a launcher in `dir` has published that from
// the record's result. The ledger lacks it if that launcher died just afterwards.
std::optional<Bytes> find_own_publication(const JobDir& dir, const Record& record,
                                          const Outputs& outputs, std::size_t index);

// Checks that the outputs can be written. Call it before the nodes are started. Throws BadInput.
OutputFiles prepare_outputs(const PreparedJob& job);

struct Delivery {
  std::optional<Result> result;             // if it was given here
  std::string machine;                      // otherwise the one that has written the output
  std::unique_ptr<StripeServer> stripes{};  // which the caller is to let serve while it is needed
};

// When this machine came to the job.
struct Arrival {
  bool is_late = false;    // the job had ended before this launch
  bool took_part = false;  // in this launch or an earlier one, it saw the run before that ended
};

// A staged piece of this record's result is lost, or its holders are, so the job must run again.
struct VoidResult : JobFailed {
  VoidResult(const Record& record, bool keeps_commit)
      : JobFailed(!keeps_commit ? "a staged piece of the output is missing or damaged"
                  : record.outcome->log.holders.size() == 1
                      ? "the only machine with the result is gone"
                      : "the machines with the result, or with a part of it, are gone"),
        keeps_commit(keeps_commit && record.commit),
        run(record.run),
        epoch(record.view->epoch) {}

  bool keeps_commit;
  RunId run;
  Epoch epoch;
};

// Returns the machine that has published the job, once one has. Throws as the next does.
// A resume gives up on a result that has only one holder, if that is gone and a commit is left.
// With `needs_no_holder`, any launch gives up on any result whose holders are gone.
// Otherwise `if_abandoned` may throw an error of its own once every holder is silent. A machine
// that took part may hear of the publication from the node in `machines`.
std::string await_publication(const Outputs& outputs, const Record& record, Registers& registers,
                              bool took_part, bool is_resume = false,
                              const std::function<void()>& if_abandoned = {},
                              Machines* machines = nullptr, bool needs_no_holder = false);

// Whether a resume without the holder of this record's result may give that up, or has done so.
bool may_go_back_to_commit(const Record& record, const LedgerPlace& place,
                           const std::string& group);

// Reads the result from this host's stores, publishes the plan's outputs, and calls `write_output`;
// or waits until another machine has done so. Throws JobFailed if this machine's replica is gone,
// it cannot write, or no holder is left to; and BadInput if it has only found an old outcome, or if
// the input has changed. Holders that find such a change leave no word in the ledger, so a machine
// that gives up on them compares its own input. Throws VoidResult.
Delivery deliver(const PreparedJob& job, const Record& record, Machines& machines,
                 OutputFiles& outputs, Arrival arrival,
                 const std::function<void(Result&)>& write_output);

// It lies in the store of a pool's machine while that gives a job's outputs their names.
inline fs::path mark_of_publishing(const fs::path& store) { return store / "is-publishing"; }

}  // namespace bw
