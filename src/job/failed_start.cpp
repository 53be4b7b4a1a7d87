#include "job/failed_start.hpp"

#include <thread>

#include "job/job_dir.hpp"
#include "job/ledger_client.hpp"

namespace bw {
namespace {

constexpr Clock::duration wait_for_first_record = 3s;
// Thousands of machines that fail together must not keep the ledger busy.
constexpr std::size_t max_machines_named = 64;

bool is_job_identified = false;

void leave_word(const NodeOptions& node, std::string_view reason) {
  const Clock::time_point deadline = Clock::now() + wait_for_first_record;
  LedgerClient ledger(node.ledger);
  while (!ledger.refresh(deadline - Clock::now()) || !ledger.latest().record) {
    if (Clock::now() >= deadline) return;
    std::this_thread::sleep_for(100ms + 1ms * node.machines);
  }
  note_absence(ledger, node.name, reason);
}

}  // namespace

void note_absence(LedgerClient& ledger, const std::string& machine, std::string_view reason) {
  ledger.amend([&](Record& record) {
    if (record.outcome || record.health.machines.size() >= max_machines_named) return false;
    record.health.add({Incident::Kind::not_started, machine, std::nullopt, std::string(reason)});
    return true;
  });
}

void note_job_identified() { is_job_identified = true; }

void detail::report_failed_start(std::string_view reason) noexcept {
  if (std::exchange(is_job_identified, true)) return;
  try {
    // On a pool the usual cause is a mistake that all machines refuse, and the client is waiting.
    const Handover handover = Handover::from_environment();
    if (handover.node && !handover.pool) leave_word(*handover.node, reason);
  } catch (
      const std::exception&) {  // NOLINT(bugprone-empty-catch): the first error is what matters
  }
}

}  // namespace bw
