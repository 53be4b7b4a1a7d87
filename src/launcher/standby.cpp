#include "launcher/standby.hpp"

#include <thread>

#include "job/ledger_client.hpp"
#include "job/stop_signals.hpp"
#include "launcher/delivery.hpp"
#include "launcher/joining.hpp"
#include "launcher/watch.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

// Returns the refusal if there is no room.
std::optional<NoRoom> try_lock(JobDir& dir, const NodeOptions& node) {
  try {
    dir.lock(node.share_with);
    return std::nullopt;
  } catch (const NoRoom& refusal) {
    return refusal;
  }
}

// Returns only if the result has turned out to be void, so that its holders run the job again.
void report_outcome(const Record& record, const NodeOptions& node, const Outputs& outputs,
                    bool saw_it_run) {
  if (!record.is_done()) throw_failure(record.outcome->kind, record.outcome->reason);
  const std::unique_ptr<Registers> registers =
      storage::open_registers(node.ledger, node.share_with);
  try {
    throw DoneElsewhere{record, await_publication(outputs, record, *registers, saw_it_run)};
  } catch (const VoidResult&) {  // NOLINT(bugprone-empty-catch): the job goes on
  }
}

}  // namespace

void lock_or_stand_by(JobDir& dir, const JobFile& file, const JobPlace& place,
                      const Outputs& outputs) {
  const NodeOptions& node = *file.node;
  if (file.machines == 1) return dir.lock(node.share_with);
  const std::optional<NoRoom> refusal = try_lock(dir, node);
  if (!refusal) return;

  const StopSignals signals;         // Python's own handler would not run until the wait was over
  LedgerClient ledger(node.ledger);  // gone, with its threads, before the node is forked
  // The job may end during the first wait, and must not then pass for an earlier run.
  bool saw_it_run = ledger.refresh() && !ledger.latest().ended();
  say(std::string(refusal->what()) + "; this machine joins the job when that disk has room");
  do {
    std::this_thread::sleep_for(Timeouts::ledger_retry + draw_ledger_backoff(node));
    if (StopSignals::count() > 0) {
      throw JobFailed("stopped by a signal while waiting for room; give the same command again");
    }
    if (!ledger.refresh()) continue;
    const std::optional<Record>& record = ledger.latest().record;
    if (record && record->fingerprint != file.fingerprint) refuse_ledger_of_other_job();
    saw_it_run = saw_it_run || !ledger.latest().ended();
    if (!ledger.latest().ended()) continue;
    // This launch was asked to clear that outcome, so it must not report it as its own.
    if (!saw_it_run && (place.from_start || (place.resumed && !record->is_done())))
      throw NoRoom(*refusal);
    report_outcome(*record, node, outputs, saw_it_run);
  } while (try_lock(dir, node));
}

}  // namespace bw
